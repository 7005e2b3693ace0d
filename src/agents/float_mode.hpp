// The processor's floating-point mode: how it rounds, whether it takes tiny numbers for zero, and what traps.
//
// Each thread has its own. If a model changed it, later results would depend on which thread ran what, and
// the reference would be wrong too. So it is checked after calls into a model.
#pragma once

#include "base/error.hpp"

namespace halo {

struct FloatModeChanged : ModelFailure {
  FloatModeChanged();
};

/// Whether this thread has the mode in which a process starts. Reads one or two registers.
bool float_mode_is_default();

/// Throws FloatModeChanged unless it has. The mode stays as it is, so a rule that catches this still fails.
void check_float_mode();

/// Gives this thread the default mode again, when it ends.
struct FloatModeGuard {
  FloatModeGuard() = default;
  FloatModeGuard(const FloatModeGuard&) = delete;
  ~FloatModeGuard();
};

}  // namespace halo
