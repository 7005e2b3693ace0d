#include "cluster/coordinator/facts/registry.hpp"

#include <gtest/gtest.h>

#include "cluster/run_ids.hpp"
#include "cluster/timing.hpp"
#include "keeper/fixed_keeper.hpp"
#include "keeper/keepers.hpp"
#include "platform/sim/sim_world.hpp"
#include "platform/sim/store_service.hpp"

namespace halo {
namespace {

/// In a whole cluster a coordinator nearly always hears of its successor first, so no scenario gets here.
TEST(Registry, ACoordinatorThatHasNotHeardOfItsSuccessorChangesNothing) {
  sim::SimWorld world(1);
  sim::Process& process = world.add_client("coordinator").process();
  StoreState& store = world.newest_store().state();
  const auto elect = [&] { return store.commit({.puts = {{coordinator_key, "somebody"}}}).revision; };
  wire::Term term;
  term.set_revision(elect());

  CheckpointStore checkpoint_store(process.loop(), process.network(), nullptr, {});
  ModelCache models(nullptr);
  const std::string no_fault;
  const Services services{"coordinator",    process.loop(), process.network(),
                          checkpoint_store, models,         no_fault};
  FixedKeeper keeper(process.loop(), process.store());
  Registry registry(services, {process.store(), keeper, term, ""}, [] {});
  const auto is_settled = [&] { return registry.idle() || registry.deposed(); };
  const auto begin_epoch = [&](uint64_t epoch) {
    registry.change([&](Metadata& metadata) { metadata.set_epoch(epoch); });
    return world.run_until(is_settled, 10s);
  };
  ASSERT_TRUE(world.run_until(is_settled, 10s));
  ASSERT_TRUE(begin_epoch(1));

  elect();
  ASSERT_TRUE(begin_epoch(2));
  EXPECT_TRUE(registry.deposed());
  EXPECT_EQ(decode_metadata(store.list(metadata_key).entries.at(0).value).epoch(), 1);
}

/// Answers each read as it first did, as a member of etcd may that has lost touch with its leader.
class StaleStore final : public Store {
 public:
  StaleStore(Loop& loop, Store& store) : loop_(loop), store_(store) {}

  void list(const std::string& prefix, Reply<Listing> reply) override {
    if (seen_.contains(prefix)) return loop_.after({}, [reply, old = seen_.at(prefix)] { reply(old); });
    store_.list(prefix,
                [this, prefix, reply](const std::optional<Listing>& now) { reply(seen_[prefix] = now); });
  }
  void commit(Transaction change, Reply<Outcome> reply) override {
    if (!std::exchange(loses_next_commit, false)) store_.commit(change, reply);
  }
  void grant(Duration time, Reply<LeaseId> reply) override { store_.grant(time, reply); }
  void renew(LeaseId lease, Reply<bool> reply) override { store_.renew(lease, reply); }
  void revoke(LeaseId lease, Reply<bool> reply) override { store_.revoke(lease, reply); }
  std::unique_ptr<Watch> watch(const std::string& prefix, std::function<void()> changed) override {
    return store_.watch(prefix, changed);
  }

  bool loses_next_commit = false;

 private:
  Loop& loop_;
  Store& store_;
  std::map<std::string, std::optional<Listing>> seen_;
};

TEST(Registry, ACommitThatTheStoreHasLostIsSentAgainBeforeItsTimeOut) {
  sim::SimWorld world(1);
  sim::Process& process = world.add_client("coordinator").process();
  wire::Term term;
  term.set_revision(world.newest_store().state().commit({.puts = {{coordinator_key, "somebody"}}}).revision);
  CheckpointStore checkpoint_store(process.loop(), process.network(), nullptr, {});
  ModelCache models(nullptr);
  const std::string no_fault;
  const Services services{"coordinator",    process.loop(), process.network(),
                          checkpoint_store, models,         no_fault};
  FixedKeeper keeper(process.loop(), process.store());
  StaleStore store(process.loop(), process.store());
  Registry registry(services, {store, keeper, term, ""}, [] {});
  ASSERT_TRUE(world.run_until([&] { return registry.idle(); }, 10s));
  store.loses_next_commit = true;
  registry.change([](Metadata& metadata) { metadata.set_epoch(1); });
  ASSERT_TRUE(world.run_until([&] { return registry.idle(); }, 2s));
  EXPECT_EQ(registry.metadata().epoch(), 1);
}

TEST(Registry, AStaleReadOfTheStoreDoesNotConfirmADeposedCoordinator) {
  sim::SimWorld world(1);
  sim::Process& process = world.add_client("coordinators").process();
  const std::unique_ptr<Keeper> keeper = make_solo_keeper(process.loop(), process.disk());
  wire::Term term;
  keeper->start({.ready = [&](uint64_t generation, Store&, const CommittedValue&) {
    term.set_generation(generation);
  }});
  ASSERT_TRUE(world.run_until([&] { return term.generation() != 0; }, 10s));
  const auto elect = [&] {
    term.set_revision(
        world.newest_store().state().commit({.puts = {{coordinator_key, "somebody"}}}).revision);
    return term;
  };
  CheckpointStore checkpoint_store(process.loop(), process.network(), nullptr, {});
  ModelCache models(nullptr);
  const std::string no_fault;
  const Services services{"coordinator",    process.loop(), process.network(),
                          checkpoint_store, models,         no_fault};
  const auto begin_epoch = [&](Registry& registry, uint64_t epoch) {
    ASSERT_TRUE(world.run_until([&] { return registry.idle(); }, 10s));
    registry.change([&](Metadata& metadata) { metadata.set_epoch(epoch); });
  };
  const auto is_confirmed = [&](Registry& registry) {
    const uint64_t ticket = registry.confirm_leadership();
    world.run_for(10s);
    return registry.confirmed(ticket);
  };

  StaleStore stale(process.loop(), process.store());
  Registry deposed(services, {stale, *keeper, elect(), ""}, [] {});
  begin_epoch(deposed, 1);
  EXPECT_TRUE(is_confirmed(deposed)) << "its own change must not count as a successor's";

  Registry successor(services, {process.store(), *keeper, elect(), ""}, [] {});
  begin_epoch(successor, 2);
  EXPECT_TRUE(is_confirmed(successor));
  EXPECT_FALSE(is_confirmed(deposed));
  EXPECT_TRUE(deposed.deposed());
}

/// The store that it has left may be going on elsewhere, and may decide the other way.
TEST(Registry, WhatBecomesOfAnUploadIsNotCarriedIntoANewTimeline) {
  for (const bool makes_run : {true, false}) {
    sim::SimWorld world(1);
    sim::Process& process = world.add_client("coordinator").process();
    StoreState& store = world.newest_store().state();
    wire::Term term;
    term.set_revision(store.commit({.puts = {{coordinator_key, "somebody"}}}).revision);
    CheckpointStore checkpoint_store(process.loop(), process.network(), nullptr, {});
    ModelCache models(nullptr);
    const std::string no_fault;
    const Services services{"coordinator",    process.loop(), process.network(),
                            checkpoint_store, models,         no_fault};
    FixedKeeper keeper(process.loop(), process.store());
    Registry registry(services, {process.store(), keeper, term, ""}, [] {});
    const auto is_settled = [&] { return registry.idle() || registry.superseded(); };
    ASSERT_TRUE(world.run_until(is_settled, 10s));
    RunMetadata run;
    registry.change([&](Metadata& metadata) { run.set_id(reserve_run_id(metadata, 0)); });
    ASSERT_TRUE(world.run_until(is_settled, 10s));

    registry.leave_store();
    registry.change([&](Metadata& metadata) {
      makes_run ? activate_run(metadata, run) : abandon_upload(metadata, run.id());
    });
    Store::Transaction emptying;
    for (const Store::Entry& entry : store.list(metadata_key).entries) emptying.removals.push_back(entry.key);
    store.commit(emptying);
    registry.move_to({process.store(), keeper, term, encode_metadata(registry.metadata())});
    ASSERT_TRUE(world.run_until(is_settled, 10s));
    EXPECT_EQ(registry.metadata().runs_size(), 0);
    EXPECT_EQ(registry.metadata().abandoned_uploads().ranges_size(), 0);
  }
}

TEST(Registry, TheFirstUploadIsInheritedOnlyIfItsStoreHasBeenLeft) {
  for (const bool is_same_store : {true, false}) {
    sim::SimWorld world(1);
    sim::Process& process = world.add_client("coordinator").process();
    wire::Term term;
    term.set_revision(
        world.newest_store().state().commit({.puts = {{coordinator_key, "somebody"}}}).revision);
    CheckpointStore checkpoint_store(process.loop(), process.network(), nullptr, {});
    ModelCache models(nullptr);
    const std::string no_fault;
    const Services services{"coordinator",    process.loop(), process.network(),
                            checkpoint_store, models,         no_fault};
    FixedKeeper keeper(process.loop(), process.store());
    Registry registry(services, {process.store(), keeper, term, ""}, [] {});
    ASSERT_TRUE(world.run_until([&] { return registry.idle(); }, 10s));

    registry.leave_store();
    uint64_t id = 0;
    registry.change([&](Metadata& metadata) { id = reserve_run_id(metadata, 0); });
    if (!is_same_store) term.set_generation(term.generation() + 1);
    registry.move_to({process.store(), keeper, term, ""});
    ASSERT_TRUE(world.run_until([&] { return registry.idle(); }, 10s));
    EXPECT_EQ(is_own_upload(registry.metadata(), id), is_same_store);
  }
}

TEST(MetadataLog, NoDamagedBitGivesOtherMetadata) {
  Metadata metadata;
  metadata.add_runs()->mutable_definition()->set_steps(123'456'789);
  const std::string plain = canonical_bytes(metadata);
  for (size_t bit = 0; bit < 8 * compress_metadata(plain).size(); ++bit) {
    std::string value = compress_metadata(plain);
    value[bit / 8] = static_cast<char>(value[bit / 8] ^ 1 << bit % 8);
    try {
      EXPECT_EQ(expand_metadata(value), plain) << bit;
    } catch (const Corrupt&) {
    }
  }
}

TEST(MetadataLog, LargeMetadataChangesBySmallWritesAndIsReadBackAtAnyTime) {
  sim::SimWorld world(1);
  StoreState& store = world.newest_store().state();
  MetadataLog log;
  Metadata metadata;
  RunMetadata& run = *metadata.add_runs();
  size_t written_bytes = 0, whole_bytes = 0;
  for (uint64_t version = 1; version <= 1000; ++version) {
    metadata.set_version(version);
    Bytes save;
    while (save.size() < 200) put(save, world.random().bits());
    run.mutable_history()->add_log_segments()->set_blob(string_of(save));
    const std::string plain = canonical_bytes(metadata), snapshot = compress_metadata(plain);
    const Store::Transaction change = log.change_to(plain, snapshot);
    ASSERT_LE(change.conditions.size() + change.puts.size() + change.removals.size(), 127);
    const Store::Outcome outcome = store.commit(change);
    ASSERT_TRUE(outcome.applied);
    ASSERT_FALSE(store.commit(change).applied) << "a repeated write must not be applied twice";
    log.applied(change, plain, outcome.revision);
    written_bytes += change.puts[0].value.size();
    whole_bytes += snapshot.size();
    if (version % 37 != 0) continue;
    log = MetadataLog(store.list(metadata_key));
    ASSERT_EQ(log.plain(), plain);
    ASSERT_EQ(log.revision(), outcome.revision);
  }
  EXPECT_LT(50 * written_bytes, whole_bytes);
}

}  // namespace
}  // namespace halo
