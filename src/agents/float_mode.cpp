#include "agents/float_mode.hpp"

#include <cfenv>
#include <cstdint>

namespace halo {

FloatModeChanged::FloatModeChanged()
    : ModelFailure(
          "the model changed the processor's floating-point mode (rounding, precision, flush-to-zero, "
          "denormals-are-zero or traps), which neither it nor a library that it calls may do") {}

bool float_mode_is_default() {
#ifdef __x86_64__
  constexpr uint32_t sse_default = 0x1f80, sse_status_flags = 0x3f;
  constexpr uint16_t x87_default = 0x37f;
  uint32_t sse = 0;
  uint16_t x87 = 0;
  asm volatile("stmxcsr %0; fnstcw %1" : "=m"(sse), "=m"(x87));
  return (sse & ~sse_status_flags) == sse_default && x87 == x87_default;
#elif defined(__aarch64__)
  uint64_t control = 0;
  asm volatile("mrs %0, fpcr" : "=r"(control));
  return control == 0;
#else
  return std::fegetround() == FE_TONEAREST;
#endif
}

void check_float_mode() {
  if (!float_mode_is_default()) throw FloatModeChanged();
}

FloatModeGuard::~FloatModeGuard() {
  if (!float_mode_is_default()) std::fesetenv(FE_DFL_ENV);
}

}  // namespace halo
