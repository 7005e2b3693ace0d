// halo observe: a run that saves nothing, and prints its observables.
#include "cli/commands/commands.hpp"
#include "cli/memory_limit.hpp"
#include "cli/options/run_flags.hpp"
#include "host/machine.hpp"
#include "local/unsaved_run.hpp"
#include "model/description.hpp"
#include "output/observables.hpp"
#include "scenario/run_options.hpp"
#include "watchdog/rule_watchdog.hpp"

namespace halo::cli {
namespace {

struct ObserveOptions {
  ScenarioOptions scenario;
  size_t threads = 0;
  uint64_t memory_limit_bytes = 0;
  uint32_t rule_timeout_seconds = 0;
  bool with_labels = false, only_checks = false;
};

void observe(const ObserveOptions& options) {
  reserve_standard_output();
  EventPrinter printer(/*json=*/false);
  const ReportedPrinting printing(printer);
  Submission scenario = options.scenario.prepare(printer, ScenarioOptions::Purpose::run,
                                                 {options.threads, options.memory_limit_bytes});
  if (options.only_checks) return;
  scenario.definition.set_rule_timeout_seconds(options.rule_timeout_seconds);
  NodeOptions node;
  node.threads = options.threads != 0 ? options.threads : usable_cores();
  node.memory_limit_bytes =
      options.memory_limit_bytes != 0 ? options.memory_limit_bytes : usable_memory_bytes();
  keep_within_memory_limit(node);
  RuleWatchdog::guard_command(
      node, {.model = scenario.model, .rule_timeout = rule_timeout_of(scenario.definition)});

  printer.expect(scenario.definition);
  ObservablesCsv csv(print_text, TimeAxis(description_of_run(scenario.plugin)));
  if (options.with_labels) csv.add_labels(scenario.model->world);
  csv.add(past_in(scenario.plugin));
  run_unsaved(scenario, node, [&](const SavedStep& rows) {
    if (!rows.ledger().empty()) printer.warn_of_result(rows);
    csv.add(rows);
  });
  csv.finish(scenario.model->world);
}

}  // namespace

void add_observe_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "observe", "Run a model without saving it, and print its observables as CSV",
                  "halo observe epidemic --seed 1 --steps 1000 > measles.csv", observe);
  add_options(command, options.scenario);
  command.remove_option(command.get_option("--save-every"));
  add_number(command, "--threads", options.threads, "Default: all cores", 1, most_threads);
  add_bytes(command, "--memory-limit", options.memory_limit_bytes, "Such as 3GiB (default: the machine's)");
  add_number(command, "--rule-timeout", options.rule_timeout_seconds, "As for `halo run`", 1, 10'000'000);
  // Off, since most readers of CSV take the first line for the columns' names. It changes no speed. Turn it
  // on to label a plot. See journal/units-and-names.md.
  command.add_flag("--labels", options.with_labels, "Begin with a line that has the units");
  // For halosim.sweep, which refuses bad values before it begins any run.
  command.add_flag("--only-check", options.only_checks)->group("");
}

}  // namespace halo::cli
