// halo profile: where the time goes, in a model that it runs here, or in a run that is going on.
#include <condition_variable>
#include <random>
#include <thread>

#include "access/cluster_connection.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/cluster_flags.hpp"
#include "cli/options/run_flags.hpp"
#include "cluster/profile.hpp"
#include "cluster/timing.hpp"
#include "local/unsaved_run.hpp"
#include "report/profile_text.hpp"
#include "watchdog/rule_watchdog.hpp"

namespace halo::cli {
namespace {

struct ProfileOptions {
  ScenarioOptions scenario;
  size_t threads = 0;
  ClusterOptions cluster{.only_looks = true};
  std::optional<uint64_t> seconds;
  bool json = false;
};

Profile profile_of_model(const ProfileOptions& options, EventPrinter& printer) {
  if (options.seconds) throw BadInput("--seconds is for a run that is going on; give a model --steps");
  if (options.scenario.steps == 0) throw BadInput("--steps is required to profile a model");
  const ReportedPrinting printing(printer);
  ScenarioOptions asked = options.scenario;
  if (!asked.seed && asked.from.empty()) asked.seed = 1;
  const Submission scenario = asked.prepare(printer, ScenarioOptions::Purpose::run, {options.threads});
  NodeOptions node;
  node.threads = options.threads != 0 ? options.threads : usable_cores();
  node.memory_limit_bytes = usable_memory_bytes();
  RuleWatchdog::guard_command(
      node, {.model = scenario.model, .rule_timeout = rule_timeout_of(scenario.definition)});

  Sampler sampler;
  {
    const std::jthread collector([&](const std::stop_token& stop) {
      std::mutex mutex;
      std::unique_lock lock(mutex);
      for (std::condition_variable_any woken; !stop.stop_requested(); sampler.collect())
        woken.wait_for(lock, stop, 1s, [] { return false; });
    });
    run_unsaved(scenario, node, [](const SavedStep&) {});
  }
  return ProfileNames(*scenario.model).describe(sampler.take(), node.threads);
}

Profile profile_of_run(const ProfileOptions& options, EventPrinter& printer) {
  if (options.scenario.steps != 0 || options.threads != 0 || options.scenario.seed ||
      !options.scenario.model.assignments.empty())
    throw BadInput(
        "a run that is going on is profiled as it is: leave out --steps, --seed, --set and --threads");
  ClusterConnection connection(options.cluster, printer);
  ProfileOrder order;
  std::random_device random;
  order.set_id(uint64_t{random()} << 32 | random());
  order.set_seconds(static_cast<double>(options.seconds.value_or(5)));
  return connection.ask<Profile>([&](Client& client, auto done) { client.profile(order, done); });
}

void profile(const ProfileOptions& options) {
  reserve_standard_output();
  EventPrinter printer(/*json=*/false);
  const bool has_model = !options.scenario.model.model.empty() || !options.scenario.from.empty();
  if (!has_model && options.cluster.cluster.empty())
    throw BadInput(
        "name a model, or give --cluster the folder or the cluster file of a run that is going on");
  const Profile taken = has_model ? profile_of_model(options, printer) : profile_of_run(options, printer);
  print_text(options.json ? profile_json(taken) : profile_text(taken));
}

}  // namespace

void add_profile_command(CLI::App& app) {
  auto [command, options] = add_command(
      app, "profile", "Show where the time goes, in a model or in a run that is going on",
      "halo profile colony.py --steps 200\n  halo profile --cluster runs/a --seconds 10", profile);
  add_options(command, options.scenario);
  command.get_option("--steps")->required(false);
  command.get_option("--seed")->description("Default: 1");
  command.remove_option(command.get_option("--save-every"));
  add_number(command, "--threads", options.threads, "Default: all cores", 1, most_threads);
  add_options(command, options.cluster, /*positional=*/false);
  command.get_option("--cluster")
      ->required(false)
      ->description("In place of a model: a cluster file, or the folder of a run on this machine");
  add_number(command, "--seconds", options.seconds, "For how long its nodes are sampled (default: 5)", 1,
             longest_profile_seconds);
  add_json_flag(command, options.json);
}

}  // namespace halo::cli
