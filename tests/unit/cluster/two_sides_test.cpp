// `halo cluster recover` is given on one side of a partition, and both sides go on.
#include "two_sides.hpp"

namespace halo::two_sides {
namespace {

INSTANTIATE_TEST_SUITE_P(Moments, TwoSides, testing::Range(0, 2));

TEST_P(TwoSides, NeitherDeniesARunThatAClientBringsWordOf) {
  const Side &here = GetParam() == 0 ? most : few, &there = GetParam() == 0 ? few : most;
  const uint64_t run = finish_a_run(traveller, there);
  expect_to_wait_for(run, traveller, here);
  expect_to_wait_for(run, stranger, here);
  for (const size_t node : here) {
    cluster.machine(node).restart();
    cluster.world.run_for(20s);
  }
  expect_to_wait_for(run, stranger, here);
  cluster.world.heal();
  expect_to_hear_of(run, stranger, all);
}

TEST_P(TwoSides, TheOperatorsNextWordEndsThatWaitAndLosesNothing) {
  const Side &here = GetParam() == 0 ? most : few, &there = GetParam() == 0 ? few : most;
  const uint64_t run = finish_a_run(traveller, there);
  expect_to_wait_for(run, traveller, here);
  recover(here, there);
  EXPECT_THAT(runs_told(traveller, here), testing::Optional(testing::SizeIs(1)));
  cluster.world.heal();
  cluster.world.run_for(30s);
  expect_to_hear_of(run, stranger, all);
}

TEST_P(TwoSides, ARunWhoseFilesHaveReturnedIsNotDeniedWhileItsMetadataFileIsAway) {
  const uint64_t run = finish_a_run(traveller, few);
  return_with_only_files();
  expect_to_wait_for(run, stranger, all);
  cluster.machine(few[1]).start();
  expect_to_hear_of(run, stranger, all);
}

TEST_P(TwoSides, ARunThatIsOnNoNodeIsGivenUpOnlyByAnOperator) {
  const uint64_t run = finish_a_run(traveller, few);
  return_with_only_files();
  Terminal& asker = GetParam() == 0 ? stranger : traveller;
  expect_to_wait_for(run, asker, all);
  remove_folder(few[1], metadata_files_folder);
  cluster.machine(few[1]).start();
  expect_to_wait_for(run, asker, all);
  recover(all, {});
  EXPECT_TRUE(runs_told(asker, all));

  cluster.machine(few[1]).cut_power();
  cluster.world.run_for(20s);
  cluster.machine(few[0]).restart();
  cluster.world.run_for(20s);
  EXPECT_TRUE(runs_told(asker, all));
}

TEST_P(TwoSides, ARunWhoseStepsHaveReturnedIsNotDeniedWhileOnlyANewcomerHasItsMetadataFile) {
  sim::Machine& newcomer = add_node_to_the_few();
  const uint64_t run = finish_a_run(traveller, few);
  newcomer.cut_power();
  return_with_only_files();
  remove_folder(few[1], metadata_files_folder);
  cluster.machine(few[1]).start();
  expect_to_wait_for(run, stranger, all);
  for (const size_t node : all) cluster.machine(node).restart();
  expect_to_wait_for(run, stranger, all);
  newcomer.start();
  expect_to_hear_of(run, stranger, all);
}

TEST_P(TwoSides, NorOneOfWhichOnlyTheUploadAndTheSketchHaveReturned) {
  sim::Machine& newcomer = add_node_to_the_few();
  const uint64_t run = finish_a_run(traveller, few);
  newcomer.cut_power();
  for (const size_t node : few) {
    cluster.machine(node).cut_power();
    sim::Drive& drive = cluster.machine(node).drive();
    for (const Disk::Entry& file : drive.list(run_folder(run))) {
      if (id_in_name(file.path).value().epoch != 0) drive.remove(file.path);
    }
  }
  return_with_only_files();
  remove_folder(few[1], metadata_files_folder);
  cluster.machine(few[1]).start();
  expect_to_wait_for(run, stranger, all);
  newcomer.start();
  expect_to_hear_of(run, stranger, all);
}

/// Expected to fail: see L4 in the README's known limits.
TEST_P(TwoSides, NorOneOfWhichOnlyTheUploadHasReturned) {
  sim::Machine& newcomer = add_node_to_the_few();
  const uint64_t run = finish_a_run(traveller, few);
  newcomer.cut_power();
  for (const size_t node : few) {
    cluster.machine(node).cut_power();
    sim::Drive::Image image = cluster.machine(node).drive().durable();
    std::erase_if(image, [&](const auto& file) {
      const SaveId id = id_in_name(file.first).value_or(SaveId{});
      return id.run == run && (id.epoch != 0 || is_sketch(file.first));
    });
    cluster.machine(node).drive().restore(image);
  }
  return_with_only_files();
  remove_folder(few[1], metadata_files_folder);
  cluster.machine(few[1]).start();
  if (runs_told(stranger, all)) GTEST_SKIP() << "L4: the run is denied";
  ADD_FAILURE() << "this part of L4 no longer shows: take the skip off";
}

/// What a node had when the search began, it has shown by joining.
TEST_P(TwoSides, ANodeThatHasJoinedTheSearchIsNotWaitedForAgain) {
  EXPECT_TRUE(runs_told(traveller, few));
  for (const size_t node : few) {
    cluster.machine(node).cut_power();
    remove_folder(node, "keeper/");
  }
  cluster.world.run_for(1min);
  cluster.world.heal();
  EXPECT_EQ(runs_told(traveller, most), std::nullopt);

  cluster.machine(few[0]).start();
  cluster.world.run_for(30s);
  cluster.machine(few[0]).cut_power();
  EXPECT_EQ(runs_told(traveller, most), std::nullopt);
  EXPECT_THAT(traveller.reasons_to_wait.back(), HasSubstr("no word from m4:1."));
  cluster.machine(few[1]).start();
  EXPECT_TRUE(runs_told(traveller, most));
}

/// One node of the other side may have been cut off from the rest of it, which has gone on.
TEST_P(TwoSides, EveryNodeThatHasNotJoinedItIs) {
  sim::Machine& newcomer = add_node_to_the_few();
  cluster.world.run_for(20s);
  cluster.machine(few[0]).cut_power();
  const uint64_t run = finish_a_run(stranger, few);
  EXPECT_TRUE(runs_told(traveller, few));
  traveller.known.runs.clear();
  newcomer.cut_power();
  return_with_only_files();
  EXPECT_EQ(runs_told(traveller, most), std::nullopt);
  cluster.machine(few[1]).start();
  expect_to_hear_of(run, traveller, most);
}

TEST_P(TwoSides, AWordThatNamesNobodyDoesNotEndIt) {
  const uint64_t run = finish_a_run(traveller, most);
  expect_to_wait_for(run, traveller, few);
  recover(few, {});
  expect_to_wait_for(run, traveller, few);
}

/// No run is missing there, but the one that they have has gone on.
TEST_P(TwoSides, TheMachinesThatWereNamedStopAnsweringOnceAClientHasBeenOnTheOtherSide) {
  std::optional<Answer<RunStatus>> answer;
  command(traveller, few).resume(0, 30, [&](auto given) { answer = given; });
  cluster.await([&] { return answer.has_value(); });
  for (Terminal* terminal : {&traveller, &stranger}) {
    EXPECT_EQ(runs_told(*terminal, most), std::nullopt);
    EXPECT_THAT(terminal->reasons_to_wait, Contains(HasSubstr("m3:1, m4:1")));
    for (const size_t node : most) cluster.machine(node).restart();
  }
  EXPECT_TRUE(runs_told(traveller, few));
  GetParam() == 0 ? cluster.world.heal() : recover(most, few);
  EXPECT_TRUE(runs_told(traveller, GetParam() == 0 ? all : most));
}

TEST_P(TwoSides, TheRecoveredSideDoesNotDenyAResumeThatAClientBringsWordOf) {
  resume(traveller, most, 30);
  for (Terminal* terminal : {&traveller, &stranger}) {
    EXPECT_EQ(runs_told(*terminal, few), std::nullopt);
    EXPECT_THAT(terminal->reasons_to_wait, Contains(HasSubstr("lacks a stop or resume of run")));
    for (const size_t node : few) cluster.machine(node).restart();
  }
  GetParam() == 0 ? cluster.world.heal() : recover(few, most);
  const Side& reached = GetParam() == 0 ? all : few;
  EXPECT_TRUE(runs_told(traveller, reached));
  resume(traveller, reached, 40);
  for (const size_t node : few) cluster.machine(node).restart();
  EXPECT_TRUE(runs_told(traveller, reached));
}

/// The next order has the number of the one that was given up.
TEST_P(TwoSides, AnOrderThatWasGivenUpDoesNotKeepTheNextOutOfAClientsFiles) {
  resume(traveller, most, 30);
  EXPECT_EQ(runs_told(traveller, few), std::nullopt);
  recover(few, most);
  if (GetParam() == 0) {
    EXPECT_TRUE(runs_told(traveller, few));
  }
  resume(traveller, few, 20);
  cluster.world.run_for(1min);
  for (Terminal* terminal : {&traveller, &stranger}) EXPECT_TRUE(runs_told(*terminal, few));
  ASSERT_EQ(stranger.known.states.size(), 1);
  EXPECT_NE(stranger.known.states.begin()->second.order, 0);
  EXPECT_EQ(traveller.known.states, stranger.known.states);
}

TEST_P(TwoSides, NorAStepThatAClientWasToldOf) {
  resume(stranger, most, 30);
  bool has_ended = false;
  command(traveller, most).watch({.ended = [&](const auto&) { has_ended = true; }});
  cluster.await([&] { return has_ended; });
  for (auto& [run, state] : traveller.known.states) state.order = 0;
  EXPECT_EQ(runs_told(traveller, few), std::nullopt);
  EXPECT_THAT(traveller.reasons_to_wait, Contains(HasSubstr("lacks saved step 30 of run")));
  GetParam() == 0 ? cluster.world.heal() : recover(few, most);
  const Side& reached = GetParam() == 0 ? all : few;
  EXPECT_TRUE(runs_told(traveller, reached));
}

TEST_P(TwoSides, NorAStepOfAWatchThatWasCutShort) {
  resume(stranger, most, 1000);
  bool has_seen = false;
  command(traveller, most).watch({.saved = [&](const SavedStep& saved) { has_seen |= saved.step() > 10; }});
  cluster.await([&] { return has_seen; });
  for (auto& [run, state] : traveller.known.states) state.order = 0;
  EXPECT_EQ(runs_told(traveller, few), std::nullopt);
  EXPECT_THAT(traveller.reasons_to_wait, Contains(HasSubstr("lacks saved step")));
  GetParam() == 0 ? cluster.world.heal() : recover(few, most);
  EXPECT_TRUE(runs_told(traveller, GetParam() == 0 ? all : few));
}

TEST_P(TwoSides, NorAStepThatIsLostWhenTheDisksGoBack) {
  EXPECT_EQ(step_told_after_losing_step_20(), std::nullopt);
}

TEST_P(TwoSides, NotEvenIfALaterStepWasGivenUpBeforeItWasSaved) {
  resume(stranger, most, 30);
  bool has_ended = false;
  command(traveller, most).watch({.ended = [&](const auto&) { has_ended = true; }});
  cluster.await([&] { return has_ended; });
  for (auto& [run, state] : traveller.known.states) state.order = 0;
  ASSERT_EQ(runs_told(traveller, few), std::nullopt);
  recover(few, most);
  ASSERT_TRUE(runs_told(traveller, few));
  EXPECT_EQ(step_told_after_losing_step_20(), std::nullopt);
}

TEST_P(TwoSides, OneWordGivesAStepUpForAllThatKnewOfItAndTheirFilesThenNoteEarlierOnes) {
  resume(stranger, most, 30);
  bool has_ended = false;
  command(traveller, most).watch({.ended = [&](const auto&) { has_ended = true; }});
  cluster.await([&] { return has_ended; });
  KnownState& noted = traveller.known.states.begin()->second;
  noted.order = 0;
  Terminal earlier{cluster.world.add_client("earlier"), traveller.known};
  earlier.known.states.begin()->second.progress = 21;
  ASSERT_EQ(runs_told(traveller, few), std::nullopt);
  recover(few, most);
  for (Terminal* terminal : {&traveller, &earlier, &traveller, &earlier}) {
    EXPECT_TRUE(runs_told(*terminal, few));
    EXPECT_EQ(terminal->known.states.begin()->second.progress, 11);
  }

  // Metadata that is rebuilt from the metadata files knows of no step that was given up.
  for (const size_t node : few) {
    cluster.machine(node).cut_power();
    remove_folder(node, "keeper/");
    cluster.machine(node).start();
  }
  recover(few, most);
  for (Terminal* terminal : {&traveller, &earlier}) terminal->known.generation = 0;
  resume(earlier, few, 20);
  cluster.world.run_for(1min);
  EXPECT_TRUE(runs_told(traveller, few));
  EXPECT_EQ(noted.progress, 21);
}

/// As in a folder of keys that the operator shares with a watch on the other side.
TEST_P(TwoSides, OneWordAlsoGivesUpTheStepsThatTheOtherSideSavesMeanwhile) {
  resume(stranger, most, 30);
  bool has_ended = false;
  command(traveller, most).watch({.ended = [&](const auto&) { has_ended = true; }});
  cluster.await([&] { return has_ended; });
  KnownState& noted = traveller.known.states.begin()->second;
  noted.order = 0;
  noted.progress = 21;
  ASSERT_EQ(runs_told(traveller, few), std::nullopt);
  recover(few, most);
  if (GetParam() == 0) cluster.world.run_for(1min);
  noted.progress = 31;
  EXPECT_TRUE(runs_told(traveller, few));
  EXPECT_EQ(noted.progress, 11);
}

TEST_P(TwoSides, AWatchNotesEachStepBeforeItTellsOfItAndNoCoordinatorLacksIt) {
  resume(stranger, most, 100000);
  cluster.world.heal();
  for (const size_t node : all) {
    const uint64_t from =
        traveller.known.states.empty() ? 11 : traveller.known.states.begin()->second.progress;
    bool has_seen = false;
    const auto saved = [&](const SavedStep& saved) {
      has_seen = true;
      ASSERT_EQ(traveller.known.states.size(), 1);
      EXPECT_GT(traveller.known.states.begin()->second.progress, saved.step());
    };
    command(traveller, all).watch({.from_step = from, .saved = saved});
    cluster.await([&] { return has_seen; });
    cluster.machine(node).restart();
    EXPECT_TRUE(runs_told(traveller, all));
  }
  EXPECT_THAT(traveller.reasons_to_wait, testing::Each(testing::Not(HasSubstr("lacks saved step"))));
}

TEST_P(TwoSides, ANewWatchIsNotGivenAnEarlierRunForTheLatest) {
  const Side &here = GetParam() == 0 ? most : few, &there = GetParam() == 0 ? few : most;
  finish_a_run(traveller, there);
  bool has_ended = false;
  command(traveller, here).watch({.ended = [&](const auto&) { has_ended = true; }});
  EXPECT_FALSE(cluster.world.run_until([&] { return has_ended; }, 1min));
}

TEST_P(TwoSides, ARunThatWasBegunAfterTheOperatorsWordGoesOnAlsoIfTheNodesHaveRestartedSince) {
  for (const size_t node : all) cluster.machine(node).faults.compute_slowdown = 100;
  resume(stranger, most, 11);
  cluster.world.run_for(2min);
  const uint64_t earlier = begin_a_run(stranger, most, 100000);
  for (const size_t node : most) cluster.machine(node).cut_power();
  const uint64_t later = begin_a_run(traveller, few, 200000);
  for (const size_t node : few) cluster.machine(node).restart();
  cluster.world.run_for(1min);
  cluster.world.heal();
  for (const size_t node : most) cluster.machine(node).start();
  cluster.world.run_for(1min);
  const std::vector<uint64_t> runs = runs_told(traveller, all).value();
  EXPECT_THAT(runs, Contains(earlier));
  EXPECT_EQ(runs.back(), later);
}

TEST_P(TwoSides, AlsoIfTheDisksHaveGoneBackAndBootstrappedTheSameGenerationAgain) {
  std::map<size_t, sim::Drive::Image> disks;
  const auto restart_the_few = [&](const std::function<void(size_t)>& meanwhile) {
    for (const size_t node : few) cluster.machine(node).cut_power();
    cluster.world.run_for(1min);
    for (const size_t node : few) {
      meanwhile(node);
      cluster.machine(node).start();
    }
    cluster.world.run_for(1min);
  };
  for (const size_t node : most) cluster.machine(node).cut_power();
  restart_the_few([&](size_t node) { disks[node] = cluster.machine(node).drive().durable(); });
  finish_a_run(traveller, few);
  for (const size_t node : few) cluster.machine(node).faults.compute_slowdown = 100;
  const uint64_t earlier = begin_a_run(traveller, few, 100000);
  const Bytes metadata_file{ByteView(*cluster.machine(few[0]).drive().durable(metadata_file_path(earlier)))};
  restart_the_few([&](size_t node) { cluster.machine(node).drive().restore(disks[node]); });
  EXPECT_EQ(runs_told(traveller, few), std::nullopt);
  recover(few, most);
  const uint64_t later = begin_a_run(traveller, few, 200000);
  restart_the_few([&](size_t node) {
    cluster.machine(node).drive().replace(metadata_file_path(earlier), Bytes(ByteView(metadata_file)));
  });
  const std::vector<uint64_t> runs = runs_told(traveller, few).value();
  EXPECT_THAT(runs, Contains(earlier));
  EXPECT_EQ(runs.back(), later);
}

TEST_P(TwoSides, IfBothHaveTakenRunsCommandsMustNameTheirRunUntilTheNextIsBegun) {
  const uint64_t first = finish_a_run(traveller, GetParam() == 0 ? most : few);
  const uint64_t second = finish_a_run(stranger, GetParam() == 0 ? few : most);
  cluster.world.heal();
  cluster.world.run_for(1min);
  const auto read = [&](uint64_t run) {
    std::optional<Answer<RunCatalogue>> answer;
    command(traveller, all).catalogue(run, [&](auto given) { answer = given; });
    cluster.await([&] { return answer.has_value(); });
    return answer->refusal ? std::nullopt : std::optional(answer->value.run.id());
  };
  EXPECT_EQ(read(0), std::nullopt);
  EXPECT_EQ(read(first), first);
  EXPECT_EQ(read(second), second);
  const uint64_t third = begin_a_run(traveller, all, 30);
  EXPECT_EQ(read(0), third);
}

TEST_P(TwoSides, AlsoIfOneHasOnlyRepeatedTheSubmissionOfItsLastRun) {
  finish_a_run(traveller, GetParam() == 0 ? most : few);
  const uint64_t repeated = repeat_first_submission(stranger, GetParam() == 0 ? few : most);
  ASSERT_NE(repeated, 0);
  EXPECT_THAT(latest_after_healing(), AnyOf(std::nullopt, repeated));
}

TEST_P(TwoSides, AlsoIfOneDiskOfThatSideWasNearlyFull) {
  const Side &here = GetParam() == 0 ? few : most, &there = GetParam() == 0 ? most : few;
  finish_a_run(traveller, there);
  sim::Drive& drive = cluster.machine(here.back()).drive();
  const uint64_t capacity = std::exchange(drive.capacity_bytes, drive.used_bytes() + 1'000'000);
  cluster.world.run_for(5s);
  ASSERT_NE(repeat_first_submission(stranger, here), 0);
  drive.capacity_bytes = capacity;
  EXPECT_EQ(latest_after_healing(), std::nullopt);
}

TEST_P(TwoSides, ASideThatCanWriteNothingRefusesToMakeARunTheLatest) {
  const Side& here = GetParam() == 0 ? few : most;
  cluster.world.run_for(3min);  // Each side first recomputes what it lacks of the run.
  for (const size_t node : here) cluster.machine(node).drive().capacity_bytes = 0;
  cluster.world.run_for(10s);
  EXPECT_EQ(repeat_first_submission(stranger, here), 0);
  EXPECT_TRUE(runs_told(stranger, here));
}

TEST_P(TwoSides, OrHasOnlyResumedARunThatWasActive) {
  const uint64_t resumed = begin_a_run(stranger, most, 1'000'000);
  cluster.world.run_for(5s);
  const auto catalogue = [&] {
    std::optional<Answer<RunCatalogue>> answer;
    command(stranger, most).catalogue(resumed, [&](auto given) { answer = given; });
    cluster.await([&] { return answer.has_value(); });
    EXPECT_EQ(answer->value.run.phase(), RUN_ACTIVE);
    return answer->value.run;
  };
  const VersionVector known_to_others = catalogue().versions();
  resume(stranger, most, 0);
  EXPECT_FALSE(covers(known_to_others, catalogue().latest_at()));
}

TEST_P(TwoSides, ARunThatIsSoughtCanBeForgotten) {
  const uint64_t run = finish_a_run(traveller, most);
  std::optional<Answer<ClusterStatus>> answer;
  command(traveller, few).forget(run, [&](auto given) { answer = given; });
  cluster.await([&] { return answer.has_value(); });
  EXPECT_FALSE(answer.value().refusal);
  EXPECT_TRUE(runs_told(traveller, few));
}

}  // namespace
}  // namespace halo::two_sides
