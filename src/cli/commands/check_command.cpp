// halo check: runs a model in several ways on this machine, and compares every step with the reference.
#include <fmt/format.h>

#include <csignal>

#include "base/scratch_folder.hpp"
#include "cli/commands/commands.hpp"
#include "cli/connection.hpp"
#include "cli/local/local_cluster.hpp"
#include "cli/options/run_options.hpp"
#include "reference/reference.hpp"

namespace halo::cli {
namespace {

struct Trial {
  std::string name;
  LocalResources resources;
  EngineOptions engine;
};

std::vector<Trial> trials() {
  return {
      {"1 node, no vector instructions", {1, 1}, {.simd = "scalar"}},
      {"1 node of 4 threads, small blocks", {1, 4}, {.block_agents = 64}},
      {"3 nodes, raw halos", {3, 1}, {.codec = "raw"}},
      {"5 nodes of 2 threads, random layouts", {5, 2}, {.codec = "delta", .random_layout_every = 4}},
  };
}

struct CheckOptions {
  ScenarioOptions scenario{.seed = 1, .steps = 20, .save_every = 1};
  uint64_t most_agents = 200000;
};

/// The digest of each state, from the first.
std::vector<std::string> expected_digests(const Submission& submission, uint64_t most_agents) {
  Reference reference(submission.model, submission.definition.seed());
  reference.generate(true, most_agents);
  std::vector<std::string> digests;
  for (;; reference.step()) {
    if (reference.ledger().agents > most_agents) {
      throw BadInput(fmt::format(
          "the model has over {} agents in step {}; make it smaller with --set, or raise --most-agents",
          most_agents, reference.ledger().step));
    }
    digests.push_back(reference.digest().hex());
    if (reference.ledger().step == submission.definition.steps() || reference.ended()) return digests;
  }
}

/// What went wrong, or nothing.
std::string run_trial(const Trial& trial, Submission submission, const std::vector<std::string>& expected) {
  trial.engine.write_to(submission.definition);
  submission.definition.set_share_machines(true);
  const ScratchFolder scratch;
  Reporter reporter(false);
  LocalCluster cluster(RunFolder::unused(scratch.path()), trial.resources, reporter);
  Connection connection(cluster.file(), {}, reporter);
  cluster.supervise(connection.loop());
  for (const int signal : {SIGINT, SIGTERM}) {
    connection.loop().on_signal(signal, [] { throw std::runtime_error("interrupted"); });
  }

  std::string problem;
  const auto compare = [&](const SavedStep& saved) {
    if (problem.empty() && saved.digest() != expected.at(saved.step())) {
      problem = fmt::format("first differs from the reference in step {}", saved.step());
    }
  };
  connection.ask<RunStatus>([&](Client& client, auto done) { client.submit(std::move(submission), done); });
  const auto end = connection.ask<RunStatus>([&](Client& client, auto done) {
    client.watch(
        {.saved = compare, .recovery = [](const Rollback&) {}, .progress = [](uint64_t) {}, .ended = done});
  });
  if (problem.empty() && end.phase() != RUN_DONE) return "failed: " + end.reason();
  return problem;
}

void check(const CheckOptions& options) {
  const Submission submission = options.scenario.prepare();
  const std::vector<std::string> expected = expected_digests(submission, options.most_agents);
  bool all_agree = true;
  for (const Trial& trial : trials()) {
    const std::string problem = run_trial(trial, submission, expected);
    fmt::print("{:<38} {}\n", trial.name, problem.empty() ? "equals the reference in every step" : problem);
    std::fflush(stdout);
    all_agree = all_agree && problem.empty();
  }
  if (all_agree) return;
  throw std::runtime_error(
      "the model's results depend on how it is run. Look for a global, static or mutable variable that a "
      "rule "
      "changes, and for reads of uninitialised memory; docs/semantics.md lists the usual causes");
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "check", "Run a small case of a model on several layouts, against the reference",
                  "halo check my_model.cpp --set cells=5000 --steps 50", check);
  options.scenario.model.add_to(command);
  add_number(command, "--seed", options.scenario.seed, "Decides every random number (default 1)");
  add_number(command, "--steps", options.scenario.steps, "The last step (default 20)", 1, most_steps);
  add_number(command, "--most-agents", options.most_agents,
             "Refuse a larger case than this (default 200000)");
}

}  // namespace halo::cli
