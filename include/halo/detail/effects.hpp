// Asks the optimiser whether a function can have any effect but its result.
//
// A question such as `any(test)` means: call `test` for the neighbours in order of id. That order shows if
// the test draws a random number, changes a variable that it has captured, or throws. If it can do none of
// these, any order gives the same answer, and the engine need not sort. C++ has no such trait, so we compile
// a call that never runs, and see whether the compiler can prove that it left all memory alone.
// journal/order-free-questions.md has the reasoning. A proof that fails costs only time.
#pragma once

#include <type_traits>

namespace halo::detail {

/// Zero or null, but the compiler must allow for any value. `tag` keeps it from taking two for the same.
template <class T, int tag>
[[gnu::always_inline]] inline T unknown() {
  T value{};
  asm("" : "+r"(value) : "i"(tag));
  return value;
}

/// True only if calling `function` writes nothing and throws nothing. Always false without optimisation.
template <class Argument, class Function>
[[gnu::always_inline]] inline bool has_no_effects([[maybe_unused]] const Function& function) {
  bool is_clean = true;
  if (unknown<int, 0>() != 0) {
    // These could point anywhere, so a write through any capture could change the byte.
    const auto* byte = unknown<const unsigned char*, 1>();
    const auto* argument = unknown<const Argument*, 2>();
    const unsigned char before = *byte;
    try {
      if constexpr (std::is_class_v<Function>) {
        static_cast<void>((*unknown<Function*, 3>())(*argument));
      } else {
        static_cast<void>(function(*argument));
      }
    } catch (...) {
      is_clean = false;
    }
    if (*byte != before) is_clean = false;
  }
  return __builtin_constant_p(is_clean);
}

}  // namespace halo::detail
