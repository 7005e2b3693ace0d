#include "base/write_behind.hpp"

#include <algorithm>

namespace halo {

WriteBehind& WriteBehind::of_this_thread() {
  thread_local WriteBehind writer;
  return writer;
}

void WriteBehind::begin(Kernel kernel, const std::array<Copy, 2>& copies, size_t expected_advances) {
  finish();
  kernel_ = kernel;
  copies_ = copies;
  share_ = (lines_left() + expected_advances - 1) / expected_advances;
}

void WriteBehind::copy(size_t lines) {
  for (Copy& rest : copies_) {
    const size_t taken = std::min(lines, rest.lines), bytes = taken * line_bytes;
    if (taken == 0) continue;
    kernel_(rest.to, rest.from, bytes);
    rest = {rest.to + bytes, rest.from + bytes, rest.lines - taken};
    lines -= taken;
  }
}

}  // namespace halo
