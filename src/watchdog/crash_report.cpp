#include "watchdog/crash_report.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>

#include "agents/model_life.hpp"
#include "base/attempt.hpp"
#include "base/signal_stack.hpp"
#include "model/model_memory.hpp"
#include "model/source_lines.hpp"

namespace halo {
namespace {

constexpr unsigned patience_s = 10;

std::array<struct sigaction, NSIG> earlier_actions;
std::atomic<bool> reporting = false;

/// What this thread is running, other than a call; null unless that is the model's code.
const char* other_code_of_model() {
  if (ModelTeardown::is_running()) return "a destructor of the model";
  if (ModelSetup::is_running()) return "the model's setup";
  return is_thread_of_model() ? "a thread of the model" : nullptr;
}

void give_up_report(int) {
  constexpr std::string_view text = "halo: the model crashed\n";
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
  _exit(EXIT_FAILURE);
}

/// Much of this is unsafe in a signal handler. The process is lost anyway, and the alarm ends a deadlock.
[[noreturn]] void report(int signal, const void* address, ThreadCalls* call, const char* other_code) {
  std::signal(SIGALRM, give_up_report);
  alarm(patience_s);
  CallStack stack;
  stack.capture();
  if (call != nullptr) call->complete_site();
  // On another thread, since libdw needs more stack than a handler has.
  // A global's constructor or destructor runs under the loader's lock, for which that thread may wait for
  // ever.
  auto lookup = std::async(std::launch::async, source_lines_of, std::cref(stack));
  const auto time_for_lines = std::chrono::seconds(patience_s / 2);
  const std::string lines = lookup.wait_for(time_for_lines) == std::future_status::ready ? lookup.get() : "";
  const std::string what = call != nullptr
                               ? call->site().describe() + " " + describe_crash(*call, signal, address)
                               : fmt::format("{} crashed ({})", other_code, strsignal(signal));
  const std::string text = fmt::format("halo: {}{}{}\n", what, lines.empty() ? "" : " at ", lines);
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
  _exit(EXIT_FAILURE);
}

void on_crash(int signal, siginfo_t* cause, void*) {
  abandon_attempt();
  ThreadCalls* call = ThreadCalls::own();
  if (call != nullptr && call->progress().subject == nullptr) call = nullptr;
  const bool own_fault = cause->si_code > 0 || cause->si_pid == getpid();
  if (const char* other_code = other_code_of_model();
      own_fault && (call != nullptr || other_code != nullptr)) {
    if (!reporting.exchange(true)) report(signal, cause->si_addr, call, other_code);
    sleep(patience_s);
    give_up_report(signal);
  }
  sigaction(signal, &earlier_actions[signal], nullptr);
  const bool comes_again = cause->si_code > 0 && signal != SIGTRAP;  // when the instruction is tried again
  if (!comes_again) std::raise(signal);
}

/// The engine calls `exit` only at the end of main. A model's code of 0 would pass for success.
void refuse_early_exit() {
  if (ModelSetup::latest() == 0 || ModelTeardown::is_running()) return;
  constexpr std::string_view text = "halo: the model called exit; to report a mistake, throw an exception\n";
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
  _exit(EXIT_FAILURE);
}

std::terminate_handler earlier_terminate = nullptr;

/// TBB starts its threads late, and from one another, so nothing can catch what it throws if that fails.
/// Any thread may also find no memory. Neither is a crash.
[[noreturn]] void report_lack_of_resources() {
  const ThreadCalls* call = ThreadCalls::own();
  const bool is_in_model =
      (call != nullptr && call->progress().subject != nullptr) || other_code_of_model() != nullptr;
  bool is_lack = false;
  try {
    if (!is_in_model && std::current_exception()) throw;
  } catch (const std::bad_alloc&) {
    is_lack = true;
  } catch (const std::exception& error) {
    const std::string_view what = error.what();
    is_lack = what.starts_with("pthread_create") || what == std::strerror(EAGAIN);
  } catch (...) {
    is_lack = false;
  }
  if (!is_lack) {
    earlier_terminate();
    std::abort();
  }
  constexpr std::string_view text =
      "halo: the system gives no more threads or memory; give fewer --threads, or raise `ulimit -v` or "
      "`ulimit -u`\n";
  if (reporting.exchange(true)) sleep(patience_s);
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
  _exit(EXIT_FAILURE);
}

}  // namespace

std::string describe_crash(const ThreadCalls& call, int signal, const void* address) {
  const char* const shared_write = signal == SIGSEGV ? ModelMemory::explain_fault(address) : nullptr;
  return shared_write != nullptr ? shared_write : call.describe_crash(signal);
}

void report_crashes_in_models() {
  std::atexit(refuse_early_exit);
  earlier_terminate = std::set_terminate(report_lack_of_resources);
  ensure_signal_stack();
  struct sigaction action {};
  action.sa_sigaction = on_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT})
    sigaction(signal, &action, &earlier_actions[signal]);
}

}  // namespace halo
