#include "cli/job/interruption.hpp"

#include <atomic>
#include <csignal>

namespace halo::cli {
namespace {

std::atomic<Interruption> first = Interruption::none;

void note(int signal) {
  Interruption none = Interruption::none;
  first.compare_exchange_strong(none, signal == SIGUSR1 ? Interruption::time_is_up : Interruption::cancelled);
}

}  // namespace

void catch_interruptions() {
  for (const int signal : {SIGUSR1, SIGTERM, SIGINT, SIGHUP}) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (signal == SIGHUP && action.sa_handler == SIG_IGN) continue;  // under nohup
    action.sa_handler = note;
    action.sa_flags = static_cast<int>(signal == SIGINT ? SA_RESTART | SA_RESETHAND : SA_RESTART);
    sigaction(signal, &action, nullptr);
  }
}

Interruption interruption() { return first; }

}  // namespace halo::cli
