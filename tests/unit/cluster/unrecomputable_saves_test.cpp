// Saves and histories that cannot be recomputed hold up nothing else. Either their run has lost its import,
// which the coordinator can see, or no node can load its model, which only an attempt shows.
#include "hopeless_gaps.hpp"

namespace halo::hopeless_gaps {
namespace {

TEST_F(HopelessGaps, EachHasOneTurnBeforeALaterGapOfItsRun) {
  for (const uint64_t hopeless : {1, 3, 4, 5, 20}) {
    const uint64_t run = finish_imported_run(hopeless + 3);
    lose(
        [&](const SaveId& id, bool is_blob) { return id.run == run && !is_blob && id.step != hopeless + 1; });
    cluster.world.run_for(60s + hopeless * turn);
    EXPECT_FALSE(is_on_a_disk(run, hopeless));
    EXPECT_TRUE(is_on_a_disk(run, hopeless + 2) && is_on_a_disk(run, hopeless + 3)) << hopeless;
    cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.forget(run, done); });
  }
}

TEST_F(HopelessGaps, ThoseWithoutAnImportTakeNoTurn) {
  const std::vector<uint64_t> hopeless{30, 6, 0, 2};
  std::map<uint64_t, uint64_t> whole_steps;  // by run
  for (const uint64_t gaps : hopeless) whole_steps[finish_imported_run(gaps + 2)] = gaps + 1;
  lose([&](const SaveId& id, bool is_blob) { return !is_blob && id.step != whole_steps.at(id.run); });
  cluster.world.run_for(60s);
  for (const auto& [run, step] : whole_steps) EXPECT_TRUE(is_on_a_disk(run, step + 1)) << step;
}

/// An attempt that fails at once still takes a second.
TEST_F(HopelessGaps, RunsTakeTurns) {
  finish_imported_run(100, "2");
  const uint64_t sound_run = finish_imported_run(3);
  unloadable_bins = "2";
  lose([](const SaveId& id, bool is_blob) { return !is_blob && id.step != 0; });
  cluster.world.run_for(60s);
  for (const uint64_t step : {1, 2, 3}) EXPECT_TRUE(is_on_a_disk(sound_run, step)) << step;
}

/// There are so many that the first is due again before the last has been tried.
TEST_F(HopelessGaps, EachIsTriedBeforeAnyIsTriedAgain) {
  constexpr size_t gaps = 60;
  finish_imported_run(gaps, "2");
  unloadable_bins = "2";
  lose([](const SaveId& id, bool is_blob) { return !is_blob && id.step != 0; });
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(10'000);
  const auto usual_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", log));
  cluster.world.run_for(60s + gaps * turn);
  spdlog::set_default_logger(usual_logger);

  std::vector<std::string> attempts;
  for (const std::string& line : log->last_formatted()) {
    const size_t start = line.find("cannot recompute");
    if (start != std::string::npos) attempts.push_back(line.substr(start, line.find(':', start) - start));
  }
  ASSERT_GT(attempts.size(), gaps);
  EXPECT_EQ(std::set(attempts.begin(), attempts.begin() + gaps).size(), gaps);
}

TEST_F(HopelessGaps, ANodeCanBeDrained) {
  finish_imported_run(20);
  lose([](const SaveId& id, bool is_blob) { return !is_blob && id.step != 20; });
  cluster.world.run_for(60s);
  const Address draining_node = cluster.followers()[0]->address();
  const auto answer =
      cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.drain(draining_node, done); });
  EXPECT_FALSE(answer.refusal) << answer.refusal->text;
}

TEST_F(HopelessGaps, AClientThatWaitsForThemLeavesTheActiveRunMostOfTheTime) {
  const uint64_t old_run = finish_imported_run(40, "1000");  // its history has several log segments
  lose([](const SaveId& id, bool is_blob) { return !is_blob || id.step != 0; });
  cluster.world.run_for(60s);
  const auto seconds_of_a_run = [&](const std::string& name, const std::function<void()>& meanwhile) {
    RunDefinition definition = gossips(2000);
    definition.set_name(name);
    const Duration began = cluster.world.now();
    const Transcript& told = cluster.run_until_saved(definition, 10);
    meanwhile();
    EXPECT_TRUE(cluster.world.run_until([&] { return told.ending.has_value(); }, 60min));
    return seconds_of(cluster.world.now() - began);
  };
  const auto wait_for_history = [&](Client& client, auto done) {
    client.watch({.run = old_run,
                  .saved = [](const SavedStep&) {},
                  .recovery = [](const Rollback&) {},
                  .progress = [](uint64_t) {},
                  .ended = [](const Answer<RunStatus>&) {}});
    done({});
  };
  const double alone = seconds_of_a_run("alone", [] {});
  EXPECT_LT(seconds_of_a_run("disturbed", [&] { cluster.ask<bool>(wait_for_history); }), 2 * alone);
}

/// The parameter is whether the model is away, or else the import.
class GapsOfAbsentFiles : public HopelessGaps, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, GapsOfAbsentFiles, testing::Bool());

TEST_P(GapsOfAbsentFiles, CostTheActiveRunNothingAndAreRecomputedWhenThoseAreBack) {
  const uint64_t old_run = finish_imported_run(40, "1000");
  const auto is_away = [](const SaveId& id, bool is_blob) { return id.step == 0 && is_blob == GetParam(); };
  std::map<std::string, Bytes> away;
  for (size_t node = 0; node < nodes; ++node) {
    sim::Drive& drive = cluster.machine(node).drive();
    for (const Disk::Entry& file : drive.list(std::string(checkpoint_store_folder))) {
      if (is_away(*id_in_name(file.path), is_blob(file.path))) away[file.path] = *drive.find(file.path);
    }
  }
  lose([&](const SaveId& id, bool is_blob) { return id.step != 0 || is_away(id, is_blob); });
  const Transcript& told = wait_for_history_during_a_run(old_run);
  cluster.world.run_for(5min);
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
  ASSERT_FALSE(has_history);

  sim::Drive& drive = cluster.add_node().drive();
  for (const auto& [path, bytes] : away) ASSERT_FALSE(drive.replace(path, bytes));
  EXPECT_TRUE(cluster.world.run_until([&] { return has_history; }, 30s));
}

TEST_F(HopelessGaps, FailedAttemptsInterruptTheActiveRunEverLessOften) {
  const uint64_t old_run = finish_imported_run(40, "1000");
  unloadable_bins = "1000";
  lose([](const SaveId& id, bool) { return id.step != 0; });
  const Transcript& told = wait_for_history_during_a_run(old_run);
  cluster.world.run_for(15min);
  EXPECT_THAT(told.rollbacks, testing::SizeIs(4));  // with pauses of 0.5, 2 and 8 minutes
  unloadable_bins.clear();
  EXPECT_TRUE(cluster.world.run_until([&] { return has_history; }, 10min));
}

TEST_F(HopelessGaps, ANodeThatJoinsEndsThePause) {
  const uint64_t old_run = finish_imported_run(40, "1000");
  unloadable_bins = "1000";
  lose([](const SaveId& id, bool) { return id.step != 0; });
  wait_for_history_during_a_run(old_run);
  cluster.world.run_for(5min);
  unloadable_bins.clear();
  cluster.add_node();
  EXPECT_TRUE(cluster.world.run_until([&] { return has_history; }, 1min));
}

TEST_F(HopelessGaps, AReplayDoesNotWaitForTheActiveRunsNextRegularSave) {
  const uint64_t old_run = finish_imported_run(40, "1000");
  RunDefinition definition = gossips(100'000);
  definition.set_save_every(0);
  cluster.submit(definition);  // before the loss, which an idle cluster would mend unasked
  lose([](const SaveId& id, bool) { return id.step != 0; });
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress > 10; });
  wait_for_history(old_run);
  ASSERT_TRUE(cluster.world.run_until([&] { return has_history; }, 30s));
  cluster.await(
      [&] { return !told.rollbacks.empty() && told.rollbacks.back().reason().starts_with("a client"); });
  EXPECT_GT(told.rollbacks.back().from_step(), 10);
}

/// A finished run has lost its import and its last save, step 30. Another is active, so step 20 is not used
/// yet, and is all that keeps the gap from being hopeless.
class OnlySource : public HopelessGaps {
 protected:
  void SetUp() override {
    keep_every = 0;
    old_run = finish_imported_run(30);
    cluster.world.conditions().compute = {100ms, 300ms};
    cluster.run_until_saved(gossips(100'000), 10);
    lose([&](const SaveId& id, bool is_blob) { return id.run == old_run && !is_blob && id.step != 20; });
    cluster.world.run_for(60s);
    ASSERT_EQ(replicas_of_source().size(), nodes);
  }

  /// Of each shard of step 20, the running machines that have it.
  std::map<std::string, std::vector<sim::Machine*>> replicas_of_source() {
    std::map<std::string, std::vector<sim::Machine*>> replicas;
    std::vector running = cluster.followers();
    running.push_back(&cluster.coordinator());
    for (sim::Machine* machine : running) {
      for (const Disk::Entry& file : machine->drive().list(std::string(checkpoint_store_folder))) {
        const SaveId id = id_in_name(file.path).value();
        if (id.run == old_run && id.step == 20 && !is_blob(file.path)) replicas[file.path].push_back(machine);
      }
    }
    return replicas;
  }

  void expect_result_once_the_other_run_is_stopped() {
    cluster.ask<RunStatus>([&](Client& client, auto done) { client.stop(0, done); });
    EXPECT_TRUE(cluster.world.run_until([&] { return is_on_a_disk(old_run, 30); }, 5min));
  }

  uint64_t old_run = 0;
};

TEST_F(OnlySource, IsNotDeletedForRoom) {
  const auto leave_room = [&](uint64_t bytes) {
    for (size_t node = 0; node < nodes; ++node) {
      sim::Drive& drive = cluster.machine(node).drive();
      drive.capacity_bytes = CheckpointSettings().reserve_bytes + drive.used_bytes() + bytes;
    }
    cluster.world.run_for(30s);
  };
  leave_room(1000);
  leave_room(1 << 30);
  expect_result_once_the_other_run_is_stopped();
}

TEST_F(OnlySource, GetsBackTheCopiesOfALostMachine) {
  cluster.followers()[0]->cut_power();
  cluster.world.run_for(2min);
  const auto replicas = replicas_of_source();
  EXPECT_EQ(replicas.size(), nodes);
  for (const auto& [shard, machines] : replicas) EXPECT_EQ(machines.size(), 2) << shard;
  expect_result_once_the_other_run_is_stopped();
}

TEST_F(OnlySource, IsMovedByADrainAlsoWhileAShardOfItIsAway) {
  const auto replicas = replicas_of_source();
  const auto& [away, its_replicas] = *replicas.begin();
  for (sim::Machine* machine : its_replicas) {
    machine->cut_power();
    machine->drive().remove(away);
    machine->start();
  }
  cluster.world.run_for(60s);
  sim::Machine* draining_node = cluster.followers()[0];
  const auto drain = [&](Client& client, auto done) { client.drain(draining_node->address(), done); };
  ASSERT_FALSE(cluster.ask<ClusterStatus>(drain).refusal);
  draining_node->cut_power();
  const auto left = replicas_of_source();
  EXPECT_EQ(left.size(), nodes - 1);
  for (const auto& [shard, machines] : left) EXPECT_GE(machines.size(), 2) << shard;
}

TEST_F(OnlySource, ItsRunIsNotSaidToBeLost) {
  EXPECT_THAT(cluster.status().runs(0).warning(), testing::HasSubstr("recomputed from the one before it"));
}

/// No node has the import of a run, and the disk of a node that is drained is at fault.
class DrainAfterLostImport : public HopelessGaps {
 protected:
  sim::Machine& lose_import_and_choose_draining_node() {
    finish_imported_run(3);
    lose([](const SaveId& id, bool is_blob) { return id.epoch == 0 && !is_blob; });
    cluster.world.run_for(1min);
    return *cluster.followers().front();
  }

  Answer<ClusterStatus> drain(const sim::Machine& draining_node) {
    cluster.world.run_for(2min);
    sim::Process& process = cluster.world.add_client("operator").process();
    ClientOptions options;
    options.nodes = {cluster.coordinator().address()};
    options.watches_give_up = true;
    Client& impatient = process.emplace<Client>(process.loop(), process.network(), options);
    return cluster.ask<ClusterStatus>(
        [&](Client&, auto done) { impatient.drain(draining_node.address(), done); });
  }
};

TEST_F(DrainAfterLostImport, EndsIfTheDiskIsFull) {
  sim::Machine& draining_node = lose_import_and_choose_draining_node();
  draining_node.drive().capacity_bytes = 0;
  EXPECT_FALSE(drain(draining_node).refusal);
}

TEST_F(DrainAfterLostImport, WaitsAndSaysWhyIfTheDiskHangs) {
  sim::Machine& draining_node = lose_import_and_choose_draining_node();
  draining_node.faults.disk_hangs = true;
  const Answer<ClusterStatus> answer = drain(draining_node);
  ASSERT_TRUE(answer.refusal);
  EXPECT_THAT(answer.refusal->text, testing::HasSubstr("does not answer, and may hold"));
}

/// An imported run cannot begin anew. So any two machines must leave one of its states whole.
class ImportedRun : public HopelessGaps {
 protected:
  ImportedRun() { keep_every = 0; }

  /// The machines that have each shard of each step.
  std::map<uint64_t, std::map<std::string, std::set<size_t>>> replicas() {
    std::map<uint64_t, std::map<std::string, std::set<size_t>>> found;
    for (size_t node = 0; node < machines; ++node) {
      for (const Disk::Entry& file :
           cluster.machine(node).drive().list(std::string(checkpoint_store_folder))) {
        const SaveId id = id_in_name(file.path).value();
        if (id.run == run && !is_blob(file.path)) found[id.step][file.path].insert(node);
      }
    }
    return found;
  }

  bool outlives_any_two() {
    const auto states = replicas();
    for (size_t one = 0; one < machines; ++one) {
      for (size_t other = 0; other < one; ++other) {
        const auto is_lost = [&](const auto& shard) {
          return std::ranges::includes(std::set{one, other}, shard.second);
        };
        const auto has_gap = [&](const auto& state) { return std::ranges::any_of(state.second, is_lost); };
        if (std::ranges::all_of(states, has_gap)) return false;
      }
    }
    return true;
  }

  size_t machines = nodes;
  uint64_t run = 0;
};

TEST_F(ImportedRun, OutlivesTwoLossesAtTheMomentThatItIsAccepted) {
  cluster.world.conditions().compute = {1s, 2s};
  run = submit(imported_run(10)).value.run();
  const std::set<size_t> first_replicas = replicas().at(0).begin()->second;
  const std::array lost{*first_replicas.begin(), *first_replicas.rbegin()};
  for (const size_t node : lost) {
    cluster.machine(node).cut_power();
    cluster.machine(node).drive().restore({});
  }
  for (const size_t node : lost) cluster.machine(node).start();
  cluster.expect_right_ending(cluster.watch());
}

TEST_F(ImportedRun, IsRefusedIfOnlyTwoOfTheMachinesHaveRoomForIt) {
  for (const size_t node : {2, 3})
    cluster.machine(node).drive().capacity_bytes = CheckpointSettings().reserve_bytes;
  const Answer<RunStatus> answer = submit(imported_run(10));
  ASSERT_TRUE(answer.refusal);
  EXPECT_THAT(answer.refusal->text, testing::HasSubstr("must be on 3 machines"));
  EXPECT_THAT(cluster.status().runs(), testing::IsEmpty());
}

TEST_F(ImportedRun, BeginsOnTwoMachinesAndGetsItsThirdCopyWhenAnotherComes) {
  const std::vector<sim::Machine*> away = cluster.followers();
  for (sim::Machine* machine : {away[0], away[1]}) machine->cut_power();
  cluster.world.run_for(1min);
  run = finish_imported_run(10);
  away[0]->start();
  cluster.world.run_for(1min);
  EXPECT_THAT(replicas().at(0), testing::Each(testing::Pair(testing::_, testing::SizeIs(3))));
}

TEST_F(ImportedRun, GetsItsLostImportBackFromTheSameSubmission) {
  cluster.world.conditions().compute = {1s, 2s};
  const Submission submission = imported_run(10);
  run = submit(submission).value.run();
  lose([](const SaveId&, bool is_blob) { return !is_blob; });
  cluster.world.run_for(2min);
  EXPECT_THAT(cluster.status().runs(0).reason(), testing::HasSubstr("the same `halo submit`"));

  Submission other_state = submission;
  other_state.next_chunk = [] { return Bytes(); };
  const Answer<RunStatus> refused = submit(other_state);
  ASSERT_TRUE(refused.refusal);
  EXPECT_THAT(refused.refusal->text, testing::HasSubstr("differs"));

  EXPECT_EQ(submit(submission).value.run(), run);
  EXPECT_TRUE(outlives_any_two());
  cluster.expect_right_ending(cluster.watch());
}

TEST_F(ImportedRun, ItsLastCopiesAreRepairedWithoutPacing) {
  cluster.options.checkpoint_store.gentle_bytes_per_second =
      cluster.options.checkpoint_store.bytes_per_second = 1;
  cluster.options.checkpoint_store.slice_bytes = 4096;
  cluster.options.checkpoint_store.window_slices = 2;
  lose([](const SaveId&, bool) { return false; });  // so that the nodes have those settings
  Submission submission = imported_run(1'000'000);
  submission.definition.set_save_every(0);
  run = submit(submission).value.run();
  cluster.world.run_for(30s);
  const auto shards = replicas().at(0);
  for (const auto& [name, its_replicas] : shards) {
    for (const size_t node : its_replicas) {
      if (node != *its_replicas.begin()) cluster.machine(node).drive().remove(name);
    }
  }
  const auto has_second_copies = [&] {
    return std::ranges::all_of(replicas().at(0), [](const auto& shard) { return shard.second.size() > 1; });
  };
  EXPECT_TRUE(cluster.world.run_until(has_second_copies, 2min));
}

class ImportOnSixMachines : public ImportedRun, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    for (; machines < 6; ++machines) cluster.add_node();
    cluster.world.run_for(30s);
  }
};

TEST_P(ImportOnSixMachines, OutlivesAnyTwoBeforeAndAfterADiskIsReplaced) {
  for (const uint64_t steps : {10, 20, 30}) {
    run = finish_imported_run(steps);
    const auto has_three_copies = testing::Each(testing::Pair(testing::_, testing::SizeIs(3)));
    EXPECT_THAT(replicas().at(0), has_three_copies);
    cluster.machine(GetParam()).cut_power();
    cluster.machine(GetParam()).drive().restore({});
    cluster.machine(GetParam()).start();
    cluster.world.run_for(2min);
    EXPECT_THAT(replicas().at(0), has_three_copies);
    EXPECT_THAT(replicas().at(steps), testing::Each(testing::Pair(testing::_, testing::SizeIs(2))));
  }
}

TEST_P(ImportOnSixMachines, ItsLastTwoSavesShareNoneAfterADiskIsReplaced) {
  run = finish_imported_run(30);
  cluster.machine(GetParam()).cut_power();
  cluster.machine(GetParam()).drive().restore({});
  cluster.machine(GetParam()).start();
  cluster.world.run_for(2min);
  const auto states = replicas();
  for (const auto& [shard, pair] : states.at(30)) {
    if (pair.size() > 2) continue;
    EXPECT_THAT(states.at(20), testing::Each(testing::Pair(testing::_, testing::Ne(pair)))) << shard;
  }
}

INSTANTIATE_TEST_SUITE_P(EachDisk, ImportOnSixMachines, testing::Range<size_t>(0, 6));

/// Two saves take all the pairs that there are.
class ImportOnFourMachines : public ImportedRun {
 protected:
  void SetUp() override { run = finish_imported_run(20); }

  void leave_room(uint64_t bytes) {
    for (size_t node = 0; node < nodes; ++node) {
      sim::Drive& drive = cluster.machine(node).drive();
      drive.capacity_bytes = CheckpointSettings().reserve_bytes + drive.used_bytes() + bytes;
    }
    cluster.world.run_for(30s);
  }

  void have_previous_save_make_way() {
    cluster.world.conditions().compute = {100ms, 300ms};
    cluster.run_until_saved(gossips(100'000), 10);
    leave_room(1000);
    ASSERT_FALSE(is_on_a_disk(run, 10));
  }
};

TEST_F(ImportOnFourMachines, OutlivesAnyTwoAfterEachHasBeenAwayAndLostItsDisk) {
  for (size_t node = nodes; node-- > 0;) {
    cluster.machine(node).cut_power();
    cluster.machine(node).drive().restore({});
    cluster.world.run_for(1min);
    cluster.machine(node).start();
    cluster.world.run_for(2min);
    EXPECT_TRUE(outlives_any_two()) << node;
  }
}

TEST_F(ImportOnFourMachines, OutlivesAnyTwoOnceThereIsRoomAgain) {
  have_previous_save_make_way();
  leave_room(1 << 30);
  EXPECT_TRUE(outlives_any_two());
}

TEST_F(ImportOnFourMachines, FullDisksAreNotAskedAgainAndAgainForACopyOfThePreviousSave) {
  lose([&, is_first = true](const SaveId& id, bool is_blob) mutable {
    return id.step == 10 && !is_blob && std::exchange(is_first, false);
  });
  leave_room(1000);
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(10'000);
  const auto usual_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", log));
  cluster.world.run_for(2min);
  spdlog::set_default_logger(usual_logger);
  EXPECT_THAT(log->last_formatted(), testing::Not(testing::Contains(testing::HasSubstr("cannot make all"))));
}

TEST_F(ImportOnFourMachines, OutlivesAnyTwoWhileTheDisksAreFull) {
  have_previous_save_make_way();
  EXPECT_TRUE(outlives_any_two());
}

}  // namespace
}  // namespace halo::hopeless_gaps
