// A table of rows of one size, held in slabs.
//
// Records are most of a node's memory. In slabs they grow without being copied, keep next to no spare room,
// and fill the holes that other arrays leave in the huge pages (journal/memory.md).
#pragma once

#include <bit>
#include <halo/detail/abi.hpp>
#include <vector>

#include "base/bytes.hpp"

namespace halo {

class SlabRows {
 public:
  explicit SlabRows(size_t row_bytes)
      : row_bytes_(row_bytes),
        shift_(std::countr_zero(std::max(std::bit_floor(slab_bytes / row_bytes), detail::batch_agents))) {}

  /// The rows of a batch, which begins at a multiple of batch_agents, follow each other in memory.
  std::byte* row(size_t index) { return slabs_[index >> shift_].data() + offset(index); }
  const std::byte* row(size_t index) const { return slabs_[index >> shift_].data() + offset(index); }

  /// Makes room for so many rows, and gives up none. New rows are not initialised.
  void grow_to(size_t count) {
    if (count > rows_) resize(count);
  }

  /// The same, but gives up the slabs that are not needed.
  void resize(size_t count) {
    rows_ = count;
    const size_t slabs = (count + slab_rows() - 1) >> shift_;
    const size_t first_changed = std::max<size_t>(std::min(slabs, slabs_.size()), 1) - 1;
    slabs_.resize(slabs);
    for (size_t index = first_changed; index < slabs; ++index) {
      Bytes& slab = slabs_[index];
      const size_t rows = std::min(count - (index << shift_), slab_rows());
      if (rows * row_bytes_ > slab.capacity())
        slab.reserve(std::min(rows + rows / 2 + 4, slab_rows()) * row_bytes_);
      slab.resize(rows * row_bytes_);
    }
  }

  /// Appends the rows to `out`.
  void copy_out(size_t first, size_t count, Bytes& out) const {
    for (const size_t end = first + count; first < end;) {
      const size_t next = std::min(end, ((first >> shift_) + 1) << shift_);
      out.append({row(first), (next - first) * row_bytes_});
      first = next;
    }
  }

  size_t memory_bytes() const {
    return slabs_.empty() ? 0 : (slabs_.size() - 1) * slab_rows() * row_bytes_ + slabs_.back().capacity();
  }

 private:
  static constexpr size_t slab_bytes = size_t{128} << 10;

  size_t slab_rows() const { return size_t{1} << shift_; }
  size_t offset(size_t index) const { return (index & (slab_rows() - 1)) * row_bytes_; }

  size_t row_bytes_;
  int shift_;
  size_t rows_ = 0;
  std::vector<Bytes> slabs_;
};

}  // namespace halo
