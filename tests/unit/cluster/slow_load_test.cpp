// A model whose `setup` takes longer than any of the cluster's time-outs. All times are simulated.
#include "model/load.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::IsEmpty;

class SlowLoad : public testing::Test {
 protected:
  /// Each load takes longer than the one before, so some nodes step while others still load.
  SlowLoad() {
    cluster.options.run_load = [this](Loop::Task work, Loop::Task done) {
      cluster.world.current()->loop().after(++loads * 40s, [work = std::move(work), done = std::move(done)] {
        work();
        done();
      });
    };
    for (size_t node = 0; node < 4; ++node) cluster.machine(node).restart();
  }

  int loads = 0;
  SmallCluster cluster{4};
};

TEST_F(SlowLoad, IsNoFaultAndHappensOnceOnEachNode) {
  cluster.submit(gossips(50));
  const Transcript& told = cluster.watch();
  cluster.world.run_for(250s);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
  EXPECT_EQ(loads, 4);
}

TEST_F(SlowLoad, GoesOnThroughTheLossOfTheCoordinator) {
  cluster.submit(gossips(50));
  const Transcript& told = cluster.watch();
  cluster.world.run_for(70s);
  ASSERT_EQ(loads, 4);
  cluster.coordinator().crash();
  cluster.world.run_for(200s);
  cluster.expect_right_ending(told);
  EXPECT_EQ(loads, 4);
}

/// Once with a coordinator that has taken over a run which was stepping.
TEST(BlockedLoad, HoldsUpNeitherTheDrainOfItsNodeNorThenTheRun) {
  for (const bool was_stepping : {false, true}) {
    for (size_t node = 0; node < 4; ++node) {
      SCOPED_TRACE(fmt::format("node {}, was stepping: {}", node, was_stepping));
      SmallCluster cluster(4);
      if (was_stepping) cluster.run_until_saved(gossips(200), 20);
      sim::Machine& blocked = cluster.machine(node);
      cluster.options.run_load = [&](Loop::Task work, Loop::Task done) {
        if (&cluster.world.current()->machine() == &blocked) return;
        cluster.world.current()->loop().after(1s, [work = std::move(work), done = std::move(done)] {
          work();
          done();
        });
      };
      for (size_t other = 0; other < 4; ++other) cluster.machine(other).restart();
      if (!was_stepping) cluster.submit(gossips(200));
      const Transcript& told = cluster.watch();
      cluster.world.run_for(30s);
      const auto drain = [&](Client& client, auto done) { client.drain(blocked.address(), done); };
      EXPECT_FALSE(cluster.ask<ClusterStatus>(drain).refusal);
      cluster.expect_right_ending(told);
      EXPECT_EQ(told.rollbacks.size(), was_stepping ? 1 : 0);
    }
  }
}

TEST(ModelCache, ALoadThatEndsLateDoesNotReplaceTheChosenModel) {
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/gossips.so", {});
  Loop::Task finish;
  ModelCache models([&](ByteView, const Settings&) { return model; }, {},
                    [&](const Loop::Task& work, Loop::Task done) {
                      work();
                      finish = std::move(done);
                    });
  int told = 0;
  const auto begin_load = [&](uint64_t run) {
    ASSERT_FALSE(models.choose(run));
    models.load(run, "plug-in", {}, [&](const ModelPtr& loaded) { told += loaded ? 1 : 0; });
  };
  begin_load(1);
  std::exchange(finish, {})();
  begin_load(2);
  EXPECT_TRUE(models.choose(1));
  std::exchange(finish, {})();
  EXPECT_EQ(models.run(), 1);
  EXPECT_EQ(told, 2);
}

}  // namespace
}  // namespace halo
