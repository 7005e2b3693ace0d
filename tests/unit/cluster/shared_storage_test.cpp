// On shared storage, files are taken from the folders of nodes that have gone, and nothing is recomputed.
#include "cluster/run_files.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

/// An ended run, whose nodes are all off. Only two nodes that never come back have the files of a kept step,
/// so no coordinator knows the name of its manifest.
struct KeptStepOnSharedStorage : testing::Test {
  KeptStepOnSharedStorage() {
    cluster.world.conditions().medium = Medium::shared;
    RunDefinition definition = gossips(30);
    definition.set_keep_every(10);
    cluster.expect_right_ending(cluster.run_until_saved(definition, 30));
    kept = saves_of(catalogue()).front();
    for (size_t node = 0; node < nodes; ++node) {
      cluster.machine(node).cut_power();
      for (const auto& [name, bytes] : cluster.machine(node).drive().durable()) {
        if (id_in_name(name) != kept || (is_blob(name) && !is_manifest(name))) continue;
        if (is_manifest(name)) manifest = name;
        for (sim::Drive* drive : gone) EXPECT_FALSE(drive->replace(name, *bytes));
        cluster.machine(node).drive().remove(name);
      }
    }
  }

  RunMetadata catalogue() {
    return cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done, false, {}); })
        .value.run;
  }

  /// Returns the id of the kept step once it is whole. A step that is recomputed has another epoch.
  SaveId restart() {
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).start();
    cluster.world.run_for(4min);
    EXPECT_EQ(cluster.status().runs(0).copies(), 2);
    return saves_of(catalogue()).front();
  }

  void damage_manifest(sim::Drive& drive) { ASSERT_TRUE(drive.flip_bit(manifest, cluster.world.random())); }

  static constexpr size_t nodes = 3;
  SmallCluster cluster{nodes};
  std::array<sim::Drive*, 2> gone{&cluster.world.add_machine("gone0:1").drive(),
                                  &cluster.world.add_machine("gone1:1").drive()};
  SaveId kept;
  std::string manifest;
};

TEST_F(KeptStepOnSharedStorage, IsFoundByItsId) { EXPECT_EQ(restart(), kept); }

TEST_F(KeptStepOnSharedStorage, IsNotShownToAReaderAsLostMeanwhile) {
  cluster.world.conditions().disk = {1ms, 1ms};
  cluster.world.conditions().neighbour_slowdown = 3000;
  for (size_t node = 0; node < nodes; ++node) cluster.machine(node).start();
  const RunFiles files = RunFiles::of(catalogue());
  ASSERT_EQ(files.saves.at(0).id, kept);
  for (const Shard& shard : files.saves[0].shards) EXPECT_FALSE(shard.replicas.empty());
}

TEST_F(KeptStepOnSharedStorage, HasAllItsCopiesForAReaderThatCountsThem) {
  cluster.world.conditions().disk = {50ms, 50ms};
  for (size_t node = 0; node < nodes; ++node) cluster.machine(node).start();
  const auto ask = [](Client& client, auto done) {
    client.catalogue(0, done, false, {}, /*with_copies=*/true);
  };
  RunFiles files = RunFiles::of(cluster.ask<RunCatalogue>(ask).value.run);
  ASSERT_EQ(files.saves.at(0).id, kept);
  for (const Shard* shard : files.shards()) EXPECT_GE(shard->replicas.size(), 2) << shard->name;
}

TEST_F(KeptStepOnSharedStorage, IsFoundBehindADamagedManifest) {
  damage_manifest(*gone[0]);
  EXPECT_EQ(restart(), kept);
}

TEST_F(KeptStepOnSharedStorage, IsNotRecomputedWhileItIsBeingCopied) {
  cluster.world.conditions().disk = {1ms, 1ms};
  cluster.world.conditions().neighbour_slowdown = 15'000;
  damage_manifest(*gone[0]);
  EXPECT_EQ(restart(), kept);
}

TEST_F(KeptStepOnSharedStorage, IsRecomputedIfNoManifestIsSound) {
  for (sim::Drive* drive : gone) damage_manifest(*drive);
  EXPECT_GT(restart().epoch, kept.epoch);
}

}  // namespace
}  // namespace halo
