#include "base/signal_stack.hpp"

#include <csignal>

#include "base/bytes.hpp"

namespace halo {
namespace {

constexpr size_t stack_bytes = size_t{128} << 10;

class SignalStack {
 public:
  SignalStack() : memory_(stack_bytes) {
    const stack_t stack{.ss_sp = memory_.data(), .ss_size = memory_.size()};
    sigaltstack(&stack, &previous_);
  }
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;
  ~SignalStack() { sigaltstack(&previous_, nullptr); }

 private:
  Bytes memory_;
  stack_t previous_{};
};

}  // namespace

void ensure_signal_stack() { thread_local const SignalStack stack; }

}  // namespace halo
