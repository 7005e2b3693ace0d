// Tells what a run does: as sentences and a progress bar, or with --json as one object a line.
// docs/commands.md lists the events.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "agents/model_output.hpp"
#include "cluster/run.pb.h"
#include "report/progress_bar.hpp"

namespace halo {

class EventPrinter {
 public:
  /// `timed` says that this command does the work that it reports, so that a rate means something.
  explicit EventPrinter(bool json, bool timed = true) : json_(json), timed_(timed) {}

  /// Says which run the next calls are about.
  void expect(const RunDefinition& definition);

  void node(size_t index, pid_t pid, const std::filesystem::path& data_folder);
  /// Which folder a run uses, and what was `found` there: "nothing", "unfinished", "going" or "finished".
  void folder(const std::filesystem::path& path, const std::string& found, uint64_t run = 0);
  /// A cluster has been started for clients, who are to give this file.
  void cluster(const std::filesystem::path& file);
  void submitted(const RunStatus& run);
  void progress(uint64_t step);
  void saved(const SavedStep& saved);
  /// The reference's counterpart of a saved step.
  void state(const SavedStep& state);
  void recovery(const Rollback& recovery);
  void done(const RunStatus& run);
  void stopped(const RunStatus& run);
  /// Whichever of those two fits. Throws unless the run is done.
  void ended(const RunStatus& run);

  /// A line that the model has printed: an event, or else on standard error.
  void printed(const PrintedLine& line);
  /// A remark for people. It goes to standard error in either mode.
  void note(const std::string& text);
  /// A doubt about the results. It goes to standard error in either mode, and is an event too.
  void warning(const std::string& text);
  /// Gives the warnings that the result calls for. saved() and state() do so themselves.
  void warn_of_result(const SavedStep& result);

 private:
  void emit(const nlohmann::ordered_json& event, const std::string& sentence = {});
  void count_result(const SavedStep& result);

  bool json_, timed_;
  ProgressBar bar_;
  uint64_t first_step_ = 0, last_step_ = 0;
  uint64_t updates_seen_ = 0;
  std::optional<double> last_result_seconds_;  ///< since the command's start
  double compile_seconds_ = 0;                 ///< the part of that
};

/// While it lives, what a model prints in this process goes to the reporter.
class ReportedPrinting {
 public:
  explicit ReportedPrinting(EventPrinter& printer) {
    show_model_output([&printer](const PrintedLine& line) { printer.printed(line); });
  }
  ReportedPrinting(const ReportedPrinting&) = delete;
  ~ReportedPrinting() { show_model_output(); }
};

/// The time for which one lives is told apart from the run's, and does not count in its rate.
class CompileTimer {
 public:
  CompileTimer() = default;
  CompileTimer(const CompileTimer&) = delete;
  ~CompileTimer();

 private:
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

/// Writes all of it to standard output, with no buffer.
void print_text(std::string_view text);

/// Writes "Warning: " and the text to standard error. Lines after the first are indented.
void print_warning(const std::string& text);

/// With the field names of the .proto file.
std::string json_of(const google::protobuf::Message& message, bool indented = false);

/// "disk", "memory" or "shared".
std::string name_of(Storage storage);
/// Such as "2 copies on 2 machines".
std::string copies_text(uint32_t copies, uint32_t machines, Storage storage);

}  // namespace halo
