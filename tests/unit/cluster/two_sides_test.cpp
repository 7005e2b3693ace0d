// `halo cluster recover` is given on one side of a partition, and both sides go on.
#include "cluster/entry.hpp"
#include "keeper/recovery.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Side = std::vector<size_t>;

/// A client's machine, with its own file of what it has learned.
struct Terminal {
  sim::Machine& machine;
  KnownCluster known = {};
  std::vector<std::string> reasons_to_wait = {};
};

class TwoSides : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
    cluster.world.run_for(20s + GetParam() * 330ms);
    for (const size_t one : most) {
      for (const size_t other : few) cut(cluster.machine(one), cluster.machine(other));
    }
    recover(few, most);
  }

  void cut(sim::Machine& one, sim::Machine& other) {
    cluster.world.cut(one, other);
    cluster.world.cut(other, one);
  }

  std::vector<Address> addresses(const Side& side) {
    std::vector<Address> all;
    for (const size_t node : side) all.push_back(cluster.machine(node).address());
    return all;
  }

  /// The operator has files of their own, and does not reach the machines that they name.
  void recover(const Side& side, const Side& gone) {
    sim::Process& process = operators.restart();
    for (const size_t node : side) {
      cluster.world.mend(operators, cluster.machine(node));
      cluster.world.mend(cluster.machine(node), operators);
    }
    for (const size_t node : gone) cut(operators, cluster.machine(node));
    bool works = false;
    process.emplace<Recovery>(process.loop(), process.network(), addresses(side), addresses(gone),
                              [&](const std::string& obstacle) { works = obstacle.empty(); });
    cluster.await([&] { return works; });
    operators.crash();
  }

  /// Starts a command that reaches only that side.
  Client& command(Terminal& terminal, const Side& side) {
    sim::Process& process = terminal.machine.restart();
    for (size_t node = 0; node < nodes; ++node) {
      cut(terminal.machine, cluster.machine(node));
      if (std::ranges::count(side, node) == 0) continue;
      cluster.world.mend(terminal.machine, cluster.machine(node));
      cluster.world.mend(cluster.machine(node), terminal.machine);
    }
    return process.emplace<Client>(
        process.loop(), process.network(),
        ClientOptions{.nodes = addresses(side),
                      .patience = 10min,
                      .waiting = [&](const std::string& why) { terminal.reasons_to_wait.push_back(why); },
                      .recall = [&] { return terminal.known; },
                      .learned = [&](const KnownCluster& known) { terminal.known.update(known); }});
  }

  uint64_t finish_a_run(Terminal& terminal, const Side& side) {
    Client& client = command(terminal, side);
    std::optional<Answer<RunStatus>> answer;
    client.submit({gossips(20), bytes_of("gossips")}, [&](auto given) { answer = given; });
    cluster.await([&] { return answer.has_value(); });
    const uint64_t run = answer.value().value.run();
    cluster.world.run_for(20s);
    return run;
  }

  /// The runs that `halo status` lists, if it answers in a minute.
  std::optional<std::vector<uint64_t>> runs_told(Terminal& terminal, const Side& side) {
    std::optional<std::vector<uint64_t>> runs;
    command(terminal, side).status([&](const Answer<ClusterStatus>& answer) {
      runs.emplace();
      for (const RunStatus& run : answer.value.runs()) runs->push_back(run.run());
    });
    cluster.world.run_until([&] { return runs.has_value(); }, 1min);
    terminal.machine.crash();
    return runs;
  }

  void expect_to_wait_for(uint64_t run, Terminal& terminal, const Side& side) {
    terminal.reasons_to_wait.clear();
    EXPECT_EQ(runs_told(terminal, side), std::nullopt);
    EXPECT_THAT(terminal.reasons_to_wait, Contains(HasSubstr(std::to_string(run))));
  }

  void expect_to_hear_of(uint64_t run, Terminal& terminal, const Side& side) {
    EXPECT_THAT(runs_told(terminal, side), testing::Optional(Contains(run)));
  }

  /// The partition ends. Only one of the few returns, with the run's files and no record or entry.
  void return_with_only_files() {
    for (const size_t node : few) {
      cluster.machine(node).cut_power();
      remove_folder(node, "keeper/");
    }
    remove_folder(few[0], entries_folder);
    cluster.world.run_for(1min);  // What they had sent is no longer on its way.
    cluster.world.heal();
    cluster.machine(few[0]).start();
    cluster.world.run_for(10s);
  }

  void remove_folder(size_t node, std::string_view folder) {
    sim::Drive::Image image = cluster.machine(node).drive().durable();
    std::erase_if(image, [&](const auto& file) { return file.first.starts_with(folder); });
    cluster.machine(node).drive().restore(image);
  }

  static constexpr size_t nodes = 5;
  const Side most{0, 1, 2}, few{3, 4}, all{0, 1, 2, 3, 4};
  SmallCluster cluster{nodes, {}, SmallCluster::Keepers::agreed};
  sim::Machine& operators = cluster.world.add_client("operator");
  Terminal traveller{cluster.world.add_client("traveller")};
  Terminal stranger{cluster.world.add_client("stranger")};
};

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

TEST_P(TwoSides, ARunWhoseFilesHaveReturnedIsNotDeniedWhileItsEntryIsAway) {
  const uint64_t run = finish_a_run(traveller, few);
  return_with_only_files();
  expect_to_wait_for(run, stranger, all);
  cluster.machine(few[1]).start();
  expect_to_hear_of(run, stranger, all);
}

TEST_P(TwoSides, ARunThatIsOnNoNodeIsGivenUpByAnOperatorIfAClientKnowsOfIt) {
  const uint64_t run = finish_a_run(traveller, few);
  return_with_only_files();
  Terminal& asker = GetParam() == 0 ? stranger : traveller;
  expect_to_wait_for(run, asker, all);
  remove_folder(few[1], entries_folder);
  cluster.machine(few[1]).start();
  if (&asker == &traveller) {
    expect_to_wait_for(run, asker, all);
    recover(all, {});
  }
  EXPECT_TRUE(runs_told(asker, all));

  cluster.machine(few[1]).cut_power();
  cluster.world.run_for(20s);
  cluster.machine(few[0]).restart();
  cluster.world.run_for(20s);
  EXPECT_TRUE(runs_told(asker, all));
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

TEST_P(TwoSides, ANewWatchIsNotGivenAnEarlierRunForTheLatest) {
  const Side &here = GetParam() == 0 ? most : few, &there = GetParam() == 0 ? few : most;
  finish_a_run(traveller, there);
  bool has_ended = false;
  command(traveller, here).watch({.ended = [&](const auto&) { has_ended = true; }});
  EXPECT_FALSE(cluster.world.run_until([&] { return has_ended; }, 1min));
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
}  // namespace halo
