// Whatever is committed can be read back, and a run that is accepted has room in the record.
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/record_room.hpp"
#include "platform/sim/store_service.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

/// As the next coordinator would read it. Throws Corrupt.
Record stored_record(sim::World& world) {
  return parse_record(RecordLog(world.newest_store().state().list(record_key)).plain());
}

/// Six bits a letter, so that it compresses to three quarters.
std::string random_text(sim::World& world, size_t letters) {
  std::string text(letters, ' ');
  for (char& letter : text) letter = static_cast<char>('0' + world.random().bits() % 64);
  return text;
}

/// Its history is a little too short to fill a chapter.
RunDefinition short_run(uint64_t seed) {
  RunDefinition definition = gossips(7);
  definition.set_seed(seed);
  (*definition.mutable_settings())["bins"] = "1000";
  return definition;
}

TEST(RecordLimits, NoEditIsCommittedThatCannotBeReadBack) {
  for (const std::string& member :
       {std::string("\xed\xa0\xbe"), std::string("caf\xe9"), std::string(max_plain_record_bytes, 'x')}) {
    sim::World world(1);
    sim::Process& process = world.add_client("coordinator").process();
    wire::Term term;
    term.set_revision(world.newest_store().state().commit({.puts = {{coordinator_key, "this"}}}).revision);
    Vault vault(process.loop(), process.network(), nullptr, {});
    ModelCache models(nullptr);
    const std::string no_trouble;
    const Services services{"coordinator", process.loop(), process.network(), vault, models, no_trouble};
    FixedKeeper keeper(process.loop(), process.store());
    Registry registry(services, {process.store(), keeper, term, ""}, [] {});
    ASSERT_TRUE(world.run_until([&] { return registry.idle(); }, 10s));

    const auto edit = [&](Record& record) { record.add_members(member); };
    ASSERT_FALSE(registry.grow(edit));
    registry.change(edit);
    world.run_for(10s);
    EXPECT_TRUE(registry.superseded());
    EXPECT_EQ(stored_record(world).members_size(), 0);
  }
}

TEST(RecordLimits, RunsThatCompressWellAreRefusedBeforeTheRecordIsTooLongToRead) {
  SmallCluster cluster(2);
  RunDefinition definition = gossips(0);
  definition.set_name(std::string(9'000'000, '0'));
  std::optional<Refusal> refusal;
  for (uint64_t seed = 0; seed < 8 && !refusal; ++seed) {
    definition.set_seed(seed);
    refusal = cluster.submit(definition).refusal;
    if (!refusal) cluster.expect_right_ending(cluster.watch());
  }
  EXPECT_GE(stored_record(cluster.world).runs_size(), 3);
  EXPECT_THAT(refusal.value().text, HasSubstr("forget earlier runs"));
}

TEST(RecordLimits, ADefinitionThatCannotBeSentIsBadInput) {
  SmallCluster cluster(2);
  for (const std::string& name : {std::string("caf\xe9"), std::string(max_message_bytes, 'x')}) {
    RunDefinition definition = gossips(0);
    definition.set_name(name);
    EXPECT_TRUE(cluster.submit(definition).refusal.value().bad_input);
  }
  const auto drain = [](Client& client, auto done) { client.drain("caf\xe9", done); };
  EXPECT_TRUE(cluster.ask<ClusterStatus>(drain).refusal.value().bad_input);
}

TEST(RecordLimits, TheHistoriesOfFinishedRunsLeaveTheRecordAndAreStillTold) {
  SmallCluster cluster(3);
  for (uint64_t seed = 0; seed < 10; ++seed)
    cluster.expect_right_ending(cluster.run_until_saved(short_run(seed), 7));
  EXPECT_LT(stored_record(cluster.world).ByteSizeLong(), 80'000);

  for (const Piece& chapter : RunFiles::of(*find_run(stored_record(cluster.world))).chapters) {
    for (size_t node = 0; node < 3; ++node) cluster.machine(node).drive().remove(chapter.name);
  }
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).restart();
  cluster.expect_right_ending(cluster.watch());
}

TEST(RecordLimits, ASweepThatFillsTheRecordIsRefusedAndNoRunOfItFails) {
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
  FAIL() << "the record never filled";
}

/// Fills the record, but for some 140 kB by default, with a run that has ended.
void fill_most_of_the_record(SmallCluster& cluster, size_t letters = 1'150'000) {
  RunDefinition large = gossips(0);
  large.set_name(random_text(cluster.world, letters));
  cluster.expect_right_ending(cluster.run_until_saved(large, 0));
}

/// Every node's part is then large enough for several pieces, as a real one of some hundred megabytes is.
NodeOptions with_tiny_pieces() {
  NodeOptions options;
  options.vault.piece_bytes = 1;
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

TEST(RecordLimits, ARunThatIsAdmittedHasRoomForItsKeptStepsHoweverLargeTheyAre) {
  SmallCluster cluster(24, with_tiny_pieces());
  fill_most_of_the_record(cluster, 950'000);
  EXPECT_GT(submit_as_many_kept_steps_as_fit(cluster, 240), 60);
  cluster.expect_right_ending(cluster.watch());
}

TEST(RecordLimits, AndAlsoIfManyNodesJoin) {
  SmallCluster cluster(2, with_tiny_pieces());
  fill_most_of_the_record(cluster);
  EXPECT_GT(submit_as_many_kept_steps_as_fit(cluster, 260), 80);
  for (int node = 0; node < 10; ++node) cluster.add_node();
  cluster.expect_right_ending(cluster.watch());
}

TEST(RecordLimits, ARunIsNotResumedOnceOthersHaveTakenItsRoom) {
  SmallCluster cluster(2);
  RunDefinition definition = gossips(1);
  definition.set_keep_every(1);
  cluster.expect_right_ending(cluster.run_until_saved(definition, 1));
  const uint64_t run = cluster.status().runs(0).run();
  fill_most_of_the_record(cluster);
  const auto resume = [&](uint64_t steps) {
    return cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(run, steps, done); })
        .refusal;
  };
  EXPECT_THAT(resume(3000).value().text, HasSubstr("forget earlier runs"));
  EXPECT_FALSE(resume(20));
  cluster.expect_right_ending(cluster.watch());
}

TEST(RecordLimits, KeptStepsHaveOnePieceOnEachNodeOnlyIfTheyWouldCrowdTheRecord) {
  RunDefinition definition = gossips(1000);
  definition.set_keep_every(100);
  EXPECT_EQ(most_pieces_of(definition, 100, 32), most_pieces_of_part);
  EXPECT_EQ(most_pieces_of(definition, 100, 1000), 1);
  EXPECT_EQ(most_pieces_of(definition, 150, 1000), most_pieces_of_part);
  EXPECT_EQ(excess_of_kept_saves(definition, 1000), "");
  EXPECT_THAT(excess_of_kept_saves(definition, 2000), HasSubstr("saved steps can be kept"));
}

/// As a large run leaves it: parts of gigabytes in uneven boxes, with copies on random nodes of long names.
Manifest large_manifest(uint64_t step, size_t nodes, uint32_t pieces, uint32_t copies) {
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
    for (uint32_t index = 0; index < pieces; ++index) {
      Piece piece{piece_name(manifest.id, node, index),
                  random() >> 33,
                  static_cast<uint32_t>(random()),
                  box,
                  {name_of(node)}};
      while (piece.holders.size() < copies) piece.holders.push_back(name_of(random() % nodes));
      manifest.pieces.push_back(std::move(piece));
    }
  }
  return manifest;
}

TEST(RecordLimits, NoManifestIsLargerThanTheRoomThatIsKeptForIt) {
  for (const size_t nodes : {1, 2, 4, 8, 32, 200, 2000}) {
    for (const uint32_t pieces : {uint32_t{1}, most_pieces_of_part}) {
      for (uint32_t copies = 1; copies <= std::min<size_t>(nodes, 3); ++copies) {
        Record record;
        RunRecord& run = *record.add_runs();
        for (uint64_t save = 1; save <= std::max<uint64_t>(2, 100 / nodes); ++save)
          run.add_saves(string_of(large_manifest(save * 1000, nodes, pieces, copies).serialise()));
        EXPECT_LE(encode_record(record).size() / run.saves_size(), manifest_bytes(nodes, pieces, copies))
            << nodes << " nodes, " << pieces << " pieces, " << copies << " copies";
      }
    }
  }
}

}  // namespace
}  // namespace halo
