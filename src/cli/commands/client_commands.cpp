// halo submit, watch, stop, drain and forget: what a user asks of a running cluster.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "access/cluster_connection.hpp"
#include "access/opened_run.hpp"
#include "access/run_folder.hpp"
#include "base/checksum.hpp"
#include "batch/job_clients.hpp"
#include "checkpoint/hold.hpp"
#include "cli/commands/commands.hpp"
#include "cli/consent.hpp"
#include "cli/options/cluster_flags.hpp"
#include "cli/options/run_flags.hpp"
#include "cli/shown_status.hpp"
#include "cluster/identity.hpp"
#include "keeper/cluster_file.hpp"
#include "output/archive.hpp"
#include "scenario/run_options.hpp"

namespace halo::cli {
namespace {

struct SubmitOptions {
  ScenarioOptions scenario;
  EngineOptions engine;
  ClusterOptions cluster;
  std::string name;
  uint32_t wait_for_nodes = 0;
  bool forget_earlier = false, any_owner = false, watch = false, json = false;
};

bool are_files_of_one_cluster(const std::string& one, const std::string& other) {
  std::error_code unreadable;
  return std::filesystem::is_regular_file(one, unreadable) &&
         std::filesystem::is_regular_file(other, unreadable) &&
         read_cluster_file(one).identity == read_cluster_file(other).identity;
}

/// The same for the cluster that is given the run, by whichever file it is named.
std::string place_of_origin(const ScenarioOptions& scenario) {
  const std::string place =
      scenario.from_own_cluster ? "" : std::filesystem::weakly_canonical(scenario.from).string();
  return scenario.from_run == 0 ? place : fmt::format("{}{}{}", place, '\0', scenario.from_run);
}

/// Of all that the command gives, and nothing that it takes from the run that --from names.
uint64_t fingerprint_of_command(const ScenarioOptions& scenario, const Submission& submission) {
  RunIdentity given(submission.plugin, submission.definition);
  RunIdentity::Parts parts{RunIdentity::Part::values, RunIdentity::Part::recording};
  if (!scenario.model.model.empty()) parts.insert({RunIdentity::Part::code, RunIdentity::Part::build});
  if (scenario.seed) parts.insert(RunIdentity::Part::seed);
  std::erase_if(given.values,
                [&](const auto& value) { return !scenario.model.settings().contains(value.first); });
  RunDefinition rest = without_identity(submission.definition);
  rest.clear_meter_reach();
  const std::string text =
      fmt::format("{} {} {} {}", fingerprint_of(given, parts), checksum(view_of(canonical_bytes(rest))),
                  scenario.from_step ? fmt::to_string(*scenario.from_step) : "-", place_of_origin(scenario));
  return checksum(view_of(text)) | 1;
}

/// The cluster answers a repeated submission with the run that it made, whatever has been done with that
/// since.
void require_same_end(const RunStatus& run, uint64_t steps) {
  const RunDefinition& now = run.definition();
  if (asked_steps_of(now) == steps && !now.has_passed_ending()) return;
  throw BadInput(fmt::format(
      "the same command has made run {0}, but that has since been resumed to step {1}{2}: follow it with "
      "`halo "
      "watch --run {0}`, or give another --name for a new run",
      run.run(), asked_steps_of(now), now.has_passed_ending() ? ", past the model's own ending" : ""));
}

/// The commands that follow a submission, such as `halo export`, mean the latest run.
void make_latest(ClusterConnection& connection, uint64_t id, const std::vector<std::string>& respelt,
                 EventPrinter& printer) {
  const auto run =
      connection.ask<RunStatus>([&](Client& client, auto done) { client.make_latest(id, done, respelt); });
  if (!run.has_latest_run()) return;
  printer.warning(
      fmt::format("run {} is active, so other commands must now name their run. For this one, give --run {}.",
                  run.latest_run(), id));
}

void submit(const SubmitOptions& given) {
  SubmitOptions options = given;
  options.scenario.from_own_cluster =
      are_files_of_one_cluster(options.scenario.from, options.cluster.cluster);
  // Clients that repeat one command do not wait for each other either: the first one's run is theirs too.
  Hold::reader = checksum(view_of(
      fmt::format("{} {} {}", options.scenario.steps, options.name, place_of_origin(options.scenario))));
  options.scenario.from_timeout_s = options.cluster.timeout_s;
  if (options.scenario.from_own_cluster) options.scenario.from_via = options.cluster.via;
  EventPrinter printer(options.json);
  Submission submission = options.scenario.prepare(printer);
  options.engine.write_to(submission.definition);
  submission.definition.set_name(options.name);
  submission.definition.set_wait_for_nodes(options.wait_for_nodes);
  submission.forget_earlier_runs = options.forget_earlier;
  if (!options.scenario.from.empty())
    submission.command = fingerprint_of_command(options.scenario, submission);

  ClusterConnection connection(options.cluster, printer);
  if (options.forget_earlier) batch::heed_archives_of_job(options.cluster, connection);
  batch::require_open_job(options.cluster);
  const RunDefinition asked = submission.definition;
  RunStatus run;
  with_consent(connection, options.any_owner, [&] {
    Submission attempt = submission;
    submission.next_chunk = submission.read_again ? nullptr : submission.next_chunk;  // it may be used up
    run = connection.ask<RunStatus>(
        [&](Client& client, auto done) { client.submit(std::move(attempt), done); });
  });
  require_same_end(run, options.scenario.steps);
  if (run.is_repeat() || run.has_latest_run())
    make_latest(connection, run.run(), respelt_by(run.definition(), asked), printer);
  printer.submitted(run);
  printer.expect(run.definition());
  if (options.watch) connection.follow({.run = run.run()}, &run.definition());
}

struct ChosenRunOptions {
  ClusterOptions cluster;
  uint64_t run = 0;
  uint64_t from_step = 0;
  bool at_once = false, any_owner = false;
  bool json = false;
};

/// How far a watch has got, so that it can go on from another source.
struct Told {
  std::optional<uint64_t> step;  ///< the last that was saved
  size_t recoveries = 0;         ///< since then

  /// Is given the other source's events in order, and is used up by those that were told.
  bool is_news(bool is_saved, uint64_t its_step) {
    if (step && (!is_saved || its_step < *step)) return false;
    if (std::exchange(step, std::nullopt) == its_step) return false;
    if (is_saved) recoveries = 0;
    if (recoveries == 0) return true;
    --recoveries;
    return false;
  }
};

void watch_at_rest(const ChosenRunOptions& options, Told told, const RunDefinition* asked,
                   EventPrinter& printer) {
  const std::shared_ptr<SavedRun> run = OpenedRun({.place = options.cluster, .run = options.run}).saved();
  printer.expect(run->definition());
  run->for_each_event([&](const RunEvent& news) {
    const uint64_t step = news.has_saved() ? news.saved().step() : news.recovery().from_step();
    if (step < options.from_step || !told.is_news(news.has_saved(), step)) return;
    news.has_saved() ? printer.saved(news.saved()) : printer.recovery(news.recovery());
  });
  const RunStatus status =
      is_archive(options.cluster.cluster) ? status_of_archive(run->metadata()) : status_of(run->metadata());
  if (asked != nullptr) require_asked_end(status, *asked);
  printer.ended(status);
}

void watch_until(ChosenRunOptions options, const RunDefinition* asked) {
  EventPrinter printer(options.json, /*timed=*/false);
  Told told;
  options.cluster.watches = true;
  if (is_archive(options.cluster.cluster)) return watch_at_rest(options, told, asked, printer);
  try {
    ask_whichever_cluster(options.cluster, printer, [&](ClusterConnection& connection) {
      const RunStatus run = connection.status_of_run(options.run);
      options.run = run.run();
      printer.expect(run.definition());
      connection.follow({.run = run.run(),
                         .from_step = told.step.value_or(options.from_step),
                         .saved = [&](const SavedStep& saved) { told = {saved.step()}; },
                         .recovery = [&](const Rollback&) { ++told.recoveries; }},
                        asked, std::bind_front(&Told::is_news, told));
    });
  } catch (const RunAtRest&) {
    watch_at_rest(options, told, asked, printer);
  }
}

void watch(const ChosenRunOptions& options) { watch_until(options, nullptr); }

void stop(const ChosenRunOptions& options) {
  EventPrinter printer(options.json);
  try {
    ClusterConnection connection(options.cluster, printer);
    RunStatus run;
    with_consent(connection, options.any_owner, [&] {
      run = connection.ask<RunStatus>(
          [&](Client& client, auto done) { client.stop(options.run, done, options.at_once); });
    });
    if (run.phase() == RUN_ACTIVE)
      throw std::runtime_error(fmt::format("run {} did stop, but has been resumed since", run.run()));
    printer.stopped(run);
  } catch (const RunAtRest&) {
    printer.stopped(RunFolder::existing(options.cluster.cluster).status_at_rest());
  }
}

void forget(const ChosenRunOptions& options) {
  EventPrinter printer(false);
  ClusterConnection connection(options.cluster, printer);
  batch::heed_archives_of_job(options.cluster, connection);
  with_consent(connection, options.any_owner, [&] {
    connection.ask<ClusterStatus>([&](Client& client, auto done) { client.forget(options.run, done); });
  });
  fmt::print("Run {} and its saved steps are deleted.\n", options.run);
}

struct DrainOptions {
  ClusterOptions cluster;
  std::string node;
  uint32_t within_seconds = 0;
};

void drain(const DrainOptions& options) {
  EventPrinter printer(false);
  ClusterConnection(options.cluster, printer).ask<ClusterStatus>([&](Client& client, auto done) {
    client.drain(options.node, done,
                 options.within_seconds != 0 ? std::optional<double>(options.within_seconds) : std::nullopt);
  });
  fmt::print("{} holds nothing that the cluster needs. It may be shut down, and its disk wiped.\n",
             options.node);
}

void add_submit(CLI::App& app) {
  auto [command, options] = add_command(
      app, "submit", "Start a run on a cluster; repeating the command is safe",
      "halo submit cortex --cluster cluster.toml --seed 1 --steps 1000 --set scale=50 --watch", submit);
  add_options(command, options.scenario);
  add_options(command, options.cluster);
  command.add_option("--name", options.name, "Tells apart runs that are otherwise the same");
  add_number(command, "--nodes", options.wait_for_nodes, "Wait for this many nodes before the first step", 1,
             1000000);
  // Off, since it deletes results. It frees their room on the disks and in the metadata; how much was not
  // measured. Turn it on once the earlier runs are archived, or not wanted. See
  // journal/bugs/l6-repeated-submit.md.
  command.add_flag("--forget-earlier", options.forget_earlier, "Delete earlier runs and their saved steps");
  add_any_owner_flag(command, options.any_owner);
  // Off, since a run needs no client, and a batch script must get on. It spares a second command, and the
  // exit code becomes the run's; nothing was measured. Turn it on to wait for the result. See
  // journal/bugs/l7-job-discards-results.md.
  command.add_flag("--watch", options.watch, "Then follow the run, as `halo watch` does");
  add_options(command, options.engine);
  add_json_flag(command, options.json);
}

void add_run_choice(CLI::App& command, ChosenRunOptions& options) {
  add_options(command, options.cluster, /*positional=*/true);
  add_number(command, "--run", options.run, "Which run (default: the latest)", 1);
  add_json_flag(command, options.json);
}

}  // namespace

void watch_folder(const std::filesystem::path& folder, uint64_t run, const RunDefinition& asked, bool json) {
  watch_until({.cluster = {.cluster = folder}, .run = run, .json = json}, &asked);
}

void add_client_commands(CLI::App& app) {
  add_submit(app);

  auto [watcher, watched] = add_command(app, "watch", "Print a run's saved steps, in order, until it ends",
                                        "halo watch --cluster cluster.toml --from 500 --json", watch);
  add_run_choice(watcher, watched);
  add_number(watcher, "--from", watched.from_step, "Leave out steps before this one");

  auto [stopper, stopped] = add_command(app, "stop", "Save the step that a run has reached, and stop it",
                                        "halo stop --cluster cluster.toml", stop);
  add_run_choice(stopper, stopped);
  // Off, since it gives up steps. It spares the wait for a step and a save, which was not measured. Turn it
  // on if a rule never returns, or those steps are not wanted. See journal/runaway-rules.md.
  stopper.add_flag("--now", stopped.at_once, "Do not save first: give up the steps since the last saved one");
  add_any_owner_flag(stopper, stopped.any_owner);

  auto [drainer, drained] =
      add_command(app, "drain", "Move a node's work and copies away, so that it can leave",
                  "halo drain host7:7400 --cluster cluster.toml", drain);
  drainer.add_option("node", drained.node, "Its name or address")->required();
  add_number(drainer, "--within", drained.within_seconds,
             "Seconds until the machine goes; the run may pause to meet that", 1, 86'400);
  add_options(drainer, drained.cluster);

  auto [forgetter, forgotten] =
      add_command(app, "forget", "Delete a run that has ended, with its saved steps",
                  "halo forget --cluster cluster.toml --run 1", forget);
  add_options(forgetter, forgotten.cluster);
  add_number(forgetter, "--run", forgotten.run, "Which run; `halo status` lists them", 1)->required();
  add_any_owner_flag(forgetter, forgotten.any_owner);
}

}  // namespace halo::cli
