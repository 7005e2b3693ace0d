// Lets a handler run even when the signal came because a thread's stack is full.
#pragma once

#include <csignal>

namespace halo {

/// While it lives, the calling thread has a second stack for handlers that ask for one, if there is memory.
class SignalStack {
 public:
  SignalStack();
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;
  ~SignalStack();

 private:
  void* memory_;
  stack_t previous_{};
};

/// Gives the calling thread one for the rest of its life. Cheap after the first call.
void ensure_signal_stack();

}  // namespace halo
