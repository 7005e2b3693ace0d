// Simulated time per step, and messages to and from the coordinator's node, for the lead that LEAD names.
#include "small_cluster.hpp"

namespace halo {
namespace {

void trial(const char* name, size_t nodes, sim::Range compute, uint64_t steps) {
  SmallCluster cluster(nodes);
  cluster.world.conditions().compute = compute;
  RunDefinition definition = gossips(steps);
  definition.set_save_every(0);
  definition.set_balance_off(true);
  *definition.mutable_settings() = {};
  definition.mutable_settings()->insert(
      {{"side", "60"}, {"agents", "20"}, {"jump", "1"}, {"talk", "0"}, {"scent", "0"}});
  const Address coordinator = cluster.coordinator().address();
  cluster.submit(definition);
  const Duration start = cluster.world.now();
  uint64_t messages = 0;
  cluster.world.on_send = [&](sim::Machine& from, const Address& to, Lane lane, ByteView) {
    messages += lane == Lane::control && (to == coordinator || from.address() == coordinator);
  };
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.ending.has_value(); });
  fmt::print("{}: {:.2f} ms a step, {:.1f} messages a step\n", name,
             1e3 * seconds_of(cluster.world.now() - start) / steps, 1.0 * messages / steps);
  cluster.world.on_send = nullptr;
}

TEST(Lead, Trial) {
  trial("216 nodes, slow steps", 216, {20ms, 60ms}, 100);
  trial("8 nodes, quick steps", 8, {20us, 60us}, 3000);
}

}  // namespace
}  // namespace halo
