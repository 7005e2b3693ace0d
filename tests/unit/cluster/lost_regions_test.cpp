// Nodes that are lost without notice, and whose regions stand-ins replay. All times are simulated.
#include "cluster/topology.hpp"
#include "resizing.hpp"

namespace halo::resizing {
namespace {

enum class Loss : uint8_t { killed, silent, restarted, wiped, coordinator };

class LostRegions : public Resizing {
 protected:
  void begin(size_t nodes, RunDefinition definition, size_t spares = 1) {
    definition.set_block_agents(8);
    Resizing::begin(nodes, definition);
    cluster->options.is_spare = true;
    for (; spares > 0; --spares) spare = &cluster->add_node();
    cluster->options.is_spare = false;
    cluster->world.run_for(2s);
    cluster->world.on_send = [this](sim::Machine& from, const Address&, Lane lane, ByteView message) {
      if (lane == Lane::halo) on_frame(from, message);
      if (lane == Lane::control) see_message(wire::open(message));
    };
  }

  static RunDefinition moving(uint64_t steps, uint64_t save_every) {
    RunDefinition definition = long_run(steps, "5");
    definition.set_random_layout_every(7);
    definition.set_save_every(save_every);
    definition.mutable_recording()->mutable_lineage();
    return definition;
  }

  /// With readings, and no substance.
  static RunDefinition vines(uint64_t steps, uint64_t save_every) {
    RunDefinition definition = gossips(steps);
    definition.set_model_name("vines");
    *definition.mutable_settings() = {};
    definition.set_save_every(save_every);
    return definition;
  }

  void cause(Loss loss, size_t follower = 1) {
    sim::Machine& victim =
        loss == Loss::coordinator ? cluster->coordinator() : *cluster->followers()[follower];
    loss == Loss::silent ? victim.cut_power() : victim.crash();
    if (loss == Loss::wiped) victim.drive().restore({});
    if (loss == Loss::restarted || loss == Loss::wiped) victim.start();
  }

  void see_message(const wire::Envelope& message) {
    const wire::Begin& begin = message.begin();
    if (begin.adoption().has_replay()) replays[begin.epoch()] = begin;
    if (message.has_begin() && !begin.has_adoption() && !begin.has_inheritance() &&
        !begin.plan().has_next_topology())
      restoring_epochs.insert(begin.epoch());
    for (const wire::Report::SavePart& part : message.report().parts()) {
      if (message.report().epoch() == first_epoch)
        parts[Manifest::parse(view_of(part.manifest())).id.step].insert(part.node());
    }
  }

  void expect_only_replays(size_t count) {
    cluster->expect_right_ending(*told);
    EXPECT_THAT(restoring_epochs, IsEmpty());
    EXPECT_EQ(replays.size(), count);
    EXPECT_THAT(told->rollbacks, SizeIs(count));
    for (const SavedStep& saved : told->saved) EXPECT_EQ(saved.copies(), 2) << "step " << saved.step();
  }

  void await_save() {
    cluster->await([&, before = told->saved.size()] { return told->saved.size() > before; });
  }

  sim::Machine* spare = nullptr;
  std::map<uint64_t, wire::Begin> replays;  ///< by epoch
  std::set<uint64_t> restoring_epochs;
  std::function<void(sim::Machine&, ByteView)> on_frame = [](auto&&...) {};
  std::map<uint64_t, std::set<NodeIndex>> parts;  ///< that the first epoch's nodes have reported, by step
};

const auto losses =
    testing::Values(Loss::killed, Loss::silent, Loss::restarted, Loss::wiped, Loss::coordinator);

/// The number is a delay that moves the loss through the stages of a save.
class OneLostNode : public LostRegions, public testing::WithParamInterface<std::tuple<Loss, int>> {
 protected:
  void play(const RunDefinition& definition) {
    const auto [loss, delay] = GetParam();
    begin(5, definition, loss == Loss::restarted || loss == Loss::wiped ? 0 : 1);
    await_save();
    cluster->await([&] { return told->progress > told->saved.back().step() + 2; });
    cluster->world.run_for(170ms * delay);
    cause(loss);
    cluster->await([&] { return !told->rollbacks.empty(); });
    // A save that every survivor has completed may have a manifest with the lost node's shards.
    const auto& [step, reporters] = *parts.rbegin();
    if (delay > 0 && replays.empty() && reporters.size() >= 4 && step > told->rollbacks[0].from_step()) {
      cluster->expect_right_ending(*told);
      EXPECT_THAT(told->rollbacks, SizeIs(1));
      EXPECT_THAT(restoring_epochs, SizeIs(1));
    } else {
      expect_only_replays(1);
    }
    EXPECT_EQ(told->saved.size(), definition.steps() / definition.save_every());
  }
};

TEST_P(OneLostNode, CostsOnlyItsOwnRegionWhileCutsMove) { play(moving(240, 20)); }

INSTANTIATE_TEST_SUITE_P(AnyTime, OneLostNode, testing::Combine(losses, testing::Range(0, 6)));

class AnyLoss : public LostRegions, public testing::WithParamInterface<Loss> {};
INSTANTIATE_TEST_SUITE_P(LostRegions, AnyLoss, losses);

TEST_P(AnyLoss, IsReplayedFromTheFirstStateBeforeAnySave) {
  begin(4, moving(200, 0));
  cause(GetParam());
  expect_only_replays(1);
  ASSERT_FALSE(replays.empty());
  EXPECT_TRUE(replays.begin()->second.adoption().replay().has_introductions());
}

TEST_P(AnyLoss, IsReplayedInAModelWithReadings) {
  begin(4, vines(200, 40));
  await_save();
  cluster->await([&] { return told->progress > told->saved.back().step() + 10; });
  cause(GetParam());
  expect_only_replays(1);
}

TEST_F(LostRegions, OfAnInnerNodeOfTheTreeIsReplayed) {
  RunDefinition definition = long_run(150);
  definition.set_save_every(50);
  begin(36, definition);
  cluster->machine(cluster->node(cluster->machine(0)).is_coordinator() ? 1 : 0).crash();
  expect_only_replays(1);
}

TEST_F(LostRegions, OfTwoNodesAtOnceAreReplayedTogether) {
  RunDefinition definition = moving(200, 0);
  begin(7, definition, 2);
  cause(Loss::killed, 2);
  cause(Loss::killed, 1);
  expect_only_replays(1);
  ASSERT_FALSE(replays.empty());
  EXPECT_EQ(replays.begin()->second.adoption().replay().lost_size(), 2);
}

TEST_F(LostRegions, AreReplayedOneAfterAnotherIfAStepIsSavedBetween) {
  begin(5, moving(700, 30), 0);
  for (size_t losses_so_far = 0; losses_so_far < 4; ++losses_so_far) {
    cause(Loss::killed, 0);
    cluster->add_node();
    await_save(), await_save(), await_save();
    cluster->await([&] { return told->progress > told->saved.back().step() + 5; });
  }
  expect_only_replays(4);
}

TEST_F(LostRegions, OfYoungReplacementsAreReplayedToo) {
  begin(5, moving(700, 30), 0);
  sim::Machine* victim = cluster->followers()[0];
  for (size_t losses_so_far = 0; losses_so_far < 4; ++losses_so_far) {
    await_save(), await_save(), await_save();
    cluster->await([&] { return told->progress > told->saved.back().step() + 5; });
    victim->crash();
    victim = &cluster->add_node();
    cluster->await([&] { return told->rollbacks.size() > losses_so_far; });
  }
  expect_only_replays(4);
}

TEST_F(LostRegions, AreNotRestoredAgainForANodeThatComesWhenASpareHasThePlace) {
  RunDefinition definition = long_run(200, "0");
  definition.set_save_every(20);
  begin(4, definition);
  await_save();
  cause(Loss::killed);
  cluster->await([&] { return !restoring_epochs.empty(); });
  spare->faults.compute_slowdown = 1000;
  cluster->add_node();
  cluster->world.run_for(3s);
  spare->faults.compute_slowdown = 1;
  cluster->expect_right_ending(*told);
  EXPECT_THAT(restoring_epochs, SizeIs(1));
}

TEST_F(LostRegions, AreReplayedUnlessANodeHasDiedInAStepThatIsNotStoredYet) {
  for (const uint64_t deaths_step : {10, 25}) {
    replays.clear();
    RunDefinition definition = long_run(200);
    definition.set_save_every(200);
    definition.add_keep_steps(20);
    begin(4, definition, 0);
    cluster->await([&] { return !told->saved.empty(); });
    Death& death = cluster->options.last_death.emplace();
    death.set_run(cluster->status().runs(0).run());
    death.set_epoch(first_epoch);
    death.set_step(deaths_step);
    death.set_cause(Death::KILLED);
    cluster->options.is_spare = true;
    cluster->add_node();
    cluster->world.run_for(2s);
    cause(Loss::killed);
    cluster->expect_right_ending(*told);
    EXPECT_EQ(replays.size(), deaths_step <= 20 ? 1 : 0) << deaths_step;
  }
}

TEST_F(LostRegions, OfAnHeirAreReplayedByNodesThatAllCameAfterIt) {
  RunDefinition definition = long_run(100'000);
  definition.set_save_every(50);
  begin(3, definition);
  const std::vector<sim::Machine*> first{cluster->followers()[0], cluster->followers()[1],
                                         &cluster->coordinator()};
  drain({first[0]});
  const std::vector<sim::Machine*> later{&cluster->add_node(), &cluster->add_node(), &cluster->add_node()};
  for (sim::Machine* machine : later) await_agents(*machine, 10);
  drain({first[1]});
  drain({first[2]});
  await_save(), await_save();
  cluster->await([&] { return told->progress > told->saved.back().step() + 5; });
  restoring_epochs.clear();
  spare->restart();
  cluster->await([&] { return !replays.empty(); });
  EXPECT_GT(replays.begin()->second.adoption().replay().lost(0).heir(), first_heir_id);
  await_save();
  EXPECT_THAT(restoring_epochs, IsEmpty());
}

TEST_F(LostRegions, WithNoReplacementRollAllBack) {
  begin(4, moving(200, 20), 0);
  cause(Loss::killed);
  cluster->expect_right_ending(*told);
  EXPECT_TRUE(replays.empty());
  EXPECT_THAT(told->rollbacks, SizeIs(1));
}

TEST_F(LostRegions, OfAModelWithMovesOfAnyLengthRollAllBack) {
  begin(4, long_run(200, "0"));
  cause(Loss::killed);
  cluster->expect_right_ending(*told);
  EXPECT_TRUE(replays.empty());
}

TEST_F(LostRegions, DoNotGoBackToANodeWhoseBitsTheReplayHasRefuted) {
  cluster.emplace(3);
  cluster->options.load_model = [load = cluster->options.load_model](ByteView plugin, Settings settings) {
    settings["crowded"] = "1";
    return load(plugin, settings);
  };
  sim::Machine& faulty = cluster->add_node();
  cluster->world.run_for(5s);
  cluster->submit(long_run(300, "5"));
  told = &cluster->watch();
  cluster->await([&] { return told->progress > 20; });
  ASSERT_THAT(told->saved, IsEmpty());
  faulty.crash();
  faulty.start();
  cluster->expect_right_ending(*told);
  EXPECT_THAT(cluster->status().runs(0).warning(), testing::HasSubstr(faulty.address()));
}

/// The stand-ins have many steps to make, and are slowed down.
class LongReplay : public LostRegions {
 protected:
  void begin_it() {
    RunDefinition definition = long_run(100'000);
    definition.set_save_every(100'000);
    definition.add_keep_steps(20);
    begin(6, definition);
    cluster->await([&] { return told->progress > 400; });
    lost = cluster->followers()[1];
    cluster->world.conditions().compute = {40ms, 50ms};
    lost->crash();
    cluster->await([&] { return !replays.empty(); });
    cluster->world.run_for(15s);
    ASSERT_THAT(restoring_epochs, IsEmpty());
    ASSERT_EQ(cluster->status().runs(0).step(), 20) << "the replay was too short to show anything";
  }

  sim::Machine* lost = nullptr;
};

TEST_F(LongReplay, DoesNotPutOffTheCopiesThatWereLostWithTheNode) {
  begin_it();
  EXPECT_EQ(cluster->status().runs(0).copies(), 2);
}

TEST_F(LongReplay, IsGivenAsTheReasonWhyTheRunStandsStill) {
  begin_it();
  const auto tells_of_it = testing::HasSubstr("replaying the region of node " + lost->address());
  EXPECT_THAT(cluster->status().runs(0).reason(), tells_of_it);
  EXPECT_THAT(cluster->reasons_to_wait, testing::Contains(tells_of_it));
}

TEST_F(LostRegions, WhoseRestoreIsLongHaveThatGivenAsTheReason) {
  begin(4, moving(100'000, 20), 0);
  await_save();
  cause(Loss::killed);
  cluster->await([&] { return !restoring_epochs.empty(); });
  cluster->world.conditions().compute = {10s, 11s};
  cluster->world.run_for(20s);
  EXPECT_THAT(cluster->status().runs(0).reason(), testing::HasSubstr("restoring step"));
}

enum class Victim : uint8_t { heir, host, other_survivor, coordinator, link };

/// The number is how many frames the heir and its stand-ins have sent by then.
class FaultInAReplay : public LostRegions, public testing::WithParamInterface<std::tuple<Victim, int>> {};

TEST_P(FaultInAReplay, CostsOneRollback) {
  const auto [victim, frames] = GetParam();
  begin(6, moving(260, 80));
  cluster->await([&] { return told->progress > 110; });
  int seen = 0;
  on_frame = [&, victim = victim, frames = frames](sim::Machine&, ByteView frame) {
    const FrameHeader header = peek_frame(frame);
    if (std::max(header.from_stepper, header.to_stepper) < first_heir_id || seen++ != frames) return;
    const wire::Adoption& adoption = replays.begin()->second.adoption();
    const wire::Replay::Lost& lost = adoption.replay().lost(0);
    const Topology topology(adoption.agenda().topology());
    NodeIndex node = victim == Victim::heir ? lost.node() : lost.hosts(1);
    for (const NodeIndex other : topology.nodes()) {
      if (victim == Victim::other_survivor && other != lost.node() && other != lost.hosts(1)) node = other;
    }
    sim::Machine* machine = cluster->world.find(topology.replica_of(node).address);
    cluster->world.after({}, [this, victim, machine] {
      if (victim == Victim::link) return machine->process().network().reset_connections(1);
      (victim == Victim::coordinator ? cluster->coordinator() : *machine).crash();
    });
  };
  cause(Loss::killed);
  cluster->expect_right_ending(*told);
  EXPECT_GT(seen, frames);
  EXPECT_EQ(replays.size(), 1);
  EXPECT_THAT(restoring_epochs, SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(Anywhere, FaultInAReplay,
                         testing::Combine(testing::Values(Victim::heir, Victim::host, Victim::other_survivor,
                                                          Victim::coordinator, Victim::link),
                                          testing::Values(0, 100, 400, 900)));

}  // namespace
}  // namespace halo::resizing
