#include "base/stack_size.hpp"

#include <pthread.h>
#include <sys/mman.h>
#include <ucontext.h>

#include "base/error.hpp"

namespace halo {
namespace {

/// A model touches each page of a large frame, and so cannot skip this. Libraries may have frames of some
/// pages.
constexpr size_t guard_bytes = size_t{1} << 20;

void size_new_threads() {
  pthread_attr_t attributes;
  HALO_CHECK(pthread_attr_init(&attributes) == 0);
  HALO_CHECK(pthread_attr_setstacksize(&attributes, thread_stack_bytes) == 0);
  HALO_CHECK(pthread_attr_setguardsize(&attributes, guard_bytes) == 0);
  HALO_CHECK(pthread_setattr_default_np(&attributes) == 0);
  pthread_attr_destroy(&attributes);
}

/// A process cannot raise a hard limit on its first stack, and its children would inherit a soft one.
[[maybe_unused]] int run_on_new_stack(const std::function<int()>& program) {
  void* const memory = mmap(nullptr, guard_bytes + thread_stack_bytes, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  HALO_CHECK(memory != MAP_FAILED && mprotect(memory, guard_bytes, PROT_NONE) == 0);
  madvise(memory, guard_bytes + thread_stack_bytes, MADV_NOHUGEPAGE);  // little of it is used

  static const std::function<int()>* const to_run = &program;
  static int result = 0;
  ucontext_t outer, inner;
  HALO_CHECK(getcontext(&inner) == 0);
  inner.uc_stack = {.ss_sp = static_cast<std::byte*>(memory) + guard_bytes, .ss_size = thread_stack_bytes};
  inner.uc_link = &outer;
  makecontext(
      &inner, [] { result = (*to_run)(); }, 0);
  HALO_CHECK(swapcontext(&outer, &inner) == 0);
  return result;
}

}  // namespace

int run_with_equal_stacks(const std::function<int()>& program) {
  size_new_threads();
#ifdef HALO_SANITIZED  // the sanitizers cannot follow a thread to another stack
  return program();
#else
  return run_on_new_stack(program);
#endif
}

}  // namespace halo
