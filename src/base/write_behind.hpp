// Copies that a thread makes a little at a time, between other work.
//
// A core holds only a few stores that bypass the caches, so a long burst of them would stall it. The stepper
// begins the copies of one page, and the loop over the next page's groups advances them.
#pragma once

#include <array>
#include <cstddef>

namespace halo {

class WriteBehind {
 public:
  static constexpr size_t line_bytes = 64;
  using Kernel = void (*)(std::byte* to, const std::byte* from, size_t bytes);
  /// Both addresses begin a cache line.
  struct Copy {
    std::byte* to = nullptr;
    const std::byte* from = nullptr;
    size_t lines = 0;
  };

  static WriteBehind& of_this_thread();

  /// Finishes the last copies, and takes these. Their sources must not change until they are finished too.
  void begin(Kernel kernel, const std::array<Copy, 2>& copies, size_t expected_advances);
  /// Makes a share of the copies, if any are left. No result depends on how often it is called.
  void advance() {
    if (is_busy()) copy(share_);
  }
  bool is_busy() const { return lines_left() != 0; }
  void finish() { copy(lines_left()); }

 private:
  size_t lines_left() const { return copies_[0].lines + copies_[1].lines; }
  void copy(size_t lines);

  Kernel kernel_ = nullptr;
  std::array<Copy, 2> copies_{};
  size_t share_ = 0;
};

}  // namespace halo
