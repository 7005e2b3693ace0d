#include "batch/interruption.hpp"

#include <atomic>

namespace halo::batch {
namespace {

std::atomic<Interruption> first = Interruption::none;
std::atomic<int> cancelling_signals = 0;

void note(int signal) {
  Interruption none = Interruption::none;
  first.compare_exchange_strong(none, meaning_of_signal(signal));
  if (meaning_of_signal(signal) == Interruption::cancelled) ++cancelling_signals;
}

}  // namespace

void catch_interruptions() {
  for (const int signal : ending_signals) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (signal == SIGHUP && action.sa_handler == SIG_IGN) continue;  // under nohup
    action.sa_handler = note;
    action.sa_flags = static_cast<int>(signal == SIGINT ? SA_RESTART | SA_RESETHAND : SA_RESTART);
    sigaction(signal, &action, nullptr);
  }
}

Interruption interruption() { return first; }

int cancellations() { return cancelling_signals; }

}  // namespace halo::batch
