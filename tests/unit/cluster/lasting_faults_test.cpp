// Faults that do not pass. The sound machines do the run, or it waits and says why. All times are simulated.
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;

/// Begins a run whose saves are 40 steps and about 15 s apart, and waits for the first.
Transcript& begin_slow_run(SmallCluster& cluster, uint64_t steps) {
  cluster.world.conditions().compute = {50ms, 150ms};
  RunDefinition definition = gossips(steps);
  definition.set_save_every(40);
  return cluster.run_until_saved(definition, 40);
}

Ticker every(SmallCluster& cluster, Duration period, Loop::Task task) {
  return {cluster.world.add_client("timer").process().loop(), period, std::move(task)};
}

bool waits_for_mending(SmallCluster& cluster, const char* cause = "checksum is wrong") {
  return std::ranges::any_of(cluster.reasons_to_wait, [&](const std::string& reason) {
    return reason.find("has come back") != reason.npos && reason.find(cause) != reason.npos;
  });
}

bool is_shard(const std::string& path) { return path.find(".piece") != std::string::npos; }

TEST(LastingFaults, DisksThatFillAreNotChosenAgain) {
  SmallCluster cluster(6);
  const Transcript& told = cluster.run_until_saved(gossips(200), 20);
  for (const size_t node : {3, 4}) {
    sim::Drive& drive = cluster.machine(node).drive();
    drive.capacity_bytes = CheckpointSettings().reserve_bytes + 1000;
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, SizeIs(Le(1)));
}

TEST(LastingFaults, NorAreDisksThatSpoilOnlyShards) {
  SmallCluster cluster(6);
  const Transcript& told = cluster.run_until_saved(gossips(200), 20);
  for (const size_t node : {2, 3, 4}) cluster.machine(node).faults.disk_fails = is_shard;
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, SizeIs(Le(2)));
}

TEST(LastingFaults, IfNoDiskTakesShardsTheRunWaitsAndSaysWhy) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(200), 20);
  for (const size_t node : {0, 1, 2}) cluster.machine(node).faults.disk_fails = is_shard;
  cluster.world.run_for(10min);
  EXPECT_THAT(told.rollbacks, SizeIs(Le(10)));
  EXPECT_THAT(cluster.reasons_to_wait, Contains(HasSubstr("cannot write to its disk")));
  for (const size_t node : {0, 1, 2}) cluster.machine(node).faults = {};
  cluster.expect_right_ending(told);
}

TEST(LastingFaults, OnDisksThatAreAllSlowTheSaveIsOnlyLate) {
  SmallCluster cluster(2);
  const Transcript& told = cluster.run_until_saved(gossips(40), 20);
  for (const size_t node : {0, 1}) {
    sim::Machine::Faults& faults = cluster.machine(node).faults;
    faults.disk_fails = [&cluster, &faults](const std::string& path) {
      if (!is_shard(path) || std::exchange(faults.disk_hangs, true)) return false;
      cluster.world.after(12s, [&faults] { faults.disk_hangs = false; });
      return false;
    };
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(LastingFaults, ACoordinatorWhoseConnectionsKeepBeingResetPassesItsRoleOn) {
  SmallCluster cluster(5);
  const Transcript& told = begin_slow_run(cluster, 160);
  sim::Machine& victim = cluster.coordinator();
  const Ticker resets = every(cluster, 4s, [&] { victim.process().network().reset_connections(); });
  cluster.expect_right_ending(told);
  EXPECT_FALSE(cluster.node(victim).is_coordinator());
}

TEST(LastingFaults, ANodeThatKeepsDamagingWhatItSendsIsLeftOut) {
  for (size_t node = 0; node < 4; ++node) {
    SmallCluster cluster(4);
    const Transcript& told = begin_slow_run(cluster, 160);
    const Ticker damage = every(cluster, 2s, [&] { cluster.machine(node).faults.messages_to_garble = 1; });
    cluster.expect_right_ending(told);
    EXPECT_THAT(told.rollbacks, Contains(testing::Property(
                                    &Rollback::reason, HasSubstr(fmt::format("m{}:1 is set aside", node)))));
    EXPECT_THAT(told.rollbacks, SizeIs(Le(6)));
  }
}

/// It can neither restore nor, if it coordinates, fetch the model.
TEST(LastingFaults, SoIsOneThatDamagesAllItsRequestsForShards) {
  for (const bool has_model : {true, false}) {
    for (size_t node = 0; node < 4; ++node) {
      SmallCluster cluster(4);
      const Transcript& told = cluster.run_until_saved(gossips(60), 20);
      for (size_t other = 0; other < 4 && !has_model; ++other) cluster.machine(other).restart();
      cluster.machine(node).faults.messages_to_garble = SIZE_MAX;
      cluster.expect_right_ending(told);
    }
  }
}

/// Some pairs have both copies of a shard, and one is where the role of coordinator goes to and fro.
TEST(LastingFaults, SoAreAnyTwoThatDamageWhatTheySend) {
  for (const size_t garbled : {size_t{1}, SIZE_MAX}) {
    for (size_t one = 0; one < 4; ++one) {
      for (size_t other = 0; other < one; ++other) {
        SCOPED_TRACE(fmt::format("nodes {} and {} damage {} at a time", one, other, garbled));
        SmallCluster cluster(4);
        const Transcript& told = begin_slow_run(cluster, 160);
        const Ticker damage = every(cluster, 2s, [&] {
          for (const size_t node : {one, other}) cluster.machine(node).faults.messages_to_garble = garbled;
        });
        cluster.expect_right_ending(told);
      }
    }
  }
}

TEST(LastingFaults, ARunThatNeedsSuchNodesForItsCopiesWaitsUntilTheyAreMended) {
  SmallCluster cluster(4);
  cluster.world.conditions().compute = {50ms, 150ms};
  RunDefinition definition = gossips(160);
  definition.set_save_every(40);
  definition.set_copies(3);
  const Transcript& told = cluster.run_until_saved(definition, 40);
  size_t garbled = SIZE_MAX;
  const Ticker damage = every(cluster, 2s, [&] {
    for (const size_t node : {2, 3}) cluster.machine(node).faults.messages_to_garble = garbled;
  });
  cluster.world.run_for(30min);
  ASSERT_TRUE(waits_for_mending(cluster))
      << "it is still trying, after " << told.rollbacks.size() << " rollbacks";
  const size_t rollbacks = told.rollbacks.size();
  cluster.world.run_for(30min);
  EXPECT_THAT(told.rollbacks, SizeIs(Le(rollbacks + 8)));

  garbled = 0;
  cluster.world.run_for(2s);
  cluster.expect_right_ending(told);
}

bool another_coordinates(SmallCluster& cluster, const sim::Machine& first) {
  for (size_t node = 0; node < 4; ++node) {
    sim::Machine& machine = cluster.machine(node);
    if (&machine != &first && cluster.node(machine).is_coordinator()) return true;
  }
  return false;
}

TEST(LastingFaults, OneThatComesBackOnAllNodesMakesTheRunWaitAndSayWhy) {
  SmallCluster cluster(4);
  Transcript& told = begin_slow_run(cluster, 80);
  const sim::Machine& first_coordinator = cluster.coordinator();
  bool was_handed_on = false;  // It may come back.
  const auto is_waiting = [&] {
    was_handed_on |= another_coordinates(cluster, first_coordinator);
    return waits_for_mending(cluster);
  };
  size_t damaged_epochs = 0;
  while (!is_waiting()) {
    cluster.await([&] { return is_waiting() || told.progress > 45; });
    for (size_t node = 0; node < 4; ++node) cluster.machine(node).faults.messages_to_garble = 1;
    ASSERT_LT(++damaged_epochs, 20);
    cluster.world.run_for(1s);
    for (size_t node = 0; node < 4; ++node) cluster.machine(node).faults = {};
    // The next damage waits for fresh news of a step. No step up to 45 need be told: the damage may have hit
    // an answer to the client, which then hears nothing for seconds, or only a checkpoint, which is dropped.
    told.progress = 0;
  }
  EXPECT_TRUE(was_handed_on);

  cluster.expect_right_ending(told);
}

TEST(LastingFaults, SoDoesOneThatAlsoSpoilsTheRestores) {
  SmallCluster cluster(4);
  RunDefinition definition = gossips(800);
  definition.set_save_every(400);
  const Transcript& told = cluster.run_until_saved(definition, 400);
  const sim::Machine& first_coordinator = cluster.coordinator();
  size_t garbled = 1;
  const Ticker damage = every(cluster, 2s, [&] {
    for (size_t node = 0; node < 4; ++node) cluster.machine(node).faults.messages_to_garble = garbled;
  });
  bool was_handed_on = false;  // It may come back.
  cluster.await([&] {
    was_handed_on |= another_coordinates(cluster, first_coordinator);
    return waits_for_mending(cluster);
  });
  EXPECT_TRUE(was_handed_on);

  garbled = 0;
  cluster.world.run_for(2s);
  cluster.expect_right_ending(told);
}

TEST(LastingFaults, AndOneThatSpoilsEveryMessageAboutShards) {
  SmallCluster cluster(4);
  const Transcript& told = begin_slow_run(cluster, 80);
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).faults.messages_to_garble = SIZE_MAX;
  cluster.await([&] { return waits_for_mending(cluster, ""); });
  EXPECT_THAT(told.rollbacks, SizeIs(Le(11)));

  for (size_t node = 0; node < 4; ++node) cluster.machine(node).faults = {};
  cluster.expect_right_ending(told);
}

TEST(LastingFaults, ButARunOnOneMachineEndsAndCanBeResumed) {
  SmallCluster cluster(4);
  cluster.world.conditions().compute = {50ms, 150ms};
  RunDefinition definition = gossips(80);
  definition.set_save_every(40);
  definition.set_share_machines(true);
  const Transcript& told = cluster.run_until_saved(definition, 40);
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).faults.messages_to_garble = SIZE_MAX;
  cluster.await([&] { return told.ending.has_value(); });
  EXPECT_EQ(told.ending->phase(), RUN_FAILED);
  EXPECT_THAT(told.rollbacks, SizeIs(Le(11)));

  for (size_t node = 0; node < 4; ++node) cluster.machine(node).faults = {};
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(told.ending->run(), 0, done); });
  cluster.expect_right_ending(cluster.watch());
}

TEST(LastingFaults, RestoresThatOnlyBrokenConnectionsSpoilFailNoRun) {
  SmallCluster cluster(4);
  const Transcript& told = begin_slow_run(cluster, 80);
  cluster.world.on_send = [&](sim::Machine& from, const Address&, Lane lane, ByteView) {
    if (lane == Lane::bulk)
      cluster.world.after({}, [&from] { from.process().network().reset_connections(); });
  };
  cluster.machine(0).faults.messages_to_garble = 3;
  cluster.world.run_for(20min);
  EXPECT_THAT(told.rollbacks, SizeIs(testing::Gt(22)));
  cluster.world.on_send = nullptr;
  cluster.expect_right_ending(told);
}

TEST(LastingFaults, AClientIsAnsweredHoweverLongTheReadIndexCheckTakes) {
  SmallCluster cluster(3);
  cluster.run_until_saved(gossips(20), 20);
  cluster.keeper(cluster.coordinator()).answer_after(7s);
  EXPECT_FALSE(cluster.ask<ClusterStatus>(&Client::status).refusal);
}

TEST(LastingFaults, ANodeThatKeepsComingBackAsAnotherIsLeftOut) {
  for (const bool keeps_address : {true, false}) {
    SmallCluster cluster(5);
    const Transcript& told = begin_slow_run(cluster, 200);
    sim::Machine* victim = cluster.followers()[0];
    const Ticker restarts = every(cluster, 10s, [&] {
      cluster.options.name += "x";
      if (keeps_address) {
        victim->restart();
      } else {
        victim->cut_power();
        victim = &cluster.add_node();
      }
    });
    cluster.expect_right_ending(told);
    EXPECT_THAT(told.rollbacks, SizeIs(2)) << keeps_address;
  }
}

/// Each lasts hardly longer than it takes to notice its silence.
TEST(LastingFaults, SoAreTwoThatDoItInTurn) {
  SmallCluster cluster(6);
  const Transcript& told = begin_slow_run(cluster, 120);
  std::vector<sim::Machine*> victims = cluster.followers();
  size_t turn = 0;
  const Ticker restarts = every(cluster, 2500ms, [&] {
    cluster.options.name += "x";
    std::exchange(victims[turn++ % 2], &cluster.add_node())->cut_power();
  });
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, SizeIs(Le(7)));
}

}  // namespace
}  // namespace halo
