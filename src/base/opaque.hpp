#pragma once

namespace halo {

/// Hides an integer or a pointer from the optimiser, for inner loops that it would make longer.
template <class T>
[[gnu::always_inline]] inline T opaque(T value) {
  asm volatile("" : "+r"(value));
  return value;
}

}  // namespace halo
