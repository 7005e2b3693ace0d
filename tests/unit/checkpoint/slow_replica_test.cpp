// A replica that is slow, and says so, is waited for if no other can serve.
#include "unit/checkpoint/checkpoint_stores.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;

/// Gives the node's background thread one task that takes `time`.
void occupy(CheckpointStores& stores, size_t node, Duration time) {
  const sim::Range usual = std::exchange(stores.world.conditions().compute, {time, time});
  stores.machine(node).process().loop().background([] {}, [] {});
  stores.world.conditions().compute = usual;
}

TEST(SlowReplica, ARestoreWaitsForReadsThatWaitForAProcessor) {
  for (const Duration time : {40s, 400s}) {
    CheckpointStores stores(2);
    const Manifest manifest = stores.save_all();
    for (const size_t node : {0, 1}) occupy(stores, node, time);
    const Restored restored = stores.restore(stores.client(), manifest.shards);
    EXPECT_EQ(restored.result.failure, "");
    EXPECT_EQ(restored.digest, manifest.digest);
  }
}

TEST(SlowReplica, ARestoreTurnsToAnotherCopyInTheEnd) {
  CheckpointStores stores(2);
  const Manifest manifest = stores.save_all();
  occupy(stores, 0, 1h);
  EXPECT_EQ(stores.restore(stores.client(), manifest.shards).digest, manifest.digest);
}

TEST(SlowReplica, ARestoreStillEndsIfTheSlowReplicasFallSilent) {
  CheckpointStores stores(2);
  const Manifest manifest = stores.save_all();
  for (const size_t node : {0, 1}) {
    occupy(stores, node, 1h);
    stores.world.after(5min, [&stores, node] { stores.machine(node).pause(); });
  }
  EXPECT_NE(stores.restore(stores.client(), manifest.shards).result.failure, "");
}

}  // namespace
}  // namespace halo
