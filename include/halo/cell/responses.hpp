// How strongly a cell responds to a signal, from 0 to 1.
#pragma once

#include "halo/halo.hpp"

namespace halo::cell {

/// 0 at `none`, 1 at `full`, a straight line between them, and level beyond. Either may be the larger.
/// If they are equal, it is 1 above them and otherwise 0.
inline double ramp(double signal, double none, double full) {
  if (none == full) return signal > full ? 1 : 0;
  return std::clamp((signal - none) / (full - none), 0.0, 1.0);
}

/// Hill's function: 0 without a signal, and a half at `half`. A higher power makes it more like a switch.
inline double hill(double signal, double half, double power) {
  return signal > 0 ? 1 / (1 + halo::pow(half / signal, power)) : 0;
}

}  // namespace halo::cell
