#include "base/signal_stack.hpp"

#include <cstdlib>

namespace halo {
namespace {

constexpr size_t stack_bytes = size_t{128} << 10;

}  // namespace

SignalStack::SignalStack() : memory_(std::malloc(stack_bytes)) {
  const stack_t stack{.ss_sp = memory_, .ss_size = stack_bytes};
  sigaltstack(memory_ != nullptr ? &stack : nullptr, &previous_);
}

SignalStack::~SignalStack() {
  sigaltstack(&previous_, nullptr);
  std::free(memory_);
}

void ensure_signal_stack() { thread_local const SignalStack stack; }

}  // namespace halo
