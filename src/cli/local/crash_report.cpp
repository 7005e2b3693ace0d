#include "cli/local/crash_report.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>

#include "agents/model_call.hpp"
#include "agents/model_output.hpp"
#include "base/signal_stack.hpp"
#include "model/source_lines.hpp"

namespace halo::cli {
namespace {

constexpr unsigned patience_s = 10;

std::array<struct sigaction, NSIG> earlier_actions;
std::atomic<bool> reporting = false;

/// Much of this is unsafe in a signal handler. The process is lost anyway, and the alarm ends a deadlock.
void report(int signal, ThreadCalls* call) {
  alarm(patience_s);
  CallStack stack;
  stack.capture();
  if (call != nullptr) call->complete_site();
  // On another thread, since libdw needs more stack than a handler has.
  const std::string lines = std::async(std::launch::async, source_lines_of, std::cref(stack)).get();
  const std::string text = fmt::format("halo: {} crashed ({}){}{}\n",
                                       call != nullptr ? call->site().describe() : "the model's setup",
                                       strsignal(signal), lines.empty() ? "" : " at ", lines);
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
  alarm(0);
}

void on_crash(int signal, siginfo_t* cause, void*) {
  CallStack::escape_from_capture();
  ThreadCalls* call = ThreadCalls::own();
  if (call != nullptr && call->progress().subject == nullptr) call = nullptr;
  if (call != nullptr || ModelSetup::is_running()) {
    reporting.exchange(true) ? void(sleep(patience_s)) : report(signal, call);
  }
  sigaction(signal, &earlier_actions[signal], nullptr);
  const bool comes_again = cause->si_code > 0 && signal != SIGTRAP;  // when the instruction is tried again
  if (!comes_again) std::raise(signal);
}

}  // namespace

void report_crashes_in_models() {
  ensure_signal_stack();
  struct sigaction action {};
  action.sa_sigaction = on_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT})
    sigaction(signal, &action, &earlier_actions[signal]);
}

}  // namespace halo::cli
