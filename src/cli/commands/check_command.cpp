// halo check: runs a model in several ways on this machine, as another compiler builds it, and if it is
// written in Python under CPython. It compares every step with the reference.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <csignal>

#include "access/cluster_connection.hpp"
#include "access/opened_run.hpp"
#include "base/scratch_folder.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/model_flags.hpp"
#include "local/local_cluster.hpp"
#include "model/load.hpp"
#include "model/parameters.hpp"
#include "model/python.hpp"
#include "model/resolve.hpp"
#include "output/recorded/series.hpp"
#include "recording/options.hpp"
#include "reference/reference.hpp"
#include "scenario/run_options.hpp"

namespace halo::cli {
namespace {

constexpr const char* agreement = "equals the reference in every step";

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
  std::string other_compiler;
};

/// What a run tells of one step.
struct Result {
  std::string digest;
  uint64_t births = 0, deaths = 0;
  std::vector<double> observed;
  uint64_t agents = 0;         ///< the digest covers it
  std::string digest_of_rows;  ///< those that the step has recorded, which no digest of a state covers

  /// Call it once for each state.
  static Result of(Reference& reference) {
    const auto numbers = reference.observations().numbers();
    Digest rows;
    for (const CompressedChunk& chunk : reference.take_recorded().take_chunks(true)) rows += chunk.digest;
    return {reference.digest().hex(),         reference.ledger().births, reference.ledger().deaths,
            {numbers.begin(), numbers.end()}, reference.ledger().agents, rows.hex()};
  }

  /// As in the digest, all NaNs are alike, and 0 is not -0.
  bool operator==(const Result& other) const {
    const auto bits = [](double number) {
      return std::isnan(number) ? UINT64_MAX : std::bit_cast<uint64_t>(number);
    };
    return digest == other.digest && digest_of_rows == other.digest_of_rows && births == other.births &&
           deaths == other.deaths && std::ranges::equal(observed, other.observed, {}, bits, bits);
  }
};

void begin_check(Reference& reference, const Submission& submission, uint64_t most_agents) {
  const RunDefinition& definition = submission.definition;
  if (definition.has_recording())
    reference.record(plan_recording(submission.model->world, definition.recording()));
  reference.generate(true, most_agents);
}

/// Adds the result of each step, from the first state on. Also gives the warnings that a run would.
void add_expected_results(const Submission& submission, uint64_t most_agents, EventPrinter& printer,
                          std::vector<Result>& results) {
  const RunDefinition& definition = submission.definition;
  Reference reference(load_plain_build(submission.plugin, settings_of(definition)), definition.seed());
  begin_check(reference, submission, most_agents);
  SavedStep first;
  first.set_agents(reference.ledger().agents);
  printer.warn_of_result(first);
  for (;; reference.step()) {
    if (reference.ledger().agents > most_agents) {
      throw BadInput(fmt::format(
          "the model has over {} agents in step {}; make it smaller with --set, or raise --most-agents",
          most_agents, reference.ledger().step));
    }
    results.push_back(Result::of(reference));
    if (reference.ledger().step == definition.steps() || reference.ended()) break;
  }
}

/// Of the run that has ended in `folder`. Gives what went wrong, or nothing.
std::string compare_rows(const std::filesystem::path& folder, const std::vector<Result>& expected) {
  const std::shared_ptr<SavedRun> run = OpenedRun({.place = {folder}}).saved();
  const RecordPlanPtr plan = record_plan_of(*run);
  std::vector<Digest> digests(expected.size());
  for (uint32_t number = 0; number < plan->series.size(); ++number) {
    const RecordedSeries series(*run, plan->series[number].name);
    for (uint64_t step = 0; step < expected.size(); ++step) {
      series.for_each_chunk(step, [&](const ChunkView& rows) {
        ChunkView as_stored{.kinds = std::vector<AgentColumns>(plan->model->world.kinds.size())};
        std::ranges::copy(rows.kinds, as_stored.kinds.begin() + plan->table_of(number, 0));
        digests[step] += digest_of(plan->model->world, as_stored);
      });
    }
  }
  for (uint64_t step = 0; step < expected.size(); ++step) {
    if (digests[step].hex() != expected[step].digest_of_rows)
      return fmt::format("first records other rows than the reference in step {}", step);
  }
  return "";
}

/// What went wrong, or nothing.
std::string run_trial(const Trial& trial, Submission submission, const std::vector<Result>& expected) {
  const bool records = submission.definition.has_recording();
  trial.engine.write_to(submission.definition);
  submission.definition.set_share_machines(true);
  const ScratchFolder scratch;
  EventPrinter printer(false);
  const FolderLock lock(scratch.path());
  LocalCluster cluster(RunFolder::unused(scratch.path()), lock, trial.resources, printer);
  ClusterConnection connection(cluster.file(), {}, printer);
  cluster.supervise(connection.loop());
  for (const int signal : {SIGINT, SIGTERM}) {
    connection.loop().on_signal(signal, [] { throw std::runtime_error("interrupted"); });
  }

  std::string problem;
  uint64_t last_step = 0;
  const auto compare = [&](const SavedStep& saved) {
    last_step = saved.step();
    if (!problem.empty()) return;
    const bool known = saved.step() < expected.size();
    const auto agrees = [&](const LedgerRow& row) {
      const Result& wanted = expected[row.step()];
      return wanted == Result{wanted.digest,
                              row.births(),
                              row.deaths(),
                              {row.observed().begin(), row.observed().end()},
                              0,
                              wanted.digest_of_rows};
    };
    if (!known || saved.digest() != expected[saved.step()].digest ||
        !std::ranges::all_of(saved.ledger(), agrees)) {
      problem = fmt::format("first differs from the reference in step {}", saved.step());
    }
  };
  connection.ask<RunStatus>([&](Client& client, auto done) { client.submit(std::move(submission), done); });
  const auto end = connection.ask<RunStatus>([&](Client& client, auto done) {
    client.watch(
        {.saved = compare, .recovery = [](const Rollback&) {}, .progress = [](uint64_t) {}, .ended = done});
  });
  if (problem.empty() && end.phase() != RUN_DONE) return "failed: " + end.reason();
  if (problem.empty() && last_step + 1 != expected.size())
    return fmt::format("ends early, in step {}", last_step);
  return problem.empty() && records ? compare_rows(scratch.path(), expected) : problem;
}

void print_row(const std::string& name, const std::string& verdict) {
  fmt::print("{:<38} {}\n", name, verdict);
  std::fflush(stdout);
}

/// Runs the reference on another compiler's build of the model. Returns false if the results differ.
bool compilers_agree(const CheckOptions& options, Submission submission, const std::vector<Result>& expected,
                     EventPrinter& printer) {
  const ModelOptions& model = options.scenario.model;
  const auto skip = [](const std::string& why) {
    print_row("another compiler", "not compared: " + why);
    return true;
  };
  if (!is_source(model.model)) return skip("that needs the model's source");
  const bool named = !options.other_compiler.empty();
  const std::optional<std::string> compiler = named ? options.other_compiler : other_compiler();
  if (!compiler) return skip("install both g++ and clang++, or give --other-compiler");
  try {
    submission.model = model.load(model.build(printer, *compiler));
  } catch (const BadInput& error) {
    if (named) throw;
    printer.warning(fmt::format("with {}, {}", *compiler, error.what()));
    return skip(*compiler + " cannot build the model");
  }

  std::string problem;
  uint64_t step = 0;
  try {
    Reference reference(submission.model, submission.definition.seed());
    begin_check(reference, submission, options.most_agents);
    while (Result::of(reference) == expected[step] && ++step < expected.size()) reference.step();
    if (step < expected.size()) problem = fmt::format("first differs from the reference in step {}", step);
  } catch (const ModelFailure& failure) {
    problem = fmt::format("failed: {}", failure.what());
  }
  print_row("built with " + *compiler, problem.empty() ? agreement : problem);
  return problem.empty();
}

/// As many steps as CPython does in a few seconds, or nothing if even one is too much.
std::optional<uint64_t> steps_for_cpython(const World& world, const std::vector<Result>& expected) {
  constexpr double most_updates = 50000, updates_for_a_voxel = 0.25;
  double voxels = 0, updates = 0;
  for (const GridSettings& grid : world.grids)
    voxels += 1.0 * grid.voxels[0] * grid.voxels[1] * grid.voxels[2];
  uint64_t steps = 0;
  for (; steps + 1 < expected.size(); ++steps) {
    updates += static_cast<double>(expected[steps].agents) + updates_for_a_voxel * voxels;
    if (updates > most_updates) return steps == 0 ? std::nullopt : std::optional(steps);
  }
  return steps;
}

/// Returns false if the translation's results differ from those of the Python itself.
bool cpython_agrees(const CheckOptions& options, const Submission& submission,
                    const std::vector<Result>& expected) {
  const ModelOptions& model = options.scenario.model;
  const auto verdict = [](const std::string& text, bool agrees) {
    print_row("CPython", text);
    return agrees;
  };
  if (!is_python(model.model) && !is_translation(model.model)) return true;
  const std::optional<uint64_t> steps = steps_for_cpython(submission.model->world, expected);
  if (!steps) return verdict("not compared: it is slow, so give fewer agents or voxels with --set", true);
  CaseForPython asked{.seed = options.scenario.seed.value(), .steps = *steps};
  for (const detail::Parameter& each : submission.model->parameters) {
    const bool is_data =
        each.type == detail::Parameter::Type::table || each.type == detail::Parameter::Type::image;
    if (is_data ? !each.dataset.empty() : model.settings().contains(each.name))
      asked.parameters[each.name] = numbers_of(each, model.settings().at(each.name), model.datasets());
  }
  try {
    const auto results = interpret_python(model.model, asked);
    for (uint64_t step = 0; step <= *steps; ++step) {
      const Result& wanted = expected[step];
      if (step >= results.size() || wanted != Result{results[step].digest, wanted.births, wanted.deaths,
                                                     step == 0 ? wanted.observed : results[step].observed, 0,
                                                     results[step].digest_of_rows})
        return verdict(fmt::format("first differs from the reference in step {}", step), false);
    }
  } catch (const BadInput& failure) {
    return verdict(fmt::format("failed:\n{}", failure.what()), false);
  }
  return verdict(*steps + 1 == expected.size()
                     ? agreement
                     : fmt::format("equals the reference up to step {}, where it stopped", *steps),
                 true);
}

void check(const CheckOptions& options) {
  EventPrinter printer(false);
  const Submission submission = options.scenario.prepare(printer);
  std::vector<Result> expected;
  try {
    add_expected_results(submission, options.most_agents, printer, expected);
  } catch (const ModelFailure&) {
    // The user now wants `print`, `pdb` and a traceback, so CPython runs the step that failed too.
    expected.emplace_back();
    cpython_agrees(options, submission, expected);
    throw;
  }
  const bool is_faithful = cpython_agrees(options, submission, expected);
  bool all_agree = true;
  for (const Trial& trial : trials()) {
    const std::string problem = run_trial(trial, submission, expected);
    print_row(trial.name, problem.empty() ? agreement : problem);
    all_agree = all_agree && problem.empty();
  }
  const bool portable = compilers_agree(options, submission, expected, printer);
  if (!all_agree) {
    throw std::runtime_error(
        "the model's results depend on how it is run. Look for a global, static or mutable variable that a "
        "rule changes, and for reads of uninitialised memory; docs/repeatable.md lists the usual causes. If "
        "there is none, suspect the compiler and its flags: the reference runs a plain build of the rules");
  }
  if (!is_faithful) {
    throw std::runtime_error(
        "the model's results under CPython are not those of its translation. Look for a global that is "
        "random, or "
        "that the file changes. If there is none, this is a bug in halo: please report it");
  }
  if (!portable) {
    throw std::runtime_error(
        "the model's results depend on the compiler. Look for undefined behaviour, and for uninitialised "
        "variables; docs/repeatable.md lists the usual causes");
  }
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "check", "Run a small case of a model on several layouts and two compilers",
                  "halo check my_model.cpp --set cells=5000 --steps 50", check);
  add_options(command, options.scenario.model);
  add_number(command, "--seed", options.scenario.seed, "Decides every random number (default 1)");
  add_number(command, "--steps", options.scenario.steps, "The last step (default 20)", 1);
  add_number(command, "--most-agents", options.most_agents,
             "Refuse a larger case than this (default 200000)");
  command
      .add_option("--other-compiler", options.other_compiler,
                  "Compare with this compiler's build (default: whichever of g++ and clang++ is not in use)")
      ->type_name("COMMAND");
}

}  // namespace halo::cli
