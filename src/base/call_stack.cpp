#include "base/call_stack.hpp"

#include <unwind.h>

#include <csignal>

#include "base/attempt.hpp"

namespace halo {

void CallStack::capture() {
  const auto add_frame = [](_Unwind_Context* frame, void* argument) {
    CallStack& stack = *static_cast<CallStack*>(argument);
    int was_interrupted = 0;
    const uintptr_t address = _Unwind_GetIPInfo(frame, &was_interrupted);
    // A call returns to the instruction after it, which may belong to another line.
    stack.addresses_[stack.count_++] = was_interrupted != 0 ? address : address - 1;
    return stack.count_ < stack.addresses_.size() ? _URC_NO_REASON : _URC_END_OF_STACK;
  };
  count_ = 0;
  sigset_t faults, before;
  sigemptyset(&faults);
  sigaddset(&faults, SIGSEGV);
  sigaddset(&faults, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &faults, &before);
  attempt([&] { _Unwind_Backtrace(add_frame, this); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace halo
