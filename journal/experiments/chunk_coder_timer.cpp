// Times compress_chunk and decompress_chunk on a save's chunks, and prints a checksum of the bytes.
//   chunk_coder_timer MODEL.so SHARD [NAME=VALUE]
// It takes the shard's first 12 chunks. Link with the layers from `checkpoint` down.
#include <chrono>
#include <fstream>
#include <map>
#include <sstream>

#include "agents/compression/compressed_chunk.hpp"
#include "base/checksum.hpp"
#include "checkpoint/shard_format.hpp"
#include "model/load.hpp"

using namespace halo;

double now() {
  return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

int main(int argc, char** argv) {
  Settings settings;
  if (const std::string set = argc > 3 ? argv[3] : ""; !set.empty())
    settings[set.substr(0, set.find('='))] = set.substr(set.find('=') + 1);
  const ModelPtr model = load_model(argv[1], settings);
  const std::string file = (std::ostringstream() << std::ifstream(argv[2]).rdbuf()).str();
  const ByteView all = view_of(file);
  ShardIndex index =
      ShardIndex::parse(all.last(ShardIndex::tail_bytes(all.last(ShardIndex::trailer_bytes), all.size())));
  index.entries.resize(std::min<size_t>(index.entries.size(), 12));
  use_huge_pages();
  std::map<size_t, std::array<double, 3>> least;  // for each chunk, since the machine is busy
  double best[3] = {}, agents = 0, bytes = 0;
  uint64_t sum = 0;
  for (int round = 0; round < 25; ++round) {
    agents = bytes = sum = 0;
    for (Reader in(all); const IndexEntry& entry : index.entries) {
      const Bytes plain = to_plain(Bytes(in.take(entry.stored_bytes)), entry.plain_bytes);
      const ChunkView view = unpack(model->world, plain);
      const double a = now();
      const CompressedChunk chunk = compress_chunk(model->world, view);
      const double b = now();
      const Bytes back = decompress_chunk(chunk.bytes, chunk.plain_bytes);
      const double c = now();
      HALO_CHECK(digest_of(model->world, unpack(model->world, back)) == chunk.digest);
      const std::array times{b - a, c - b, now() - c};
      auto& its = least.try_emplace(in.left(), times).first->second;
      for (int i = 0; i < 3; ++i) its[i] = std::min(its[i], times[i]);
      agents += chunk.agents, bytes += chunk.bytes.size(), sum += checksum(chunk.bytes) + chunk.digest.low;
    }
  }
  for (const auto& [_, its] : least)
    for (int i = 0; i < 3; ++i) best[i] += its[i] / agents;
  std::printf("%.0f agents, %.2f bytes, write %.0f ns, read %.0f, unpack and digest %.0f; %016lx\n", agents,
              bytes / agents, best[0], best[1], best[2], sum);
}
