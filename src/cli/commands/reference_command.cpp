// halo reference: the oracle, with the same events as a run.
#include <algorithm>
#include <chrono>

#include "cli/commands/commands.hpp"
#include "cli/options/run_flags.hpp"
#include "model/load.hpp"
#include "output/recorded/archived.hpp"
#include "recording/options.hpp"
#include "reference/reference.hpp"
#include "report/event_printer.hpp"
#include "scenario/run_options.hpp"

namespace halo::cli {
namespace {

using Clock = std::chrono::steady_clock;
constexpr auto progress_interval = std::chrono::milliseconds(250);

struct ReferenceOptions {
  ScenarioOptions scenario;
  std::string record_to;
  bool json = false;
};

void append_row(const Reference& reference, SavedStep& state) {
  const Reference::Ledger& ledger = reference.ledger();
  LedgerRow& row = *state.add_ledger();
  row.set_step(ledger.step);
  row.set_agents(ledger.agents);
  row.set_births(ledger.births);
  row.set_deaths(ledger.deaths);
  for (const Observations::Value& value : reference.observations().values()) {
    row.mutable_observed()->Add(value.numbers.begin(), value.numbers.end());
    if (state.ledger_size() > 1) continue;
    SavedStep::Observable& observable = *state.add_observables();
    observable.set_name(value.name);
    observable.set_numbers(value.numbers.size());
  }
}

void set_step_times(std::vector<double> step_ms, Figures& figures) {
  if (step_ms.empty()) return;
  std::ranges::sort(step_ms);
  figures.set_step_ms_p50(step_ms[step_ms.size() / 2]);
  figures.set_step_ms_p99(step_ms[step_ms.size() * 99 / 100]);
  figures.set_step_ms_max(step_ms.back());
}

class ReferenceRun {
 public:
  ReferenceRun(Reference& reference, EventPrinter& printer) : reference_(reference), printer_(printer) {}

  void step() {
    const auto start = Clock::now();
    reference_.step();
    const auto end = Clock::now();
    step_ms_.push_back(std::chrono::duration<double, std::milli>(end - start).count());
    updates_ += reference_.ledger().agents;
    append_row(reference_, unreported_);
    if (end < next_progress_) return;
    printer_.progress(reference_.ledger().step);
    next_progress_ = end + progress_interval;
  }

  void report_state() {
    status_.set_saved_step(reference_.ledger().step);
    status_.set_agents(reference_.ledger().agents);
    status_.set_digest(reference_.digest().hex());
    unreported_.set_step(status_.saved_step());
    unreported_.set_agents(status_.agents());
    unreported_.set_digest(status_.digest());
    printer_.state(unreported_);
    unreported_.Clear();
  }

  void finish() {
    report_state();
    Figures& figures = *status_.mutable_figures();
    figures.set_updates(updates_);
    figures.set_imbalance_median(1);
    figures.set_imbalance_worst(1);
    set_step_times(step_ms_, figures);
    printer_.done(status_);
  }

 private:
  Reference& reference_;
  EventPrinter& printer_;
  SavedStep unreported_;
  RunStatus status_;
  std::vector<double> step_ms_;
  uint64_t updates_ = 0;
  Clock::time_point next_progress_ = Clock::now() + progress_interval;
};

void run_reference(const ReferenceOptions& options) {
  EventPrinter printer(options.json);
  const ReportedPrinting printing(printer);
  const Submission scenario = options.scenario.prepare(printer, ScenarioOptions::Purpose::reference);
  const RunDefinition& definition = scenario.definition;
  Reference reference(scenario.model, seed_of(definition));
  reference.generate(!scenario.next_chunk);
  if (scenario.next_chunk) {
    for (Bytes chunk; !(chunk = scenario.next_chunk()).empty();) {
      reference.load(unpack(scenario.model->world, chunk), definition.first_step());
    }
  }

  std::optional<RecordingArchive> recording;
  if (!options.record_to.empty()) {
    if (!definition.has_recording())
      throw BadInput("--record-to needs --frames, --lineage, or a model with tables");
    reference.record(plan_recording(scenario.model->world, definition.recording()));
    recording.emplace(options.record_to, definition, scenario.plugin);
    recording->add(definition.first_step(), reference.take_recorded());
  }

  printer.expect(definition);
  ReferenceRun run(reference, printer);
  for (uint64_t step = definition.first_step() + 1; step <= definition.steps(); ++step) {
    run.step();
    if (recording) recording->add(step, reference.take_recorded());
    if (reference.ended()) break;
    const bool would_save = definition.save_every() != 0 && step % definition.save_every() == 0;
    if (would_save && step != definition.steps()) run.report_state();
  }
  if (recording) recording->finish();
  run.finish();
}

}  // namespace

void add_reference_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "reference", "Run the plain single-threaded program that every run must equal",
                  "halo reference epidemic --seed 1 --steps 1000", run_reference);
  add_options(command, options.scenario);
  command
      .add_option("--record-to", options.record_to,
                  "A new folder for what is recorded; without it, nothing is")
      ->type_name("DIR");
  add_json_flag(command, options.json);
}

}  // namespace halo::cli
