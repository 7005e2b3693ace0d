// What a model prints, as lines that say who printed them.
//
// A model writes to stdout, stderr, std::cout or std::cerr like any program. Those are replaced by streams
// that look at the calling thread: text from inside the model is cut into lines and bounded, and the
// engine's own text goes through as before. The text of a model's destructors, and of the threads that it
// starts, goes to standard error.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace halo {

struct PrintedLine {
  uint64_t step = 0;    ///< the state that was being made
  std::string source;   ///< such as "agent 00...2a (Cell)", "plot 3", "setup", or "halo" for a notice
  uint32_t number = 1;  ///< among the lines of that call
  std::string text;

  auto operator<=>(const PrintedLine&) const = default;
  /// "[step 7, agent 00...2a (Cell)] text". A log adds the line's number, if that is not 1.
  std::string to_text(bool for_log = false) const;
  /// Nothing if that line of a log was not printed by a model.
  static std::optional<PrintedLine> from_log(std::string_view line);
};

using ShowLine = std::function<void(const PrintedLine&)>;

/// Passes on a bounded number of lines, and says when it leaves some out. A line of a step that is computed
/// again is passed on only once.
class PrintLimit {
 public:
  static constexpr size_t lines_in_a_step = 20, lines_in_all = 1000, bytes_in_a_line = 500;

  void pass(const PrintedLine& line, const ShowLine& show);

 private:
  std::set<PrintedLine> shown_;
  std::map<uint64_t, size_t> shown_in_step_;
  std::set<std::string> notices_;
};

/// Replaces the process's streams. Call it once, before there are other threads.
void capture_model_output();

/// From now on whatever is written straight to descriptor 1 goes to standard error, and only the engine's own
/// text to standard output. Call it before there are other threads.
void reserve_standard_output();
/// The descriptor that leads to standard output.
int standard_output();

/// From now on lines go to `show`, one at a time and on the model's threads, under a fresh limit.
/// If it is empty, as it is at first, they go to standard error in the form for logs.
void show_model_output(ShowLine show = {});

/// Ends a line that this thread's model code has begun, if there is one.
void end_printed_line();

}  // namespace halo
