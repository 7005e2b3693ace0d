// The addresses of the calls that a thread is in, taken inside a signal handler.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace halo {

class CallStack {
 public:
  /// Records the calling thread's stack. It allocates nothing. If the stack is damaged, it keeps what it has
  /// read so far, provided that the handler of SIGSEGV and SIGBUS begins with abandon_attempt().
  void capture();

  /// One inside each call's instruction, innermost first.
  std::span<const uintptr_t> addresses() const { return {addresses_.data(), count_}; }

 private:
  std::array<uintptr_t, 64> addresses_{};
  size_t count_ = 0;
};

}  // namespace halo
