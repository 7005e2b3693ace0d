// Whatever is committed can be read back, and a run that is accepted has room in the record.
#include "cluster/coordinator/facts/registry.hpp"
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

}  // namespace
}  // namespace halo
