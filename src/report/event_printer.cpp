#include "report/event_printer.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <google/protobuf/util/json_util.h>
#include <poll.h>
#include <unistd.h>
#include <cmath>

#include <atomic>
#include <nlohmann/json.hpp>
#include <system_error>

#include "base/error.hpp"

namespace halo {
namespace {

using Json = nlohmann::ordered_json;

const auto command_start = std::chrono::steady_clock::now();
std::atomic<double> seconds_of_compiling = 0;

double seconds_since_start() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - command_start).count();
}

Json ledger_of(const SavedStep& saved) {
  Json rows = Json::array();
  for (const LedgerRow& row : saved.ledger()) {
    rows.push_back(
        {{"step", row.step()}, {"agents", row.agents()}, {"births", row.births()}, {"deaths", row.deaths()}});
  }
  return rows;
}

/// JSON has no infinity, and null stands for NaN.
Json number_of(double number) {
  if (std::isinf(number)) return number > 0 ? "inf" : "-inf";
  return number;
}

/// One series for each observable, with an entry for each row of the ledger.
Json observables_of(const SavedStep& saved) {
  Json all = Json::object();
  int first = 0;
  for (const SavedStep::Observable& observable : saved.observables()) {
    const int end = first + static_cast<int>(observable.numbers());
    Json& series = all[observable.name()] = Json::array();
    for (const LedgerRow& row : saved.ledger()) {
      if (end > row.observed_size()) throw Corrupt("a row of the ledger lacks an observable");
      const std::vector<double> numbers(row.observed().begin() + first, row.observed().begin() + end);
      series.push_back(numbers.size() == 1 ? number_of(numbers[0]) : Json(numbers));
    }
    first = end;
  }
  return all;
}

Json result_event(const char* name, uint64_t step, uint64_t agents, const std::string& digest) {
  return {{"event", name}, {"step", step}, {"agents", agents}, {"digest", digest}};
}

Json figures_of(const Figures& figures) {
  const StepSplit& split = figures.mean_step();
  const auto& recoveries = figures.recovery_seconds();
  return {{"updates", figures.updates()},
          {"step_ms",
           {{"p50", figures.step_ms_p50()}, {"p99", figures.step_ms_p99()}, {"max", figures.step_ms_max()}}},
          {"halo_bytes_per_ghost", figures.halo_bytes_per_ghost()},
          {"imbalance", {{"median", figures.imbalance_median()}, {"worst", figures.imbalance_worst()}}},
          {"rebalances", figures.rebalances()},
          {"mean_step_s",
           {{"compute", split.compute()},
            {"codec", split.codec()},
            {"waiting", split.waiting()},
            {"hand_over", split.hand_over()},
            {"capture", split.capture()},
            {"interrupted", split.interrupted()},
            {"total", split.total()}}},
          {"hand_over_bytes", figures.hand_over_bytes()},
          {"saves", figures.saves()},
          {"save_bytes", figures.save_bytes()},
          {"mean_save_s", figures.mean_save_seconds()},
          {"first_step_s", figures.first_step_seconds()},
          {"stepping_s", figures.stepping_seconds()},
          {"recovery_s", std::vector<double>(recoveries.begin(), recoveries.end())}};
}

/// Not through stdio, which drops its buffer when a signal interrupts a write that waits for the reader.
void write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(descriptor, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd output{.fd = descriptor, .events = POLLOUT};
      poll(&output, 1, -1);
    } else if (errno != EINTR) {
      throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
    }
  }
}

bool begins_with_no_agents(const SavedStep& result, uint64_t first_step) {
  if (result.ledger().empty()) return result.step() == first_step && result.agents() == 0;
  const LedgerRow& row = result.ledger(0);
  return row.step() == first_step + 1 && row.agents() + row.deaths() == row.births();
}

std::string counted(uint64_t count, const char* one, const char* many) {
  return fmt::format("{} {}", count, count == 1 ? one : many);
}

}  // namespace

CompileTimer::~CompileTimer() {
  seconds_of_compiling += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_).count();
}

void EventPrinter::expect(const RunDefinition& definition) {
  first_step_ = definition.first_step();
  last_step_ = definition.steps();
}

void EventPrinter::node(size_t index, pid_t pid, const std::filesystem::path& data_folder) {
  emit({{"event", "node"}, {"node", index}, {"pid", pid}, {"data_dir", data_folder.string()}});
}

void EventPrinter::folder(const std::filesystem::path& path, const std::string& found, uint64_t run) {
  emit({{"event", "folder"}, {"dir", path.string()}, {"found", found}, {"run", run}});
  if (found == "nothing") return note(fmt::format("The run's folder is {}.", path.string()));
  note(fmt::format("{} holds the same run, which is {}.", path.string(),
                   found == "going" ? "going on" : found));
}

void EventPrinter::cluster(const std::filesystem::path& file) {
  emit({{"event", "cluster"}, {"file", file.string()}}, "Give clients --cluster " + file.string());
}

void EventPrinter::submitted(const RunStatus& run) {
  const std::string& hash = run.definition().model_hash();
  emit({{"event", "submitted"}, {"run", run.run()}, {"model_hash", hash}},
       fmt::format("The cluster has run {} (model {:.12}).", run.run(), hash));
}

void EventPrinter::progress(uint64_t step) {
  if (json_) return emit({{"event", "progress"}, {"step", step}});
  bar_.draw(step, last_step_);
}

void EventPrinter::saved(const SavedStep& saved) {
  count_result(saved);
  warn_of_result(saved);
  Json event = result_event("saved", saved.step(), saved.agents(), saved.digest());
  event["copies"] = saved.copies();
  event["machines"] = saved.machines();
  event["storage"] = name_of(saved.storage());
  event["durable"] = saved.storage() != STORAGE_MEMORY;
  event["ledger"] = ledger_of(saved);
  event["observables"] = observables_of(saved);
  emit(event,
       fmt::format("{} step {}: {} agents, digest {}, {}.",
                   saved.storage() == STORAGE_MEMORY ? "Holding" : "Saved", saved.step(), saved.agents(),
                   saved.digest(), copies_text(saved.copies(), saved.machines(), saved.storage())));
}

void EventPrinter::state(const SavedStep& state) {
  count_result(state);
  warn_of_result(state);
  Json event = result_event("state", state.step(), state.agents(), state.digest());
  event["ledger"] = ledger_of(state);
  event["observables"] = observables_of(state);
  emit(event, fmt::format("Step {}: {} agents, digest {}.", state.step(), state.agents(), state.digest()));
}

void EventPrinter::recovery(const Rollback& recovery) {
  emit({{"event", "recovery"}, {"from_step", recovery.from_step()}, {"reason", recovery.reason()}},
       fmt::format("Going back to step {}: {}.", recovery.from_step(), recovery.reason()));
}

void EventPrinter::done(const RunStatus& run) {
  const double wall_seconds = last_result_seconds_.value_or(seconds_since_start());
  Json event = result_event("done", run.saved_step(), run.agents(), run.digest());
  event["wall_s"] = wall_seconds;
  const double compile_seconds = last_result_seconds_ ? compile_seconds_ : seconds_of_compiling.load();
  event["compile_s"] = compile_seconds;
  event.update(figures_of(run.figures()));
  std::string sentence =
      fmt::format("Done: step {}, {} agents, digest {}.", run.saved_step(), run.agents(), run.digest());
  if (updates_seen_ != 0 && timed_) {
    const double seconds = wall_seconds - compile_seconds;
    const std::string compiling =
        compile_seconds == 0 ? "" : fmt::format(", after {} of compiling", duration_text(compile_seconds));
    sentence +=
        fmt::format("\nThat took {}{}: {:.2f} million agent-updates a second.", duration_text(seconds),
                    compiling, static_cast<double>(updates_seen_) / seconds / 1e6);
  }
  emit(event, sentence);
}

void EventPrinter::stopped(const RunStatus& run) {
  emit(result_event("stopped", run.saved_step(), run.agents(), run.digest()),
       run.has_saved_step() ? fmt::format("Stopped, with step {} saved.", run.saved_step())
                            : "Stopped before the first save.");
}

void EventPrinter::ended(const RunStatus& run) {
  if (run.phase() == RUN_DONE && !run.losses().empty())
    throw std::runtime_error(
        fmt::format("the run has reached its last step, but {}", fmt::join(run.losses(), "; and ")));
  if (run.phase() == RUN_DONE) return done(run);
  if (run.phase() == RUN_FAILED && run.storage() == STORAGE_MEMORY &&
      run.reason().find("memory") != std::string::npos)
    note(
        "The nodes' data folders are in memory, so up to half of each node's memory limit goes to its "
        "saves.");
  if (run.phase() == RUN_FAILED) throw std::runtime_error("the run has failed: " + run.reason());
  stopped(run);
  throw std::runtime_error("the run was stopped before its last step; `halo resume` goes on with it");
}

void EventPrinter::printed(const PrintedLine& line) {
  bar_.erase();
  if (json_)
    return emit({{"event", "print"}, {"step", line.step}, {"source", line.source}, {"text", line.text}});
  write_all(STDERR_FILENO, line.to_text() + '\n');  // stderr would take it for the model's again
}

void EventPrinter::note(const std::string& text) {
  bar_.erase();
  std::fprintf(stderr, "%s\n", text.c_str());
}

void EventPrinter::warning(const std::string& text) {
  bar_.erase();
  print_warning(text);
  emit({{"event", "warning"}, {"text", text}});
}

void EventPrinter::warn_of_result(const SavedStep& result) {
  if (begins_with_no_agents(result, first_step_)) {
    warning(
        "the first state has no agents. Check that `populate` is spelt so and adds some, or that the "
        "imported file has rows.");
  }
}

void EventPrinter::emit(const Json& event, const std::string& sentence) {
  const std::string line = json_ ? event.dump(-1, ' ', false, Json::error_handler_t::replace) : sentence;
  if (line.empty()) return;
  bar_.erase();
  write_all(standard_output(), line + '\n');
}

void EventPrinter::count_result(const SavedStep& result) {
  compile_seconds_ = seconds_of_compiling;
  last_result_seconds_ = seconds_since_start();
  for (const LedgerRow& row : result.ledger()) updates_seen_ += row.agents();
}

std::string name_of(Storage storage) {
  if (storage == STORAGE_MEMORY) return "memory";
  return storage == STORAGE_SHARED ? "shared" : "disk";
}

std::string copies_text(uint32_t copies, uint32_t machines, Storage storage) {
  const std::string some = counted(copies, "copy", "copies"),
                    hosts = counted(machines, "machine", "machines");
  if (storage == STORAGE_MEMORY)
    return fmt::format("{} in the memory of {}, which a power cut would lose", some, hosts);
  if (storage == STORAGE_DISK) return fmt::format("{} on {}", some, hosts);
  // Only an earlier release has counted memory beside shared storage.
  return some + (machines == 1 ? " on one shared file system" : " on a shared file system and in memory");
}

void print_text(std::string_view text) { write_all(standard_output(), text); }

void print_warning(const std::string& text) {
  std::string lines;
  for (const char letter : text) lines += letter == '\n' ? "\n  " : std::string(1, letter);
  std::fprintf(stderr, "Warning: %s\n", lines.c_str());
}

std::string json_of(const google::protobuf::Message& message, bool indented) {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = indented;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string text;
  HALO_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return text;
}

}  // namespace halo
