#include "checkpoint/window_sums.hpp"

#include "base/checksum.hpp"

namespace halo {

WindowSum window_sum(ByteView window) { return static_cast<WindowSum>(checksum(window)); }

void append_window_sums(Bytes& bytes) {
  const size_t size = bytes.size();
  bytes.reserve(with_window_sums(size));
  for (size_t at = 0; at < size; at += sum_window_bytes)
    put(bytes, window_sum(ByteView(bytes).subspan(at, std::min(sum_window_bytes, size - at))));
}

}  // namespace halo
