// The processor time of a save and of a restore, through real sockets on loopback and a real disk.
// Link it as tests/unit/output is linked.   save_path ARCHIVE SCRATCH CHUNK_KIB TLS(0|1)
// Three nodes each save the archive's state. Then one of them restores another's.
#include <fmt/format.h>

#include <ctime>

#include "output/archive.hpp"
#include "platform/real/real_disk.hpp"
#include "platform/real/tcp_network.hpp"

using namespace halo;

namespace {

struct TestNode {
  TestNode(RealLoop& loop, const TcpNetwork::Options& options, const std::filesystem::path& folder,
           size_t chunk_bytes)
      : network(loop, options),
        disk(loop, folder),
        vault(loop, network, &disk, {.name = folder, .chunk_bytes = chunk_bytes}) {}
  TcpNetwork network;
  RealDisk disk;
  Vault vault;
};

void measure(const char* what, RealLoop& loop, double bytes) {
  const std::clock_t cpu = std::clock();
  const Duration wall = loop.now();
  loop.run();
  fmt::print("{}: {:.2f} ns of processor a byte, {:.0f} MB/s  ", what,
             1e9 * (std::clock() - cpu) / CLOCKS_PER_SEC / bytes,
             bytes / 1e6 / seconds_of(loop.now() - wall));
}

}  // namespace

int main(int, char** arguments) {
  SavedRun run = open_archive(arguments[1]);
  std::vector<Bytes> parcels;
  double bytes = 0;
  ParcelStream stream(run, run.state().pieces);
  for (Bytes parcel; !(parcel = stream.next()).empty(); parcels.push_back(std::move(parcel)))
    bytes += parcel.size();

  const std::filesystem::path scratch = arguments[2];
  RealLoop loop;
  const TcpNetwork::Options options{.keys = generate_keys(scratch / "keys"),
                                    .listen = "127.0.0.1:0",
                                    .encrypt_bulk = arguments[4][0] == '1'};
  std::deque<TestNode> nodes;
  const auto holders = std::make_shared<Holders>();
  for (const char* name : {"a", "b", "c"}) {
    nodes.emplace_back(loop, options, scratch / name, std::stoul(arguments[3]) << 10);
    holders->push_back({scratch / name, nodes.back().network.address(), name});
  }

  std::vector<Vault::JobPtr> jobs;
  std::vector<Manifest> parts;
  for (uint32_t node = 0; node < 3; ++node) {
    jobs.push_back(nodes[node].vault.save({{1, 1, 1}, node, run.model(), parcels, holders},
                                          [&](const SaveResult& saved) {
                                            HALO_CHECK(saved.failure.empty());
                                            parts.push_back(saved.part);
                                            if (parts.size() == 3) loop.stop();
                                          }));
    jobs.back()->hurry();
  }
  measure("save", loop, 3 * bytes);

  Vault& restorer = nodes[parts[0].pieces[0].holders[0] == scratch / "a" ? 1 : 0].vault;
  jobs.push_back(
      restorer.restore({parts[0].pieces, {everywhere}, holders, [](Bytes, auto freed) { freed(); }},
                       [&](const RestoreResult&) { loop.stop(); }));
  measure("restore", loop, bytes);
  fmt::print("\n");
  std::filesystem::remove_all(scratch);
}
