// Two faults that do not pass, in a cluster whose other machines could do the run. All times are simulated.
#include "small_cluster.hpp"

namespace halo {
namespace {

Ticker every(SmallCluster& cluster, Duration period, Loop::Task task) {
  return {cluster.world.add_client("timer").process().loop(), period, std::move(task)};
}

/// Of the three keepers, which run etcd at first, the parameter keeps coming back empty. So etcd keeps
/// resting on the other two, of which one cannot reach the other.
using FaultyKeepers = testing::TestWithParam<size_t>;

TEST_P(FaultyKeepers, LeaveEtcdToSoundMachines) {
  SmallCluster cluster(5, {}, SmallCluster::Keepers::agreed);
  cluster.world.conditions().compute = {200ms, 400ms};
  const Transcript& told = cluster.run_until_saved(gossips(200), 10);
  sim::Machine& forgetful = cluster.machine(GetParam());
  cluster.world.cut(cluster.machine((GetParam() + 2) % 3), cluster.machine((GetParam() + 1) % 3));
  const Ticker wipes = every(cluster, 14500ms, [&] {
    forgetful.cut_power();
    forgetful.drive().restore({});
    forgetful.start();
  });
  cluster.expect_right_ending(told);
}

INSTANTIATE_TEST_SUITE_P(EachInTurn, FaultyKeepers, testing::Range<size_t>(0, 3));

/// How long ten saves take on nine nodes, after ten in which the cluster could learn of its faults.
Duration time_of_saves(bool one_disk_keeps_hanging, bool another_is_slow) {
  SmallCluster cluster(9, {}, SmallCluster::Keepers::agreed);
  RunDefinition definition = gossips(22);
  definition.set_save_every(1);
  const Transcript& told = cluster.run_until_saved(definition, 2);
  const auto hang = [&] {
    cluster.machine(1).faults.disk_hangs = one_disk_keeps_hanging;
    cluster.world.after(44s, [&] { cluster.machine(1).faults.disk_hangs = false; });
  };
  hang();
  const Ticker hangs = every(cluster, 45750ms, hang);
  if (another_is_slow) cluster.machine(2).faults.disk_slowdown = 500;
  const auto time_at = [&](uint64_t step) {
    EXPECT_TRUE(cluster.world.run_until([&] { return told.saved.back().step() >= step; }, 1h));
    return cluster.world.now();
  };
  const Duration start = time_at(12), end = time_at(22);
  cluster.expect_right_ending(told);
  return end - start;
}

/// Sound disks take under 2 s for the ten saves, and a disk that hangs may add 40 s.
constexpr Duration time_for_saves = 1min;

TEST(FaultyDisks, OneThatKeepsHangingHoldsUpFewSaves) {
  EXPECT_LE(time_of_saves(/*one_disk_keeps_hanging=*/true, /*another_is_slow=*/false), time_for_saves);
}

TEST(FaultyDisks, SoDoesASlowOneWithOrWithoutThat) {
  const Duration alone = time_of_saves(/*one_disk_keeps_hanging=*/false, /*another_is_slow=*/true);
  const Duration with_hangs = time_of_saves(/*one_disk_keeps_hanging=*/true, /*another_is_slow=*/true);
  EXPECT_LE(alone, time_for_saves);
  EXPECT_LE(with_hangs, time_for_saves);
}

}  // namespace
}  // namespace halo
