// Bytes and processor time for each agent of a saved step, compressed by schema and by LZ4.
//
//   parcel_compression PLUGIN SETTING=VALUE PIECE...
#include <fmt/format.h>

#include <ctime>

#include "agents/compression/compressed_parcel.hpp"
#include "agents/compression/lz4.hpp"
#include "checkpoint/piece_format.hpp"
#include "model/files.hpp"
#include "model/load.hpp"

using namespace halo;

int main(int count, char** arguments) {
  use_huge_pages();
  const std::string setting = arguments[2];
  const size_t equals = setting.find('=');
  const ModelPtr model = load_model(std::filesystem::path(arguments[1]),
                                    {{setting.substr(0, equals), setting.substr(equals + 1)}});
  const World& world = model->world;
  std::map<std::string, double> sums;
  const auto timed = [&](const char* name, auto work) {
    const std::clock_t began = std::clock();
    auto result = work();
    sums[name] += 1e9 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
    return result;
  };
  double agents = 0, parcels = 0;
  for (int argument = 3; argument < count; ++argument) {
    const Bytes file = read_file(arguments[argument]);
    const ByteView all = file;
    Reader in(all);
    const size_t tail_bytes = PieceIndex::tail_bytes(all.last(PieceIndex::trailer_bytes), all.size());
    for (const IndexEntry& entry : PieceIndex::parse(all.last(tail_bytes)).entries) {
      const Bytes plain = decompress_parcel(Bytes(in.take(entry.stored_bytes)), entry.plain_bytes);
      const ParcelView view = unpack(world, plain);
      agents += static_cast<double>(view.agents());
      parcels += view.agents() != 0 ? 1 : 0;
      const Digest digest = timed("ns, digest", [&] { return digest_of(world, view); });
      const CompressedParcel small =
          timed("ns, digest and schema", [&] { return compress_parcel(world, view); });
      const Bytes back =
          timed("ns, back from schema", [&] { return decompress_parcel(small.bytes, plain.size()); });
      HALO_CHECK(digest_of(world, unpack(world, back)) == digest);
      Bytes block;
      timed("ns, LZ4", [&] { return compression::append_lz4_or_plain(plain, block), 0; });
      timed("ns, back from LZ4", [&] { return compression::from_lz4_or_plain(block, plain.size()); });
      sums["bytes, plain"] += static_cast<double>(plain.size());
      sums["bytes, LZ4"] += static_cast<double>(block.size());
      sums["bytes, schema"] += static_cast<double>(small.bytes.size());
      if (view.agents() == 0) sums["bytes, schema, voxels only"] += static_cast<double>(small.bytes.size());
    }
  }
  fmt::print("{} agents in {} parcels\n", agents, parcels);
  for (const auto& [name, sum] : sums) fmt::print("{:8.1f} {}\n", sum / agents, name);
}
