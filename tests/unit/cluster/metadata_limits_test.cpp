// Whatever is committed can be read back, and a run that is accepted has room in the metadata.
#include "cluster/coordinator/facts/registry.hpp"
#include "platform/sim/store_service.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

/// As the next coordinator would read it. Throws Corrupt.
Metadata stored_metadata(sim::SimWorld& world) {
  return parse_metadata(MetadataLog(world.newest_store().state().list(metadata_key)).plain());
}

/// Six bits a letter, so that it compresses to three quarters.
std::string random_text(sim::SimWorld& world, size_t letters) {
  std::string text(letters, ' ');
  for (char& letter : text) letter = static_cast<char>('0' + world.random().bits() % 64);
  return text;
}

/// Its history is a little too short to fill a log segment.
RunDefinition short_run(uint64_t seed) {
  RunDefinition definition = gossips(7);
  definition.set_seed(seed);
  (*definition.mutable_settings())["bins"] = "1000";
  return definition;
}

TEST(MetadataLimits, NoEditIsCommittedThatCannotBeReadBack) {
  for (const std::string& member :
       {std::string("\xed\xa0\xbe"), std::string("caf\xe9"), std::string(max_plain_metadata_bytes, 'x')}) {
    sim::SimWorld world(1);
    sim::Process& process = world.add_client("coordinator").process();
    wire::Term term;
    term.set_revision(world.newest_store().state().commit({.puts = {{coordinator_key, "this"}}}).revision);
    CheckpointStore checkpoint_store(process.loop(), process.network(), nullptr, {});
    ModelCache models(nullptr);
    const std::string no_fault;
    const Services services{"coordinator",    process.loop(), process.network(),
                            checkpoint_store, models,         no_fault};
    FixedKeeper keeper(process.loop(), process.store());
    Registry registry(services, {process.store(), keeper, term, ""}, [] {});
    ASSERT_TRUE(world.run_until([&] { return registry.idle(); }, 10s));

    const auto edit = [&](Metadata& metadata) { metadata.add_runs()->set_reason(member); };
    ASSERT_FALSE(registry.grow(edit));
    registry.change(edit);
    world.run_for(10s);
    EXPECT_TRUE(registry.superseded());
    EXPECT_EQ(stored_metadata(world).runs_size(), 0);
  }
}

TEST(MetadataLimits, RunsThatCompressWellAreRefusedBeforeTheMetadataIsTooLongToRead) {
  SmallCluster cluster(2);
  RunDefinition definition = gossips(0);
  definition.set_name(std::string(9'000'000, '0'));
  std::optional<Refusal> refusal;
  for (uint64_t seed = 0; seed < 8 && !refusal; ++seed) {
    definition.set_seed(seed);
    refusal = cluster.submit(definition).refusal;
    if (!refusal) cluster.expect_right_ending(cluster.watch());
  }
  EXPECT_GE(stored_metadata(cluster.world).runs_size(), 3);
  EXPECT_THAT(refusal.value().text, HasSubstr("forget earlier runs"));
}

TEST(MetadataLimits, ADefinitionThatCannotBeSentIsBadInput) {
  SmallCluster cluster(2);
  for (const std::string& name : {std::string("caf\xe9"), std::string(max_message_bytes, 'x')}) {
    RunDefinition definition = gossips(0);
    definition.set_name(name);
    EXPECT_TRUE(cluster.submit(definition).refusal.value().bad_input);
  }
  const auto drain = [](Client& client, auto done) { client.drain("caf\xe9", done); };
  EXPECT_TRUE(cluster.ask<ClusterStatus>(drain).refusal.value().bad_input);
}

TEST(MetadataLimits, TheHistoriesOfFinishedRunsLeaveTheMetadataAndAreStillTold) {
  SmallCluster cluster(3);
  for (uint64_t seed = 0; seed < 10; ++seed)
    cluster.expect_right_ending(cluster.run_until_saved(short_run(seed), 7));
  EXPECT_LT(stored_metadata(cluster.world).ByteSizeLong(), 80'000);

  for (const Shard& log_segment : RunFiles::of(*find_run(stored_metadata(cluster.world))).log_segments) {
    for (size_t node = 0; node < 3; ++node) cluster.machine(node).drive().remove(log_segment.name);
  }
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).restart();
  cluster.expect_right_ending(cluster.watch());
}

TEST(MetadataLimits, ASweepThatFillsTheMetadataIsRefusedAndNoRunOfItFails) {
  SmallCluster cluster(2);
  RunDefinition large = gossips(0);
  large.set_name(random_text(cluster.world, 1'300'000));
  cluster.expect_right_ending(cluster.run_until_saved(large, 0));
  for (uint64_t seed = 0; seed < 100; ++seed) {
    RunDefinition definition = gossips(100);
    definition.set_seed(seed);
    definition.set_keep_every(1);
    (*definition.mutable_settings())["agents"] = "20";
    if (const std::optional<Refusal> refusal = cluster.submit(definition).refusal) {
      EXPECT_GT(seed, 1);
      EXPECT_THAT(refusal->text, HasSubstr("forget earlier runs"));
      return;
    }
    ASSERT_NO_FATAL_FAILURE(cluster.expect_right_ending(cluster.watch()));
  }
  FAIL() << "the metadata never filled";
}

/// What a run with `steps` kept steps leaves in the metadata, apart from its history and costs.
size_t bytes_of_listing(size_t nodes, uint64_t steps) {
  NodeOptions options;
  options.checkpoint_store.shard_bytes = 1;  // so each node has several shards, as a large run has
  SmallCluster cluster(nodes, options);
  RunDefinition definition = gossips(steps);
  definition.set_keep_every(1);
  definition.set_block_agents(8);
  cluster.expect_right_ending(cluster.run_until_saved(definition, steps));
  EXPECT_EQ(cluster.status().runs(0).kept_steps_size(), steps);
  Metadata metadata = stored_metadata(cluster.world);
  latest_run(metadata).clear_history();
  latest_run(metadata).clear_costs();
  return metadata.ByteSizeLong();
}

TEST(MetadataLimits, TheMetadataGrowsWithNeitherNodesNorKeptSteps) {
  EXPECT_LE(bytes_of_listing(12, 60), bytes_of_listing(2, 3) + 8);
}

TEST(MetadataLimits, ARunThatIsAdmittedToNearlyFullMetadataKeepsAllItsStepsOnAllNodesThatJoin) {
  SmallCluster cluster(2);
  RunDefinition large = gossips(0);
  large.set_name(random_text(cluster.world, 1'320'000));
  cluster.expect_right_ending(cluster.run_until_saved(large, 0));
  RunDefinition definition = gossips(260);
  definition.set_keep_every(1);
  ASSERT_FALSE(cluster.submit(definition).refusal);
  for (int node = 0; node < 10; ++node) cluster.add_node();
  cluster.expect_right_ending(cluster.watch());
  EXPECT_EQ(stored_metadata(cluster.world).epoch_nodes(), 12);
}

TEST(MetadataLimits, KeptStepsHaveOneShardOnEachNodeOnlyIfTheyAreVeryMany) {
  RunDefinition definition = gossips(100'000);
  definition.set_keep_every(100);
  EXPECT_EQ(most_shards_of(definition, 100, 32), most_shards_of_part);
  EXPECT_EQ(most_shards_of(definition, 100, 1000), 1);
  EXPECT_EQ(most_shards_of(definition, 150, 1000), most_shards_of_part);
}

}  // namespace
}  // namespace halo
