// A keeper's state on disk, and the messages between keepers, which are fed to three running nodes.
#include <spdlog/spdlog.h>

#include "keeper/protocol/record.hpp"
#include "keeper/simulated_etcd.hpp"

using namespace halo;
using namespace std::chrono_literals;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input = std::as_bytes(std::span(data, size));
  try {
    keeping::decode_saved(input);
  } catch (const Corrupt&) {
  }

  spdlog::set_level(spdlog::level::off);
  sim::World world(1);
  keeping::SimulatedEtcd etcd(world);
  const ClusterFile file{.identity = "fuzz", .keepers = {{"a:1"}, {"b:1"}, {"c:1"}}};
  for (const ClusterFile::Keeper& keeper : file.keepers) {
    world.add_machine(keeper.address).install([&](sim::Process& process) {
      etcd.make_keeper(process, file)
          .start({[](uint64_t, Store&, const Anchor&) {}, [](const std::string&) {}});
    });
  }
  world.run_for(2s);
  Network& intruder = world.add_client("intruder").process().network();
  for (const ClusterFile::Keeper& keeper : file.keepers)
    intruder.send(keeper.address, Lane::keeper, Bytes(input));
  world.run_for(4s);
  return 0;
}
