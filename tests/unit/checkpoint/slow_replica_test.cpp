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

CheckResult check_any_copy(CheckpointStores& stores, const Manifest& manifest) {
  return stores.wait<CheckResult>([&](auto done) {
    return stores.client().verify_any_copy(manifest.shards, stores.model, stores.listed(), done);
  });
}

TEST(SlowReplica, AClientWaitsOnlyOnceForASilentNodeWhoseCopiesItDoesNotNeed) {
  CheckpointStores stores(3, 1, [](sim::Process&, CheckpointSettings& own) { own.time_to_return = 40s; });
  const Manifest manifest = stores.save_all();
  stores.machine(0).pause();
  const Duration start = stores.world.now();
  for (int time = 0; time < 3; ++time) {
    EXPECT_EQ(check_any_copy(stores, manifest).digest, manifest.digest);
    EXPECT_EQ(stores.restore(stores.client(), manifest.shards).digest, manifest.digest);
  }
  EXPECT_LT(stores.world.now() - start, 2 * CheckpointSettings().patience);
}

TEST(SlowReplica, ANodeThatWasSilentIsAskedAgainIfItsCopiesAreNeeded) {
  CheckpointStores stores(2);
  const Manifest manifest = stores.save_all();
  stores.machine(0).cut_power();
  EXPECT_EQ(check_any_copy(stores, manifest).digest, manifest.digest);
  stores.machine(1).cut_power();
  EXPECT_EQ(check_any_copy(stores, manifest).unreadable.size(), manifest.shards.size());
  stores.machine(0).start();
  EXPECT_EQ(check_any_copy(stores, manifest).digest, manifest.digest);
}

TEST(SlowReplica, ACheckOfAnyCopyFailsOnlyIfNoneIsSound) {
  CheckpointStores stores(2);
  const Manifest manifest = stores.save_all();
  const auto flip = [](Bytes& bytes) { bytes[0] ^= std::byte{1}; };
  stores.damage(manifest.shards[0], 0, flip);
  EXPECT_EQ(check_any_copy(stores, manifest).digest, manifest.digest);
  stores.damage(manifest.shards[0], 1, flip);
  EXPECT_EQ(check_any_copy(stores, manifest).unreadable, std::vector{manifest.shards[0].name});
}

}  // namespace
}  // namespace halo
