// Whatever is committed can be read back, and a run that is accepted has room in the metadata.
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/metadata_room.hpp"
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

    const auto edit = [&](Metadata& metadata) { metadata.add_members(member); };
    ASSERT_FALSE(registry.grow(edit));
    registry.change(edit);
    world.run_for(10s);
    EXPECT_TRUE(registry.superseded());
    EXPECT_EQ(stored_metadata(world).members_size(), 0);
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
  large.set_name(random_text(cluster.world, 1'100'000));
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

/// Fills the metadata, but for some 140 kB by default, with a run that has ended.
void fill_most_of_the_metadata(SmallCluster& cluster, size_t letters = 1'150'000) {
  RunDefinition large = gossips(0);
  large.set_name(random_text(cluster.world, letters));
  cluster.expect_right_ending(cluster.run_until_saved(large, 0));
}

/// Every node's part is then large enough for several shards, as a real one of some hundred megabytes is.
NodeOptions with_tiny_shards() {
  NodeOptions options;
  options.checkpoint_store.shard_bytes = 1;
  return options;
}

/// Tries ever fewer kept steps, and returns how many are admitted.
uint64_t submit_as_many_kept_steps_as_fit(SmallCluster& cluster, uint64_t steps) {
  for (;; steps -= steps / 20 + 1) {
    RunDefinition definition = gossips(steps);
    definition.set_keep_every(1);
    definition.set_block_agents(8);
    if (!cluster.submit(definition).refusal) return steps;
  }
}

TEST(MetadataLimits, ARunThatIsAdmittedHasRoomForItsKeptStepsHoweverLargeTheyAre) {
  SmallCluster cluster(24, with_tiny_shards());
  fill_most_of_the_metadata(cluster, 950'000);
  EXPECT_GT(submit_as_many_kept_steps_as_fit(cluster, 240), 60);
  cluster.expect_right_ending(cluster.watch());
}

TEST(MetadataLimits, AndAlsoIfManyNodesJoin) {
  SmallCluster cluster(2, with_tiny_shards());
  fill_most_of_the_metadata(cluster);
  EXPECT_GT(submit_as_many_kept_steps_as_fit(cluster, 260), 80);
  for (int node = 0; node < 10; ++node) cluster.add_node();
  cluster.expect_right_ending(cluster.watch());
}

TEST(MetadataLimits, ARunIsNotResumedOnceOthersHaveTakenItsRoom) {
  SmallCluster cluster(2);
  RunDefinition definition = gossips(1);
  definition.set_keep_every(1);
  cluster.expect_right_ending(cluster.run_until_saved(definition, 1));
  const uint64_t run = cluster.status().runs(0).run();
  fill_most_of_the_metadata(cluster);
  const auto resume = [&](uint64_t steps) {
    return cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(run, steps, done); })
        .refusal;
  };
  EXPECT_THAT(resume(3000).value().text, HasSubstr("forget earlier runs"));
  EXPECT_FALSE(resume(20));
  cluster.expect_right_ending(cluster.watch());
}

TEST(MetadataLimits, KeptStepsHaveOneShardOnEachNodeOnlyIfTheyWouldCrowdTheMetadata) {
  RunDefinition definition = gossips(1000);
  definition.set_keep_every(100);
  EXPECT_EQ(most_shards_of(definition, 100, 32), most_shards_of_part);
  EXPECT_EQ(most_shards_of(definition, 100, 1000), 1);
  EXPECT_EQ(most_shards_of(definition, 150, 1000), most_shards_of_part);
  EXPECT_EQ(excess_of_kept_saves(definition, 1000), "");
  EXPECT_THAT(excess_of_kept_saves(definition, 2000), HasSubstr("saved steps can be kept"));
}

/// As a large run leaves it: parts of gigabytes in uneven boxes, with copies on random nodes of long names.
Manifest large_manifest(uint64_t step, size_t nodes, uint32_t shards, uint32_t copies) {
  std::mt19937_64 random(step);
  const auto name_of = [](uint64_t node) {
    return fmt::format("cn{:04}-r{:02}.ib.cluster.example.org:{}", node, node / 40, 7400 + node % 4);
  };
  Manifest manifest{{876'543'210'987, step, 1'234'567'890'123}, random() >> 28, {random(), random()}};
  for (uint32_t node = 0; node < nodes; ++node) {
    Box box;
    for (size_t axis = 0; axis < 3; ++axis) {
      box.low[axis] = 0.25 * static_cast<double>(random() % 8192);
      box.high[axis] = box.low[axis] + 0.25 * static_cast<double>(256 + random() % 256);
    }
    for (uint32_t index = 0; index < shards; ++index) {
      Shard shard{shard_name(manifest.id, node, index),
                  random() >> 33,
                  static_cast<uint32_t>(random()),
                  box,
                  {name_of(node)}};
      while (shard.replicas.size() < copies) shard.replicas.push_back(name_of(random() % nodes));
      manifest.shards.push_back(std::move(shard));
    }
  }
  return manifest;
}

TEST(MetadataLimits, NoManifestIsLargerThanTheRoomThatIsKeptForIt) {
  for (const size_t nodes : {1, 2, 4, 8, 32, 200, 2000}) {
    for (const uint32_t shards : {uint32_t{1}, most_shards_of_part}) {
      for (uint32_t copies = 1; copies <= std::min<size_t>(nodes, 3); ++copies) {
        Metadata metadata;
        RunMetadata& run = *metadata.add_runs();
        for (uint64_t save = 1; save <= std::max<uint64_t>(2, 100 / nodes); ++save)
          run.add_saves(string_of(large_manifest(save * 1000, nodes, shards, copies).serialise()));
        EXPECT_LE(encode_metadata(metadata).size() / run.saves_size(), manifest_bytes(nodes, shards, copies))
            << nodes << " nodes, " << shards << " shards, " << copies << " copies";
      }
    }
  }
}

}  // namespace
}  // namespace halo
