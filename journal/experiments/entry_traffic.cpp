// What entries add to the traffic of each commit. Copy this to tests/unit/cluster, and run cluster_test.
#include "small_cluster.hpp"

namespace halo {

TEST(EntryTraffic, OfOneCommit) {
  for (const size_t nodes : {64, 1000}) {
    SmallCluster cluster(nodes);
    RunDefinition definition = gossips(40);
    definition.mutable_settings()->at("side") = "60";
    definition.mutable_settings()->at("agents") = "20000";
    const Transcript& told = cluster.run_until_saved(definition, 20);
    std::map<Address, size_t> sent;
    size_t messages = 0, largest = 0;
    cluster.world.on_send = [&](sim::Machine& from, const Address&, Lane lane, ByteView bytes) {
      if (lane != Lane::control || !wire::open(bytes).has_store_entry()) return;
      sent[from.address()] += bytes.size();
      largest = std::max(largest, bytes.size());
      ++messages;
    };
    cluster.await([&] { return told.saved.back().step() == 30; });
    cluster.world.on_send = nullptr;
    size_t busiest = 0;
    for (const auto& [node, bytes] : sent) busiest = std::max(busiest, bytes);
    fmt::print("{} nodes: {} messages of up to {} bytes; {} bytes from the busiest sender\n", nodes, messages,
               largest, busiest);
  }
}

}  // namespace halo
