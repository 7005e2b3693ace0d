// Epochs that adopt the running steppers. All times are simulated.
#include "exchange/ghost_sender.hpp"
#include "resizing.hpp"

namespace halo::resizing {
namespace {

enum class Mishap : uint8_t { connections, frame, coordinator };

class Adoptions : public Resizing {
 protected:
  void begin(size_t nodes, const RunDefinition& definition, NodeOptions options = {}) {
    Resizing::begin(nodes, definition, std::move(options));
    first_coordinator = &cluster->coordinator();
    cluster->world.on_send = [this](sim::Machine& from, const Address&, Lane lane, ByteView message) {
      if (lane == Lane::halo) see_frame(from, message);
      if (lane == Lane::control) see_message(from, wire::open(message));
    };
  }

  /// With readings, a substance and a recording.
  static RunDefinition foragers(uint64_t steps, uint64_t save_every) {
    RunDefinition definition = gossips(steps);
    definition.set_model_name("foragers");
    *definition.mutable_settings() = {};
    definition.mutable_settings()->insert({{"length", "64"}, {"every", "8"}, {"lag", "6"}});
    definition.set_save_every(save_every);
    definition.mutable_recording()->mutable_lineage();
    return definition;
  }

  static RunDefinition moving(uint64_t steps, uint64_t save_every) {
    RunDefinition definition = long_run(steps, "5");
    definition.set_random_layout_every(7);
    definition.set_save_every(save_every);
    definition.mutable_recording()->mutable_lineage();
    return definition;
  }

  void cause(Mishap mishap, sim::Machine& victim) {
    if (mishap == Mishap::connections) victim.process().network().reset_connections_to_others(1);
    if (mishap == Mishap::frame) garbler = &victim;
    if (mishap != Mishap::coordinator) return;
    first_coordinator->faults.cut_from_store = true;
    cluster->world.after(12s, [this] { first_coordinator->faults.cut_from_store = false; });
  }

  void expect_no_repeated_step() {
    cluster->expect_right_ending(*told);
    EXPECT_THAT(told->rollbacks, IsEmpty());
    EXPECT_THAT(restoring_epochs, IsEmpty());
    EXPECT_THAT(adopting_epochs, testing::Not(IsEmpty()));
  }

  void see_frame(sim::Machine& from, ByteView frame) {
    if (&from == garbler) std::exchange(garbler, nullptr)->faults.messages_to_garble = 1;
    on_frame(from, frame);
  }

  void see_message(sim::Machine& from, const wire::Envelope& message) {
    const wire::Begin& begin = message.begin();
    if (message.has_begin() && !begin.has_inheritance() && !begin.plan().has_next_topology())
      (begin.has_adoption() ? adopting_epochs : restoring_epochs).insert(begin.epoch());
    on_message(from, message);
  }

  sim::Machine* first_coordinator = nullptr;
  sim::Machine* garbler = nullptr;  ///< of its next frame
  std::set<uint64_t> adopting_epochs, restoring_epochs;
  std::function<void(sim::Machine&, ByteView)> on_frame = [](auto&&...) {};
  std::function<void(sim::Machine&, const wire::Envelope&)> on_message = [](auto&&...) {};
};

const auto mishaps = testing::Values(Mishap::connections, Mishap::frame, Mishap::coordinator);

/// The number is a delay that moves the mishap through the stages of a save.
class OneMishap : public Adoptions, public testing::WithParamInterface<std::tuple<Mishap, int>> {
 protected:
  void play(size_t nodes, const RunDefinition& definition) {
    begin(nodes, definition);
    cluster->await([&] { return !told->saved.empty(); });
    cluster->world.run_for(130ms * std::get<int>(GetParam()));
    cause(std::get<Mishap>(GetParam()), *cluster->followers()[1]);
    expect_no_repeated_step();
    EXPECT_EQ(told->saved.size(), definition.steps() / definition.save_every());
  }
};

TEST_P(OneMishap, RepeatsNoStepWhileCutsMove) { play(4, moving(200, 20)); }
TEST_P(OneMishap, RepeatsNoStepOfAModelWithReadingsAndASubstance) { play(3, foragers(120, 12)); }

INSTANTIATE_TEST_SUITE_P(AnyTime, OneMishap, testing::Combine(mishaps, testing::Range(0, 6)));

class AnyMishap : public Adoptions, public testing::WithParamInterface<Mishap> {};
INSTANTIATE_TEST_SUITE_P(Adoptions, AnyMishap, mishaps);

TEST_P(AnyMishap, RepeatsNoStepBeforeTheFirstSave) {
  begin(3, moving(200, 0));
  cause(GetParam(), *cluster->followers()[0]);
  expect_no_repeated_step();
}

TEST_P(AnyMishap, RepeatsNoStepInATreeWithInnerNodes) {
  RunDefinition definition = long_run(150);
  definition.set_save_every(50);
  begin(36, definition);
  cause(GetParam(), cluster->machine(cluster->node(cluster->machine(0)).is_coordinator() ? 1 : 0));
  expect_no_repeated_step();
}

TEST_P(AnyMishap, RepeatsNoStepOnceAnHeirHasTakenOverAndSaved) {
  begin(4, moving(1200, 50));
  cluster->add_node();
  cluster->world.run_for(1s);
  drain({cluster->followers()[0]});
  const size_t saves = told->saved.size();
  cluster->await([&] { return told->saved.size() > saves + 1; });
  cause(GetParam(), *cluster->followers().back());
  expect_no_repeated_step();
}

/// The one that has left has taken its reports away.
TEST_F(Adoptions, GiveWayToARollbackIfANodeHasLeftSinceTheLastSave) {
  begin(4, moving(700, 0));
  drain({cluster->followers()[0]});
  cause(Mishap::coordinator, cluster->coordinator());
  cluster->expect_right_ending(*told);
  EXPECT_THAT(told->rollbacks, SizeIs(1));
  EXPECT_THAT(adopting_epochs, IsEmpty());
}

TEST_F(Adoptions, GiveWayToARollbackIfAFaultOutlastsThem) {
  begin(2, moving(200, 0));
  sim::Machine& victim = *cluster->followers()[0];
  on_frame = [&](sim::Machine& from, ByteView) {
    if (&from == &victim && restoring_epochs.empty()) victim.faults.messages_to_garble = 1;
  };
  cluster->expect_right_ending(*told);
  EXPECT_THAT(told->rollbacks, SizeIs(1));
  EXPECT_THAT(adopting_epochs.size(), testing::AllOf(testing::Ge(1), testing::Le(4)));
}

/// This run saves every 10 s.
TEST_F(Adoptions, DoNotPutTheNextSaveOff) {
  begin(3, long_run(100'000));
  cluster->await([&] { return !told->saved.empty(); });
  cluster->world.run_for(7s);
  cause(Mishap::frame, *cluster->followers()[0]);
  EXPECT_TRUE(cluster->world.run_until([&] { return told->saved.size() == 2; }, 6s));
  EXPECT_THAT(adopting_epochs, SizeIs(1));
}

TEST_F(Adoptions, FindAKeyFrameOnEveryLinkAfterEachSaveAndAtNoOtherStep) {
  RunDefinition definition = long_run(100);
  definition.set_save_every(25);
  definition.set_balance_off(true);
  begin(4, definition);
  std::set<uint64_t> with_deltas;
  on_frame = [&](sim::Machine&, ByteView frame) {
    if (peek_frame(frame).round != Round::step) return;
    for (const Section& section : sections_of(frame, UINT16_MAX)) {
      if (section.type == SectionType::ghosts && load<GhostSection>(section.bytes.data()).rows_before != 0)
        with_deltas.insert(peek_frame(frame).step);
    }
  };
  cluster->expect_right_ending(*told);
  for (uint64_t step = 50; step <= 100; ++step) EXPECT_EQ(with_deltas.contains(step), step % 25 != 1) << step;
}

class CoordinatorWithNotice : public Adoptions, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(AfterAJoinOrNot, CoordinatorWithNotice, testing::Bool());

TEST_P(CoordinatorWithNotice, PassesItsRoleOnAndGetsAnHeir) {
  RunDefinition definition = long_run(2000);
  definition.set_balance_off(true);
  begin(4, definition);
  if (GetParam()) await_agents(cluster->add_node(), 20);
  cluster->options.is_spare = true;
  sim::Machine &spare = cluster->add_node(), &leaver = cluster->coordinator();
  cluster->world.run_for(2s);
  size_t digests = 0;
  on_frame = [&](sim::Machine&, ByteView frame) {
    digests += peek_frame(frame).round == Round::digest ? 1 : 0;
  };
  leaver.process().loop().after({}, [&] { cluster->node(leaver).give_notice(30s, [&] { leaver.crash(); }); });
  ASSERT_TRUE(cluster->world.run_until([&] { return !leaver.running(); }, 25s));
  await_agents(spare, 20);
  expect_no_repeated_step();
  EXPECT_EQ(digests, 1);
}

/// The spares make up the number of nodes before the last of those is heard.
TEST_F(Adoptions, AwaitALateNodeThoughASpareHasBecomeTheCoordinator) {
  begin(4, long_run(1500));
  const std::vector<sim::Machine*> followers = cluster->followers();
  sim::Machine &leaver = cluster->coordinator(), &late = *followers[0];
  cluster->options.is_spare = true;
  const std::array spares{&cluster->add_node(), &cluster->add_node()};
  cluster->world.run_for(4s);
  for (sim::Machine* follower : followers) follower->faults.cut_from_store = true;
  start_draining({&leaver});
  cluster->await([&] {
    return cluster->node(*spares[0]).is_coordinator() || cluster->node(*spares[1]).is_coordinator();
  });
  for (sim::Machine* follower : followers) follower->faults.cut_from_store = false;
  late.pause();
  cluster->world.after(3500ms, [&] { late.resume(); });
  expect_no_repeated_step();
}

enum class Blow : uint8_t { connections, frame, coordinator, power_of_node, power_of_coordinator };
enum class Phase : uint8_t { fault_told, held, begun, asked, answered, sent_again, reported };

class SecondFault : public Adoptions, public testing::WithParamInterface<std::tuple<Blow, Phase>> {};

TEST_P(SecondFault, InAnAdoptionCostsOneRollbackAtMost) {
  const auto [blow, when] = GetParam();
  begin(4, static_cast<int>(when) % 2 == 0 ? moving(200, 20) : foragers(120, 12));
  const std::vector<sim::Machine*> followers = cluster->followers();
  sim::Machine& coordinator = cluster->coordinator();
  bool has_struck = false;
  const auto reach = [&, blow = blow, when = when](Phase phase) {
    if (phase != when || std::exchange(has_struck, true)) return;
    cluster->world.after({}, [&, blow] {
      if (blow < Blow::power_of_node) return cause(static_cast<Mishap>(blow), *followers[2]);
      (blow == Blow::power_of_node ? *followers[2] : coordinator).cut_power();
    });
  };
  on_message = [&](sim::Machine&, const wire::Envelope& message) {
    if (message.heartbeat().has_fault()) reach(Phase::fault_told);
    if (message.heartbeat().has_held()) reach(Phase::held);
    if (message.begin().has_adoption()) reach(Phase::begun);
    if (adopting_epochs.contains(message.report().epoch())) reach(Phase::reported);
  };
  on_frame = [&](sim::Machine&, ByteView frame) {
    const FrameHeader header = peek_frame(frame);
    if (!adopting_epochs.contains(header.epoch)) return;
    reach(header.round == Round::ask      ? Phase::asked
          : header.round == Round::answer ? Phase::answered
                                          : Phase::sent_again);
  };
  cause(Mishap::frame, *followers[0]);
  cluster->expect_right_ending(*told);
  EXPECT_TRUE(has_struck);
  EXPECT_LE(told->rollbacks.size(), 1);
  if (blow >= Blow::power_of_node) {
    EXPECT_THAT(told->rollbacks, SizeIs(1));
  }
  EXPECT_EQ(told->saved.size(), 10);
}

INSTANTIATE_TEST_SUITE_P(Anywhere, SecondFault,
                         testing::Combine(testing::Values(Blow::connections, Blow::frame, Blow::coordinator,
                                                          Blow::power_of_node, Blow::power_of_coordinator),
                                          testing::Values(Phase::fault_told, Phase::held, Phase::begun,
                                                          Phase::asked, Phase::answered, Phase::sent_again,
                                                          Phase::reported)));

}  // namespace
}  // namespace halo::resizing
