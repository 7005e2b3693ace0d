#include "agents/model_output.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <cstdio>
#include <ext/stdio_sync_filebuf.h>
#include <iostream>
#include <mutex>

#include "agents/model_call.hpp"
#include "agents/model_life.hpp"

namespace halo {
namespace {

constexpr std::string_view notice_source = "halo";

int output_descriptor = STDOUT_FILENO;

struct Outlet {
  std::mutex mutex;
  PrintLimit limit;
  ShowLine show;
};

/// It is never destroyed, since a model's threads may outlive main.
Outlet& outlet() {
  static auto* const the_one = new Outlet;
  return *the_one;
}

/// The latest line of this thread's present call, or null. Its text is empty unless the line is unfinished.
thread_local PrintedLine* open_line = nullptr;

/// False on an error.
bool write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(descriptor, text.data(), text.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) text.remove_prefix(written);
  }
  return true;
}

void write_to_log(const PrintedLine& line) {
  write_all(STDERR_FILENO, line.to_text(/*for_log=*/true) + '\n');
}

void finish(PrintedLine& line) {
  Outlet& out = outlet();
  const std::scoped_lock lock(out.mutex);
  out.limit.pass(line, out.show ? out.show : write_to_log);
  line.text.clear();
  ++line.number;
}

void add_text(uint64_t step, std::string source, std::string_view text) {
  if (open_line != nullptr && open_line->source != source) end_printed_line();
  if (open_line == nullptr) open_line = new PrintedLine{.step = step, .source = std::move(source)};
  for (const char agent_message : text) {
    std::string& line = open_line->text;
    if (agent_message == '\n') {
      finish(*open_line);
    } else if (line.size() < PrintLimit::bytes_in_a_line) {
      line += agent_message;
    } else if (line.size() == PrintLimit::bytes_in_a_line) {
      line += " [...]";
    }
  }
}

int outlet_for(int descriptor) {
  const bool is_models = ModelTeardown::is_running() || is_thread_of_model();
  return descriptor == STDOUT_FILENO && !is_models ? output_descriptor : STDERR_FILENO;
}

template <int descriptor>
ssize_t write_to_stream(void*, const char* bytes, size_t size) {
  const ThreadCalls* thread = ThreadCalls::own();
  try {
    if (thread != nullptr && thread->progress().subject != nullptr) {
      add_text(thread->site().step, thread->caller(), {bytes, size});
    } else if (ModelSetup::is_running() && !ModelTeardown::is_running()) {
      add_text(0, "setup", {bytes, size});
    } else if (!write_all(outlet_for(descriptor), {bytes, size})) {
      return 0;
    }
  } catch (const std::exception&) {  // it must not pass through printf, and must not change a result
    return 0;
  }
  return static_cast<ssize_t>(size);
}

/// Unbuffered, so that text is written by the thread that prints it, and before a crash.
template <int descriptor>
void replace_stream(FILE*& stream, std::initializer_list<std::ostream*> twins) {
  FILE* replacement = fopencookie(nullptr, "w", {.write = write_to_stream<descriptor>});
  if (replacement == nullptr) return;
  setvbuf(replacement, nullptr, _IONBF, 0);
  stream = replacement;
  auto* const buffer = new __gnu_cxx::stdio_sync_filebuf<char>(replacement);
  for (std::ostream* twin : twins) twin->rdbuf(buffer);
}

template <class Number>
bool take_number(std::string_view& text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(end - text.data());
  return error == std::errc();
}

bool take_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

}  // namespace

std::string PrintedLine::to_text(bool for_log) const {
  const std::string place = for_log && number != 1 ? fmt::format("line {}, ", number) : "";
  return fmt::format("[step {}, {}{}] {}", step, place, source, text);
}

std::optional<PrintedLine> PrintedLine::from_log(std::string_view line) {
  PrintedLine printed;
  if (!take_prefix(line, "[step ") || !take_number(line, printed.step) || !take_prefix(line, ", "))
    return std::nullopt;
  if (take_prefix(line, "line ") && !(take_number(line, printed.number) && take_prefix(line, ", ")))
    return std::nullopt;
  const size_t end = line.find("] ");
  if (end == std::string_view::npos) return std::nullopt;
  printed.source = line.substr(0, end);
  printed.text = line.substr(end + 2);
  return printed;
}

void PrintLimit::pass(const PrintedLine& line, const ShowLine& show) {
  static const std::string too_many_in_all = fmt::format("only the first {} lines are shown", lines_in_all);
  static const std::string too_many_in_step =
      fmt::format("only {} lines of a step are shown; let fewer agents print", lines_in_a_step);
  const auto notify = [&](const std::string& text) {
    if (notices_.insert(text).second)
      show({.step = line.step, .source = std::string(notice_source), .text = text});
  };
  if (line.source == notice_source) {  // from a node's own limit
    if (line.text == too_many_in_all || line.text == too_many_in_step) notify(line.text);
    return;
  }
  if (shown_.contains(line)) return;
  if (shown_.size() == lines_in_all) return notify(too_many_in_all);
  size_t& in_step = shown_in_step_[line.step];
  if (in_step == lines_in_a_step) return notify(too_many_in_step);
  ++in_step;
  shown_.insert(line);
  show(line);
}

void capture_model_output() {
  replace_stream<STDOUT_FILENO>(stdout, {&std::cout});
  replace_stream<STDERR_FILENO>(stderr, {&std::cerr, &std::clog});
}

void reserve_standard_output() {
  if (output_descriptor != STDOUT_FILENO) return;
  const int copy = fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  if (copy < 0) return;
  output_descriptor = copy;
  dup2(STDERR_FILENO, STDOUT_FILENO);
}

int standard_output() { return output_descriptor; }

void show_model_output(ShowLine show) {
  Outlet& out = outlet();
  const std::scoped_lock lock(out.mutex);
  out.limit = {};
  out.show = std::move(show);
}

void end_printed_line() {
  if (open_line == nullptr) return;
  const std::unique_ptr<PrintedLine> line(std::exchange(open_line, nullptr));
  try {
    if (!line->text.empty()) finish(*line);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): destructors call this
  }
}

}  // namespace halo
