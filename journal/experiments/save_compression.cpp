// What each way of compressing costs and gains on the parcels of an archive. See ../save-path.md.
// Link it as tests/unit/output is linked, and give it the archive's folder.
#include <fmt/format.h>
#include <lz4.h>
#include <zstd.h>

#include <ctime>

#include "output/archive.hpp"

using namespace halo;

namespace {

size_t lz4(ByteView in, int acceleration) {
  static Bytes out(64 << 20);
  return LZ4_compress_fast(text_of(in).data(), reinterpret_cast<char*>(out.data()),
                           static_cast<int>(in.size()), static_cast<int>(out.size()), acceleration);
}

size_t zstd(ByteView in, int level) {
  static Bytes out(64 << 20);
  static ZSTD_CCtx* context = ZSTD_createCCtx();
  return ZSTD_compressCCtx(context, out.data(), out.size(), in.data(), in.size(), level);
}

/// Puts the same word of every record side by side, for 256 records at a time.
template <class Word>
ByteView shuffled(const World& world, const Bytes& parcel) {
  static Bytes out;
  out.clear();
  out.append(parcel);
  const ParcelView view = unpack(world, parcel);
  for (size_t kind = 0; kind < view.kinds.size(); ++kind) {
    const size_t words = world.kinds[kind].bytes / sizeof(Word);
    for (size_t first = 0; first < view.kinds[kind].count; first += 256) {
      const size_t count = std::min<size_t>(256, view.kinds[kind].count - first);
      const std::byte* start = view.kinds[kind].records + first * world.kinds[kind].bytes;
      const auto* from = reinterpret_cast<const Word*>(start);
      auto* to = reinterpret_cast<Word*>(&out[start - parcel.data()]);
      for (size_t word = 0; word < words; ++word) {
        for (size_t row = 0; row < count; ++row) to[word * count + row] = from[row * words + word];
      }
    }
  }
  return out;
}

}  // namespace

int main(int, char** arguments) {
  SavedRun run = open_archive(arguments[1]);
  const World& world = run.model()->world;
  std::vector<Bytes> parcels;
  double bytes = 0;
  ParcelStream stream(run, run.state().pieces);
  for (Bytes parcel; !(parcel = stream.next()).empty(); parcels.push_back(std::move(parcel)))
    bytes += parcel.size();
  fmt::print("{} agents, {} parcels, {:.0f} MB\n", run.state().agents, parcels.size(), bytes / 1e6);

  const auto measure = [&](const char* name, const std::function<size_t(const Bytes&)>& work) {
    double best = 1e9, size = 0;
    for (int repeat = 0; repeat < 3; ++repeat) {
      const std::clock_t start = std::clock();
      size = 0;
      for (const Bytes& parcel : parcels) size += work(parcel);
      best = std::min(best, 1e9 * (std::clock() - start) / CLOCKS_PER_SEC);
    }
    fmt::print("| {} | {:.2f} | {:.2f} | {:.1f} ns/agent\n", name, size / bytes, best / bytes,
               best / run.state().agents);
  };
  measure("unpack and digest", [&](const Bytes& in) { return digest_of(world, unpack(world, in)).low % 2; });
  measure("as shipped", [&](const Bytes& in) { return to_stored(in, {}).bytes.size(); });
  measure("LZ4", [](const Bytes& in) { return lz4(in, 1); });
  measure("LZ4, acceleration 8", [](const Bytes& in) { return lz4(in, 8); });
  measure("zstd -1", [](const Bytes& in) { return zstd(in, -1); });
  measure("zstd 1", [](const Bytes& in) { return zstd(in, 1); });
  measure("bytes shuffled, LZ4", [&](const Bytes& in) { return lz4(shuffled<uint8_t>(world, in), 1); });
  measure("words shuffled, LZ4", [&](const Bytes& in) { return lz4(shuffled<uint32_t>(world, in), 1); });
  measure("words shuffled, LZ4 8", [&](const Bytes& in) { return lz4(shuffled<uint32_t>(world, in), 8); });
}
