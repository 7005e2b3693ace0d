// Manifests are blobs, and the metadata lists only the ids of saves.
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/node_table.hpp"
#include "platform/sim/store_service.hpp"
#include "small_cluster.hpp"
#include "support/stored_manifests.hpp"

namespace halo {
namespace {

Metadata metadata_in_store(SmallCluster& cluster) {
  return parse_metadata(MetadataLog(cluster.world.newest_store().state().list(metadata_key)).plain());
}

std::set<Address> disks_with(SmallCluster& cluster, const std::string& file) {
  std::set<Address> disks;
  for (sim::Machine& machine : cluster.world.machines()) {
    if (machine.drive().durable(file)) disks.insert(machine.address());
  }
  return disks;
}

RunMetadata catalogue_of(SmallCluster& cluster, std::optional<SaveId> state = {}) {
  return cluster
      .ask<RunCatalogue>([&](Client& client, auto done) { client.catalogue(0, done, false, state); })
      .value.run;
}

void restart_without(SmallCluster& cluster, size_t nodes,
                     const std::function<bool(const std::string&)>& is_lost) {
  for (size_t node = 0; node < nodes; ++node) cluster.machine(node).cut_power();
  for (size_t node = 0; node < nodes; ++node) {
    sim::Drive& drive = cluster.machine(node).drive();
    for (const Disk::Entry& file : drive.list(std::string(checkpoint_store_folder))) {
      if (is_lost(file.path)) drive.remove(file.path);
    }
    cluster.machine(node).start();
  }
}

RunDefinition small_and_kept(uint64_t steps, uint64_t every) {
  RunDefinition definition = gossips(steps);
  (*definition.mutable_settings())["agents"] = "60";
  definition.set_keep_every(every);
  return definition;
}

TEST(SaveRanges, ListAnySavesAndRegularOnesInLittleRoom) {
  RunMetadata run;
  std::vector<SaveId> saves{{0, 0, 3}, {0, 7, 3}, {0, 9, 3}, {0, 11, 4}};
  for (uint64_t step = 20; step < 100'000; step += 10) saves.push_back({0, step, 5});
  set_saves(run, saves);
  EXPECT_EQ(saves_of(run), saves);
  EXPECT_EQ(last_save_of(run), saves.back());
  EXPECT_LT(run.ByteSizeLong(), 60);
  std::ranges::reverse(saves);  // as an order to keep them may have them
  set_saves(run, saves);
  EXPECT_EQ(saves_of(run), saves);
  run.mutable_saves(0)->set_further(UINT64_MAX);
  EXPECT_THROW(saves_of(run), Corrupt);
}

TEST(Manifests, AreOnEveryDiskThatHasTheFirstShard) {
  constexpr size_t nodes = 8;
  SmallCluster cluster(nodes);
  const auto expect_beside_first_shards = [&] {
    const RunFiles files = files_on_disks(cluster.world, *find_run(metadata_in_store(cluster)));
    ASSERT_EQ(files.saves.size(), 3);
    for (size_t save = 0; save < files.saves.size(); ++save) {
      const std::set<Address> with_shard = disks_with(cluster, files.saves[save].shards.at(0).name);
      EXPECT_GE(with_shard.size(), 2);
      EXPECT_THAT(disks_with(cluster, files.manifests.at(save).name), testing::IsSupersetOf(with_shard));
    }
  };
  cluster.run_until_saved(small_and_kept(30, 10), 30);
  expect_beside_first_shards();
  for (size_t node = 0; node < nodes; ++node) {
    cluster.machine(node).cut_power();
    cluster.machine(node).drive().restore({});
    cluster.machine(node).start();
    cluster.world.run_for(40s);
    expect_beside_first_shards();
  }
}

TEST(Manifests, ACatalogueHasTheLatestAndAnyOtherOnRequest) {
  SmallCluster cluster(8);
  cluster.expect_right_ending(cluster.run_until_saved(small_and_kept(60, 1), 60));
  const RunMetadata run = catalogue_of(cluster);
  ASSERT_EQ(saves_of(run).size(), 60);
  EXPECT_LT(run.manifests_size(), 60);
  EXPECT_EQ(RunFiles::of(run).saves.back().id.step, 60);
  const RunFiles first = RunFiles::of(catalogue_of(cluster, saves_of(run).front()));
  ASSERT_EQ(first.saves.size(), 1);
  EXPECT_EQ(first.saves[0].id.step, 1);
  EXPECT_EQ(first.saves[0].shards.at(0).replicas.size(), 2);
}

TEST(Manifests, AKeptStepThatHasLostItsOwnIsRecomputedForAReaderWhileTheRunIsActive) {
  SmallCluster cluster(3);
  cluster.world.conditions().compute = {200ms, 400ms};
  RunDefinition definition = small_and_kept(100'000, 0);
  definition.add_keep_steps(5);
  const Transcript& told = cluster.run_until_saved(definition, 20);
  const SaveId kept = saves_of(catalogue_of(cluster)).front();
  restart_without(cluster, 3,
                  [&](const std::string& file) { return is_manifest(file) && id_in_name(file) == kept; });
  cluster.world.run_for(1min);
  ASSERT_EQ(cluster.status().runs(0).copies(), 0);
  ASSERT_EQ(catalogue_of(cluster, kept).manifests_size(), 0);
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.status().runs(0).copies(), 2);
  EXPECT_EQ(cluster.status().runs(0).phase(), RUN_ACTIVE);
  EXPECT_EQ(RunFiles::of(catalogue_of(cluster)).saves.at(0).digest.hex(), told.saved.at(0).digest());
}

TEST(Manifests, TheShardsOfOneThatIsAwayAreKeptAndCopied) {
  SmallCluster cluster(4);
  cluster.expect_right_ending(cluster.run_until_saved(small_and_kept(20, 10), 20));
  const Manifest kept = RunFiles::of(catalogue_of(cluster)).saves.at(0);
  bool is_first_copy = true;
  restart_without(cluster, 4, [&](const std::string& file) {
    return (is_manifest(file) && id_in_name(file) == kept.id) ||
           (file == kept.shards[1].name && std::exchange(is_first_copy, false));
  });
  cluster.world.run_for(25s);  // It is recomputed after 30.
  for (const Shard& shard : kept.shards) EXPECT_EQ(disks_with(cluster, shard.name).size(), 2);
}

TEST(TableOfNodes, LeavesTheMetadataAndStillHoldsForALaterCoordinator) {
  constexpr size_t nodes = 4;
  SmallCluster cluster(nodes);
  cluster.expect_right_ending(cluster.run_until_saved(small_and_kept(10, 0), 10));
  sim::Machine& drained = *cluster.followers()[0];
  const auto before_the_drain = drained.drive().durable();
  cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.drain(drained.address(), done); });

  // As if a thousand others had been drained since.
  for (size_t node = 0; node < nodes; ++node) cluster.machine(node).cut_power();
  cluster.world.run_for(10s);
  Metadata metadata = metadata_in_store(cluster);
  for (uint64_t id = 0; id < 1000; ++id)
    raise_state(*metadata.mutable_nodes(), metadata.timeline(), new_folder_id(id), "other",
                NodeTable::RETIRED);
  StoreState& store = cluster.world.newest_store().state();
  Store::Transaction change{.puts = {{metadata_key, encode_metadata(metadata)}}};
  for (const Store::Entry& entry : store.list(metadata_key + "/").entries)
    change.removals.push_back(entry.key);
  store.commit(change);
  for (size_t node = 0; node < nodes; ++node) {
    if (&cluster.machine(node) != &drained) cluster.machine(node).start();
  }
  cluster.world.run_for(30s);
  ASSERT_EQ(metadata_in_store(cluster).nodes().rows_size(), node_rows_in_metadata);

  sim::Machine& coordinator = cluster.coordinator();
  coordinator.cut_power();
  coordinator.drive().restore({});
  coordinator.start();
  cluster.world.run_for(30s);
  drained.drive().restore(before_the_drain);
  drained.start();
  cluster.world.run_for(10s);
  const ClusterStatus status = cluster.status();
  ASSERT_EQ(status.nodes_size(), nodes);
  for (const NodeStatus& node : status.nodes())
    EXPECT_EQ(node.state() == NodeStatus::DRAINED, node.address() == drained.address());
  EXPECT_EQ(metadata_in_store(cluster).timeline(), metadata.timeline());
}

}  // namespace
}  // namespace halo
