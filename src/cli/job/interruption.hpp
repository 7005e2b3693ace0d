// The signals that ask a job to save, archive and end.
#pragma once

#include <cstdint>

namespace halo::cli {

enum class Interruption : uint8_t {
  none,
  time_is_up,  ///< SIGUSR1, which `sbatch --signal` sends: a planned end
  cancelled,   ///< SIGTERM, SIGINT or SIGHUP
};

/// From now on those signals only set `interruption()`. A second SIGINT ends the process.
void catch_interruptions();

/// The first that has come. Any thread may ask.
Interruption interruption();

}  // namespace halo::cli
