// What a model may tell halo::integrate about its variables.
#pragma once

#include <limits>

namespace halo {

/// The error that one sub-step may add to a variable: `absolute` plus `relative` times its size.
struct Tolerance {
  double relative = 1e-5;
  double absolute = 1e-9;
};

/// The values that a variable may have. Either end may be left out.
struct Bounds {
  double lower = -std::numeric_limits<double>::infinity();
  double upper = std::numeric_limits<double>::infinity();
  /// Your word that no rate has a pole, a kink, a jump, or a narrow dip or pulse, as this variable goes from
  /// one bound to the other. At and beyond a bound it may. If all variables have this, the rates are as cheap
  /// as a formula.
  // Off, since halo cannot check that word, and a variable may pass a stop that it denies. It makes
  // equations that are not stiff over ten times as fast. Turn it on for smooth rates that cannot be a
  // formula. See journal/cheap-equations.md.
  bool smooth = false;
};

}  // namespace halo
