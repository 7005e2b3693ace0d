// The signals that ask a job to save, archive and end.
#pragma once

#include <array>
#include <csignal>
#include <cstdint>

namespace halo::batch {

enum class Interruption : uint8_t {
  none,
  time_is_up,  ///< a planned end
  cancelled,   ///< also a preemption
};

/// The first three cancel. The others are those that users choose for `sbatch --signal`.
inline constexpr std::array ending_signals = {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2, SIGXCPU, SIGURG};

constexpr Interruption meaning_of_signal(int signal) {
  return signal == SIGTERM || signal == SIGINT || signal == SIGHUP ? Interruption::cancelled
                                                                   : Interruption::time_is_up;
}

/// From now on those signals only set `interruption()`. A second SIGINT ends the process.
void catch_interruptions();

/// The first that has come. Any thread may ask.
Interruption interruption();
/// How many signals that cancel have come.
int cancellations();

}  // namespace halo::batch
