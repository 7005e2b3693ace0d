// Every thread of the program starts here, since the loader finds this `pthread_create` before the C
// library's. That is the only way into a thread that a model starts, whose crash must be reported too.
#ifndef HALO_SANITIZED  // the sanitizers take the same way in

#include <dlfcn.h>
#include <pthread.h>

#include <cerrno>
#include <memory>

#include "agents/model_call.hpp"
#include "agents/model_life.hpp"
#include "base/signal_stack.hpp"

namespace halo {
namespace {

struct Start {
  void* (*routine)(void*);
  void* argument;
};

bool is_model_running() {
  const ThreadCalls* calls = ThreadCalls::own();
  return (calls != nullptr && calls->progress().subject != nullptr) || ModelSetup::is_running() ||
         ModelTeardown::is_running() || is_thread_of_model();
}

void* run_thread(void* owned) {
  const Start start = *std::unique_ptr<Start>(static_cast<Start*>(owned));
  mark_thread_of_model();
  // Not ensure_signal_stack, which takes the loader's lock: a global's constructor may wait for this thread.
  const SignalStack stack;
  return start.routine(start.argument);
}

}  // namespace
}  // namespace halo

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int pthread_create(pthread_t* thread,
                                                             const pthread_attr_t* attributes,
                                                             void* (*routine)(void*),
                                                             void* argument) noexcept {
  using namespace halo;
  static auto* const create = reinterpret_cast<decltype(pthread_create)*>(dlsym(RTLD_NEXT, "pthread_create"));
  if (!is_model_running()) return create(thread, attributes, routine, argument);
  auto* const start = new (std::nothrow) Start{routine, argument};
  const int error = start != nullptr ? create(thread, attributes, run_thread, start) : EAGAIN;
  if (error != 0) delete start;
  return error;
}

#endif
