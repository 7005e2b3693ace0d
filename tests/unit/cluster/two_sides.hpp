// A cluster that is split, with a client on each side.
#pragma once

#include "cluster/metadata_file.hpp"
#include "cluster/timeline.hpp"
#include "keeper/recovery.hpp"
#include "small_cluster.hpp"

namespace halo::two_sides {

using testing::AnyOf;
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

  uint64_t begin_a_run(Terminal& terminal, const Side& side, uint64_t steps) {
    std::optional<Answer<RunStatus>> answer;
    command(terminal, side).submit({gossips(steps), bytes_of("gossips")}, [&](auto given) {
      answer = given;
    });
    cluster.await([&] { return answer.has_value(); });
    return answer.value().value.run();
  }

  /// As `halo submit` does for the run that the cluster began with.
  uint64_t repeat_first_submission(Terminal& terminal, const Side& side) {
    const uint64_t run = begin_a_run(terminal, side, 10);
    std::optional<Answer<RunStatus>> answer;
    command(terminal, side).make_latest(run, [&](auto given) { answer = given; });
    cluster.await([&] { return answer.has_value(); });
    return answer->refusal ? 0 : run;
  }

  void resume(Terminal& terminal, const Side& side, uint64_t steps) {
    std::optional<Answer<RunStatus>> answer;
    command(terminal, side).resume(0, steps, [&](auto given) { answer = given; });
    cluster.await([&] { return answer.has_value(); });
    EXPECT_FALSE(answer.value().refusal);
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

  /// The run that a command means if it names none, or nothing if it is refused.
  std::optional<uint64_t> latest_after_healing() {
    cluster.world.heal();
    cluster.world.run_for(1min);
    std::optional<Answer<RunCatalogue>> answer;
    command(traveller, all).catalogue(0, [&](auto given) { answer = given; });
    cluster.await([&] { return answer.has_value(); });
    return answer->refusal ? std::nullopt : std::optional(answer->value.run.id());
  }

  void expect_to_wait_for(uint64_t run, Terminal& terminal, const Side& side) {
    terminal.reasons_to_wait.clear();
    EXPECT_EQ(runs_told(terminal, side), std::nullopt);
    EXPECT_THAT(terminal.reasons_to_wait, Contains(HasSubstr(std::to_string(run))));
  }

  void expect_to_hear_of(uint64_t run, Terminal& terminal, const Side& side) {
    EXPECT_THAT(runs_told(terminal, side), testing::Optional(Contains(run)));
  }

  /// The machines that were named never hear of it.
  sim::Machine& add_node_to_the_few() {
    cluster.known.voters = addresses(few);
    sim::Machine& newcomer = cluster.add_node();
    for (const size_t node : most) cut(newcomer, cluster.machine(node));
    cluster.world.run_for(30s);
    cluster.known = {};
    return newcomer;
  }

  /// The partition ends. Only one of the few returns, with the run's files and no metadata or metadata file.
  void return_with_only_files() {
    for (const size_t node : few) {
      cluster.machine(node).cut_power();
      remove_folder(node, "keeper/");
    }
    remove_folder(few[0], metadata_files_folder);
    cluster.world.run_for(1min);  // What they had sent is no longer on its way.
    cluster.world.heal();
    cluster.machine(few[0]).start();
    cluster.world.run_for(10s);
  }

  /// The few save step 20, tell a new client of it, and go back to before it. Returns the last saved step
  /// that they then name to that client, if they answer before they can have saved it again.
  std::optional<uint64_t> step_told_after_losing_step_20() {
    Terminal user{cluster.world.add_client("user")};
    const auto slow_down = [&](double factor) {
      for (const size_t node : few) cluster.machine(node).faults.compute_slowdown = factor;
    };
    slow_down(1000);
    resume(user, few, 20);
    cluster.world.run_for(5s);
    std::map<size_t, sim::Drive::Image> disks;
    for (const size_t node : few) disks[node] = cluster.machine(node).drive().durable();
    slow_down(1);
    cluster.world.run_for(2min);
    const auto step_told = [&] {
      std::optional<uint64_t> step;
      command(user, few).status(
          [&](const Answer<ClusterStatus>& answer) { step = answer.value.runs(0).saved_step(); });
      cluster.world.run_until([&] { return step.has_value(); }, 1min);
      user.machine.crash();
      return step;
    };
    EXPECT_EQ(step_told(), 20);

    for (const size_t node : few) cluster.machine(node).cut_power();
    slow_down(1000);
    for (const size_t node : few) {
      cluster.machine(node).drive().restore(disks[node]);
      cluster.machine(node).start();
    }
    const std::optional<uint64_t> step = step_told();
    if (!step) {
      EXPECT_THAT(user.reasons_to_wait, Contains(HasSubstr("lacks saved step 20 of run")));
    }
    return step;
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

}  // namespace halo::two_sides
