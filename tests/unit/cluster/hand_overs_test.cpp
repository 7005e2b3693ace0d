// Nodes that leave their regions to heirs, and what a drain does if there is none. All times are simulated.
#include "both_recoveries.hpp"
#include "checkpoint/server/intake.hpp"
#include "exchange/heirs.hpp"
#include "resizing.hpp"

namespace halo::resizing {
namespace {

using testing::HasSubstr;

class Heirs : public Resizing {
 protected:
  void begin(size_t nodes, const RunDefinition& definition, const NodeOptions& options = {}) {
    Resizing::begin(nodes, definition, options);
    cluster->world.on_send = [this](sim::Machine& from, const Address& to, Lane lane, ByteView message) {
      if (lane == Lane::halo) see_frame(from, to, peek_frame(message));
      if (lane == Lane::control) see_message(wire::open(message));
    };
  }

  /// Returns once it has had time to load the model.
  sim::Machine& add_spare() {
    cluster->options.is_spare = true;
    sim::Machine& spare = cluster->add_node();
    cluster->world.run_for(4s);
    cluster->options.is_spare = false;
    return spare;
  }

  void give_notice(sim::Machine& machine, Duration time) {
    machine.process().loop().after({}, [this, &machine, time] {
      cluster->node(machine).give_notice(time, [&machine] { machine.crash(); });
    });
  }

  /// The cuts then move only for nodes that join or leave.
  static RunDefinition unbalanced(uint64_t steps, const std::string& jump = "1") {
    RunDefinition definition = long_run(steps, jump);
    definition.set_balance_off(true);
    return definition;
  }

  void see_frame(sim::Machine& from, const Address& to, const FrameHeader& header) {
    moved_space |= header.round == Round::hand_over;
    digests += header.round == Round::digest ? 1 : 0;
    on_frame(from, to, header);
  }

  void see_message(const wire::Envelope& message) {
    snapshots.insert(message.plan().snapshots().begin(), message.plan().snapshots().end());
    on_message(message);
  }

  bool moved_space = false;
  size_t digests = 0;
  std::set<uint64_t> snapshots;
  std::function<void(sim::Machine&, const Address&, const FrameHeader&)> on_frame = [](auto&&...) {};
  std::function<void(const wire::Envelope&)> on_message = [](const auto&) {};
};

TEST_F(Heirs, ASpareWaitsIdleAndThenTakesARegionOverForOneSave) {
  begin(4, unbalanced(1500));
  sim::Machine& spare = add_spare();
  cluster->world.run_for(3s);
  EXPECT_EQ(agents_on(spare), 0);
  snapshots.clear();
  drain({cluster->followers()[0]});
  EXPECT_THAT(snapshots, SizeIs(1));
  await_agents(spare, 30);
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
  EXPECT_FALSE(moved_space);
}

/// The rows outgrow their memory within a step or two, so the heirs are storing them as they take over.
TEST_F(Heirs, KeepTheirRowsOnTheirOwnDisksAndCostNoRollback) {
  RunDefinition definition = unbalanced(500);
  definition.set_save_every(500);
  (*definition.mutable_settings())["side"] = "40";
  RecordOptions::Frames& frames = *definition.mutable_recording()->add_frames();
  frames.set_name("frames");
  frames.set_every(1);
  frames.set_sample(1);
  (*definition.mutable_settings())["agents"] = "3000";
  Resizing::begin(4, definition, {.save_memory_bytes = 4096});
  add_spare();
  add_spare();
  std::set<std::string> rows_of_others;
  const std::vector<sim::Machine*> leavers{cluster->followers()[0], cluster->followers()[1]};
  for (size_t node = 0; node < 4; ++node) {
    cluster->machine(node).faults.disk_fails = [&](const std::string& path) {
      if (final_path(path).find(fmt::format("{}", first_heir_id)) != std::string::npos)
        rows_of_others.insert(path);
      return false;
    };
  }
  drain(leavers);
  EXPECT_THAT(rows_of_others, IsEmpty());
  expect_undisturbed_ending();
}

TEST_F(Heirs, NoOtherNodeWaitsLongerThanItDoesAnyway) {
  RunDefinition definition = unbalanced(1500);
  definition.set_save_every(100);
  begin(4, definition);
  add_spare();
  std::map<Address, std::pair<uint64_t, Duration>> latest;  // the step of its frames, and since when
  Duration longest{};
  on_frame = [&](sim::Machine& from, const Address&, const FrameHeader& header) {
    auto& last = latest.try_emplace(from.address(), header.step, cluster->world.now()).first->second;
    if (header.step <= last.first) return;
    longest = std::max(longest, cluster->world.now() - last.second);
    last = {header.step, cluster->world.now()};
  };
  cluster->await([&] { return told->progress > 500; });
  const Duration calm = std::exchange(longest, {});
  drain({cluster->followers()[0]});
  EXPECT_EQ(digests, 1);
  EXPECT_LT(longest, 2 * calm);
  expect_undisturbed_ending();
}

TEST_F(Heirs, ANodeWithNoticeWaitsForAReplacementThatComesSoonAfter) {
  begin(4, unbalanced(1500, "0"));
  sim::Machine& leaver = *cluster->followers()[0];
  give_notice(leaver, 30s);
  cluster->world.run_for(3s);
  sim::Machine& replacement = cluster->add_node();
  ASSERT_TRUE(cluster->world.run_until([&] { return !leaver.running(); }, 26s));
  await_agents(replacement, 30);
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
  EXPECT_FALSE(moved_space);
}

TEST_F(Heirs, ANodeThatComesJustBeforeADrainIsItsHeir) {
  begin(4, unbalanced(1200));
  sim::Machine& leaver = *cluster->followers()[0];
  cluster->add_node();
  cluster->world.run_for(1s);
  drain({&leaver});
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
  EXPECT_FALSE(moved_space);
}

TEST_F(Heirs, NeighboursHandOverAtOverlappingTimesWhileCutsMoveAndSoDoTheirHeirs) {
  RunDefinition definition = long_run(2500, "5");
  definition.set_random_layout_every(7);
  definition.set_save_every(9);
  definition.mutable_recording()->mutable_lineage();
  begin(5, definition);
  for (int round = 0; round < 2; ++round) {
    std::vector<sim::Machine*> leavers = cluster->followers();
    leavers.erase(leavers.begin(), leavers.end() - 3);
    for (int spares = 0; spares < 3; ++spares) add_spare();
    for (sim::Machine* leaver : leavers) {
      start_draining({leaver});
      cluster->world.run_for(700ms);
    }
    cluster->await([&] { return draining == 0; });
    cluster->world.run_for(1s);
  }
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 6);
}

TEST_F(Heirs, TheNodeThatSavesTheGlobalValuesHandsOverInARunWithASolver) {
  RunDefinition definition = long_run(900);
  definition.set_model_name("foragers");
  *definition.mutable_settings() = {};
  definition.mutable_settings()->insert({{"length", "128"}, {"every", "3"}});
  definition.set_save_every(3);
  begin(4, definition);
  ASSERT_NE(&cluster->coordinator(), &cluster->machine(0)) << "the first node by name saves them";
  add_spare();
  drain({&cluster->machine(0)});
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
}

TEST_F(Heirs, AnInnerNodeOfTheTreeHandsOverThoughItsHeirHearsOfThatLast) {
  seconds_per_agent = 0.02;
  RunDefinition definition = long_run(300);
  (*definition.mutable_settings())["side"] = "36";
  begin(36, definition);
  sim::Machine& leaver = cluster->machine(0);
  ASSERT_NE(&cluster->coordinator(), &leaver);
  sim::Machine& heir = add_spare();
  on_message = [&](const wire::Envelope& message) {
    if (!message.plan().has_next_topology() || heir.process().paused()) return;
    heir.pause();
    cluster->world.after(700ms, [&] { heir.resume(); });
  };
  drain({&leaver});
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
}

TEST_F(Heirs, TwoNodesThatCannotDoWithoutOneHandItOver) {
  begin(2, unbalanced(1200));
  add_spare();
  drain({cluster->followers()[0]});
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
}

TEST_F(Heirs, TheNodeThatSavesTheGlobalValuesHandsOverBetweenSavesThatNeverPause) {
  RunDefinition definition = unbalanced(100'000);
  definition.set_save_every(1);
  definition.set_copies(4);
  begin(4, definition);
  ASSERT_NE(&cluster->coordinator(), &cluster->machine(0)) << "the first node by name saves them";
  add_spare();
  start_draining({&cluster->machine(0)});
  EXPECT_TRUE(cluster->world.run_until([&] { return draining == 0; }, 60s));
  EXPECT_EQ(digests, 1);
  EXPECT_EQ(epoch(), first_epoch);
}

TEST_F(Heirs, TheCoordinatorAndAnotherNodeAreDrainedTogetherWithNoRestore) {
  begin(4, unbalanced(2000));
  add_spare(), add_spare();
  size_t restores = 0;
  on_message = [&](const wire::Envelope& message) {
    const wire::Begin& begin = message.begin();
    restores += message.has_begin() && !begin.has_adoption() && !begin.has_inheritance() ? 1 : 0;
  };
  drain({cluster->followers()[0], &cluster->coordinator()});
  cluster->expect_right_ending(*told);
  EXPECT_EQ(restores, 0);
  EXPECT_EQ(digests, 2);
  EXPECT_THAT(told->rollbacks, IsEmpty());
}

TEST_F(Heirs, ASpareTakesTheRegionOfALostNodeAndNoMoreSparesThanThat) {
  for (const char* jump : jumps_of_both_recoveries) {
    SCOPED_TRACE(jump);
    begin(4, long_run(1200, jump));
    sim::Machine &first = add_spare(), &second = add_spare();
    cluster->followers()[0]->cut_power();
    await_agents(first, 30);
    cluster->world.run_for(10s);
    EXPECT_EQ(agents_on(second), 0);
    cluster->expect_right_ending(*told);
    EXPECT_THAT(told->rollbacks, SizeIs(1));
  }
}

TEST_F(Heirs, ASpareThatComesAfterALossOrADrainFillsThatPlaceAndNoMore) {
  for (const bool is_lost : {true, false}) {
    SCOPED_TRACE(is_lost);
    begin(4, long_run(100'000));
    is_lost ? cluster->followers()[0]->crash() : drain({cluster->followers()[0]});
    cluster->world.run_for(20s);
    sim::Machine &first = add_spare(), &second = add_spare();
    cluster->world.run_for(30s);
    EXPECT_GT(agents_on(first), 0);
    EXPECT_EQ(agents_on(second), 0);
  }
}

TEST_F(Heirs, ASpareThatIsTooWeakHidesNoOtherAndStaysASpare) {
  begin(4, unbalanced(1500), {.threads = 2});
  cluster->options.threads = 1;
  sim::Machine& weak = add_spare();
  cluster->options.threads = 2;
  sim::Machine& fit = add_spare();
  drain({cluster->followers()[0]});
  await_agents(fit, 30);
  cluster->world.run_for(10s);
  EXPECT_EQ(agents_on(weak), 0);
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
}

TEST_F(Heirs, ANewcomerThatIsTooWeakHidesNoSpare) {
  begin(4, unbalanced(1500), {.threads = 2});
  add_spare();
  cluster->options.threads = 1;
  sim::Machine& leaver = *cluster->followers()[0];
  cluster->add_node();
  cluster->world.run_for(1s);
  drain({&leaver});
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
}

TEST_F(Heirs, OneWhoseCheckpointIsDroppedJoinsAsOthersDo) {
  RunDefinition definition = unbalanced(2000);
  definition.set_save_every(2000);
  begin(4, definition);
  sim::Machine& spare = add_spare();
  for (size_t node = 0; node < 5; ++node) {
    cluster->machine(node).faults.disk_fails = [this](const std::string& path) {
      const std::optional<SaveId> save = id_in_name(final_path(path));
      return save && !snapshots.empty() && save->step == *snapshots.begin();
    };
  }
  drain({cluster->followers()[0]});
  await_agents(spare, 30);
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 0);
}

TEST_F(Heirs, OneThatCannotReachANeighbourDoesNotJoinBesideIt) {
  begin(4, unbalanced(2500));
  const std::vector<sim::Machine*> followers = cluster->followers();
  sim::Machine& spare = add_spare();
  cluster->world.cut(*followers[1], spare);
  cluster->world.cut(spare, *followers[1]);
  drain({followers[0]});
  cluster->world.run_for(20s);
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 0);
}

TEST_F(Heirs, OneThatIsPausedIsDismissedAndHoldsNobodyUp) {
  begin(4, unbalanced(1500));
  sim::Machine& spare = add_spare();
  on_message = [&](const wire::Envelope& message) {
    if (!message.begin().has_inheritance()) return;
    spare.pause();
    cluster->world.after(8s, [&] { spare.resume(); });
  };
  drain({cluster->followers()[0]});
  await_agents(spare, 30);
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 0);
}

TEST_F(Heirs, OneThatIsTooSlowToCatchUpTakesOverAllTheSame) {
  begin(4, unbalanced(1200));
  sim::Machine& spare = add_spare();
  spare.faults.compute_slowdown = 2;
  uint64_t heirs_step = 0, lag = 0;
  on_message = [&](const wire::Envelope& message) {
    heirs_step = std::max(heirs_step, message.report().catch_up().step());
    if (message.plan().has_reached_step() && digests == 0 && heirs_step != 0)
      lag =
          std::max(lag, message.plan().reached_step() - std::min(heirs_step, message.plan().reached_step()));
  };
  drain({cluster->followers()[0]});
  spare.faults.compute_slowdown = 1;
  expect_undisturbed_ending();
  EXPECT_EQ(digests, 1);
  EXPECT_GT(lag, 10);
}

TEST_F(Heirs, TheCoordinatorSavesOnceAndItsReplacementRestoresItsRegion) {
  begin(4, unbalanced(1500));
  sim::Machine& leaver = cluster->coordinator();
  give_notice(leaver, 30s);
  cluster->world.run_for(2s);
  sim::Machine& replacement = cluster->add_node();
  ASSERT_TRUE(cluster->world.run_until([&] { return !leaver.running(); }, 27s));
  await_agents(replacement, 30);
  EXPECT_EQ(epoch(), first_epoch + 1);
  cluster->expect_right_ending(*told);
  EXPECT_THAT(told->rollbacks, IsEmpty());
  EXPECT_FALSE(moved_space);
}

class DrainWithNoHeir : public Heirs, public testing::WithParamInterface<int> {};

/// From steps that are quick to some that leave no time for a glide.
TEST_P(DrainWithNoHeir, GlidesOrSavesButNotBoth) {
  begin(4, unbalanced(100'000));
  cluster->world.conditions().compute = {1ms * GetParam(), 2ms * GetParam()};
  const uint64_t slowed = told->progress;
  cluster->await([&] { return told->progress > slowed + 150; });
  sim::Machine& leaver = *cluster->followers()[0];
  give_notice(leaver, 30s);
  ASSERT_TRUE(cluster->world.run_until([&] { return !leaver.running(); }, 29s));
  cluster->world.run_for(5s);
  EXPECT_NE(moved_space, epoch() != first_epoch);
  EXPECT_THAT(told->rollbacks, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(MillisecondsOfABurst, DrainWithNoHeir,
                         testing::Values(2, 5, 10, 14, 18, 22, 26, 32, 40, 100));

enum class Victim : uint8_t { heir, leaver, peer, coordinator, link };
enum class Stage : uint8_t { listed, begun, listening, catching_up, named, digest, first_frame, lost_digest };

class FaultInAHandOver : public Heirs, public testing::WithParamInterface<std::tuple<Victim, Stage>> {};

/// `link` is a peer's to the heir, which is cut for longer than a connection bears.
TEST_P(FaultInAHandOver, CostsNothingIfOnlyAnHeirThatIsCatchingUpIsHitAndElseOneRollback) {
  const auto [who, when] = GetParam();
  RunDefinition definition = long_run(1100, "5");
  definition.set_save_every(40);
  begin(5, definition);
  const std::vector<sim::Machine*> followers = cluster->followers();
  sim::Machine &heir = add_spare(), &leaver = *followers[0], &peer = *followers[1];
  const std::array victims{&heir, &leaver, &peer, &cluster->coordinator()};
  bool has_struck = false, has_taken_over = false;
  const auto reach = [&, who = who, when = when](Stage stage) {
    if (stage != when || std::exchange(has_struck, true)) return;
    if (when == Stage::lost_digest) cluster->world.cut(leaver, heir);
    if (who != Victim::link)
      return cluster->world.after({}, [&, who] { victims[static_cast<size_t>(who)]->cut_power(); });
    cluster->world.cut(peer, heir);
    cluster->world.after(20s, [&] { cluster->world.heal(); });
  };
  on_message = [&](const wire::Envelope& message) {
    if (message.plan().has_next_topology()) reach(Stage::named);
    if (message.plan().heirs().all_size() != 0)
      reach(message.plan().heirs().all(0).is_listening() ? Stage::listening : Stage::listed);
    if (message.begin().has_inheritance()) reach(Stage::begun);
  };
  on_frame = [&](sim::Machine&, const Address&, const FrameHeader& header) {
    if (header.round == Round::digest) reach(Stage::digest), reach(Stage::lost_digest);
    has_taken_over |= header.from_stepper == first_heir_id;
    if (header.to_stepper == first_heir_id && header.part == 2) reach(Stage::catching_up);
    if (header.from_stepper == first_heir_id) reach(Stage::first_frame);
  };
  who == Victim::leaver ? cluster->client().drain(leaver.address(), [](const auto&) {})
                        : start_draining({&leaver});
  cluster->expect_right_ending(*told);
  EXPECT_TRUE(has_struck);
  const bool hits_only_heir = (who == Victim::heir || who == Victim::link) && when < Stage::named;
  // The leaver's work is done by then, and the epoch may do without it before its loss is noticed.
  const bool may_pass =
      who == Victim::leaver && (when == Stage::first_frame || (when == Stage::digest && has_taken_over));
  EXPECT_THAT(told->rollbacks.size(),
              testing::AnyOf(hits_only_heir ? 0 : 1, hits_only_heir || may_pass ? 0 : 1));
  cluster->await([&] { return draining == 0; });
}

INSTANTIATE_TEST_SUITE_P(Anywhere, FaultInAHandOver,
                         testing::Combine(testing::Values(Victim::heir, Victim::leaver, Victim::peer,
                                                          Victim::coordinator, Victim::link),
                                          testing::Values(Stage::listed, Stage::begun, Stage::listening,
                                                          Stage::catching_up, Stage::named, Stage::digest,
                                                          Stage::first_frame)));
INSTANTIATE_TEST_SUITE_P(WithItsDigest, FaultInAHandOver,
                         testing::Values(std::tuple(Victim::leaver, Stage::lost_digest)));

class HeirWithOtherBits : public Heirs {
 protected:
  /// Returns once it has been found out.
  void drain_one_of(size_t nodes) {
    begin(nodes, unbalanced(1800));
    const ModelLoader load = cluster->options.load_model;
    cluster->options.load_model = [load](ByteView plugin, Settings settings) {
      settings["crowded"] = "1";
      return load(plugin, settings);
    };
    heir = &add_spare();
    on_frame = [&](sim::Machine& from, const Address&, const FrameHeader&) { EXPECT_NE(&from, heir); };
    leaver = cluster->followers()[0];
    start_draining({leaver});
    cluster->await([&] { return digests != 0; });
    sound_loader = load;
  }

  sim::Machine *heir = nullptr, *leaver = nullptr;
  ModelLoader sound_loader;
};

TEST_F(HeirWithOtherBits, IsFoundOutAndNothingOfItIsUsed) {
  drain_one_of(4);
  cluster->expect_right_ending(*told);
  ASSERT_THAT(told->rollbacks, SizeIs(1));
  EXPECT_THAT(told->rollbacks[0].reason(), HasSubstr("an heir has digest"));
  EXPECT_THAT(cluster->status().runs(0).warning(),
              testing::AllOf(HasSubstr(heir->address()), HasSubstr(leaver->address())));
}

TEST_F(HeirWithOtherBits, GetsNoWorkFromACoordinatorThatComesJustThen) {
  drain_one_of(5);
  cluster->coordinator().crash();
  cluster->expect_right_ending(*told);
}

TEST_F(HeirWithOtherBits, GetsNoWorkAfterItAndTheCoordinatorHaveRestarted) {
  drain_one_of(4);
  cluster->await([&] { return !told->rollbacks.empty(); });
  sim::Machine& coordinator = cluster->coordinator();
  heir->restart();
  cluster->options.load_model = sound_loader;
  coordinator.restart();
  cluster->expect_right_ending(*told);
}

TEST_F(HeirWithOtherBits, GetsNoWorkInTheNextRunEither) {
  drain_one_of(4);
  cluster->await([&] { return !told->rollbacks.empty(); });
  cluster->ask<RunStatus>([](Client& client, auto done) { client.stop(0, done); });
  cluster->expect_right_ending(cluster->run_until_saved(gossips(100), 100));
}

TEST_F(Heirs, NoCheckpointIsRestoredInWhichALeaverWithOtherBitsHadAPart) {
  RunDefinition definition = unbalanced(1500);
  definition.set_save_every(1500);
  begin(4, definition);
  add_spare();
  cluster->options.load_model = [load = cluster->options.load_model](ByteView plugin, Settings settings) {
    settings["crowded"] = "1";
    return load(plugin, settings);
  };
  sim::Machine& faulty = cluster->add_node();
  await_agents(faulty, 30);
  drain({&faulty});
  ASSERT_EQ(digests, 1);
  cluster->expect_right_ending(*told);
}

TEST_F(HeirWithOtherBits, GetsNoWorkThoughTheRunMustThenWaitForAMachine) {
  drain_one_of(2);
  cluster->world.run_for(30s);
  EXPECT_THAT(cluster->status().runs(0).reason(), HasSubstr("may compute other bits"));
  cluster->options.load_model = sound_loader;
  cluster->add_node();
  cluster->expect_right_ending(*told);
}

}  // namespace
}  // namespace halo::resizing
