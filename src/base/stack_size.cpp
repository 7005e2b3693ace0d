#include "base/stack_size.hpp"

#include <pthread.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <exception>
#include <new>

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

constexpr size_t mapped_stack_bytes = guard_bytes + thread_stack_bytes;

}  // namespace

SideStack::SideStack()
    : memory_(static_cast<std::byte*>(
          mmap(nullptr, mapped_stack_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0))) {
  if (memory_ == MAP_FAILED) throw std::bad_alloc();
  madvise(memory_, mapped_stack_bytes, MADV_NOHUGEPAGE);  // little of it is used
}

SideStack::~SideStack() { munmap(memory_, mapped_stack_bytes); }

void SideStack::run(const std::function<void()>& work) {
  std::byte* const stack = memory_ + guard_bytes;
  if (mprotect(stack, thread_stack_bytes, PROT_READ | PROT_WRITE) != 0) throw std::bad_alloc();
  struct Call {
    const std::function<void()>& work;
    std::exception_ptr thrown;
  } call{work, nullptr};
  thread_local Call* starting = nullptr;
  starting = &call;
  const auto start = [] {
    Call& own = *starting;
    try {
      own.work();
    } catch (...) {
      own.thrown = std::current_exception();
    }
  };
  ucontext_t outer, inner;
  HALO_CHECK(getcontext(&inner) == 0);
  inner.uc_stack = {.ss_sp = stack, .ss_size = thread_stack_bytes};
  inner.uc_link = &outer;
  makecontext(&inner, start, 0);
  HALO_CHECK(swapcontext(&outer, &inner) == 0);
  starting = nullptr;
  if (call.thrown) std::rethrow_exception(call.thrown);
}

void SideStack::close() {
  madvise(memory_, mapped_stack_bytes, MADV_DONTNEED);
  HALO_CHECK(mprotect(memory_, mapped_stack_bytes, PROT_NONE) == 0);
}

bool SideStack::contains(const void* address) const {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(memory_ + guard_bytes) <
         thread_stack_bytes;
}

int run_with_equal_stacks(const std::function<int()>& program) {
  size_new_threads();
#ifdef HALO_SANITIZED  // the sanitizers cannot follow a thread to another stack
  return program();
#else
  // A process cannot raise a hard limit on its first stack, and its children would inherit a soft one.
  static auto* const stack = new SideStack;  // never unmapped, since `exit` may be called on it
  int result = 0;
  stack->run([&] { result = program(); });
  return result;
#endif
}

}  // namespace halo
