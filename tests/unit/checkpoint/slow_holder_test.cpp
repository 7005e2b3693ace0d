// A holder that is slow, and says so, is waited for if no other can serve.
#include "unit/checkpoint/vaults.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;

/// Gives the node's background thread one task that takes `time`.
void occupy(Vaults& vaults, size_t node, Duration time) {
  const sim::Range usual = std::exchange(vaults.world.conditions().compute, {time, time});
  vaults.machine(node).process().loop().background([] {}, [] {});
  vaults.world.conditions().compute = usual;
}

TEST(SlowHolder, ARestoreWaitsForReadsThatWaitForAProcessor) {
  for (const Duration time : {40s, 400s}) {
    Vaults vaults(2);
    const Manifest manifest = vaults.save_all();
    for (const size_t node : {0, 1}) occupy(vaults, node, time);
    const Restored restored = vaults.restore(vaults.client(), manifest.pieces);
    EXPECT_EQ(restored.result.failure, "");
    EXPECT_EQ(restored.digest, manifest.digest);
  }
}

TEST(SlowHolder, ARestoreTurnsToAnotherCopyInTheEnd) {
  Vaults vaults(2);
  const Manifest manifest = vaults.save_all();
  occupy(vaults, 0, 1h);
  EXPECT_EQ(vaults.restore(vaults.client(), manifest.pieces).digest, manifest.digest);
}

TEST(SlowHolder, ARestoreStillEndsIfTheSlowHoldersFallSilent) {
  Vaults vaults(2);
  const Manifest manifest = vaults.save_all();
  for (const size_t node : {0, 1}) {
    occupy(vaults, node, 1h);
    vaults.world.after(5min, [&vaults, node] { vaults.machine(node).pause(); });
  }
  EXPECT_NE(vaults.restore(vaults.client(), manifest.pieces).result.failure, "");
}

}  // namespace
}  // namespace halo
