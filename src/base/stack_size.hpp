// Any thread may run a model's code, so all have a stack of one size, whatever `ulimit -s` says.
#pragma once

#include <cstddef>
#include <functional>

namespace halo {

/// docs/api.md has this number.
inline constexpr size_t thread_stack_bytes = size_t{16} << 20;

/// A stack of that size, on which any thread can run a function.
class SideStack {
 public:
  SideStack();
  SideStack(const SideStack&) = delete;
  ~SideStack();

  /// Passes on what `work` throws, but undoes its changes of the floating-point mode and the signal mask.
  void run(const std::function<void()>& work);
  /// Until the next run, any use of what was on it faults.
  void close();
  bool contains(const void* address) const;

 private:
  std::byte* memory_;
};

/// Runs `program` on this thread, but on a stack of that size, and gives the same to each thread that is
/// started from now on. Returns what `program` does, which must not throw. Call it once, from main.
int run_with_equal_stacks(const std::function<int()>& program);

}  // namespace halo
