// A table of rows of one size, held in slabs.
//
// Private fields are most of a node's memory. In slabs they grow without being copied, keep next to no spare
// room, and fill the holes that other arrays leave in the huge pages (journal/memory.md).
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
        shift_(std::countr_zero(
            std::max(std::bit_floor(slab_bytes / std::max<size_t>(row_bytes, 1)), detail::batch_agents))) {}

  size_t row_bytes() const { return row_bytes_; }
  size_t size() const { return rows_; }

  /// The rows of a batch, which begins at a multiple of batch_agents, follow each other from the start of a
  /// cache line.
  std::byte* row(size_t index) {
    return reinterpret_cast<std::byte*>(slabs_[index >> shift_].data()) + offset(index);
  }
  const std::byte* row(size_t index) const { return const_cast<SlabRows*>(this)->row(index); }

  /// New rows are not initialised.
  void grow_to(size_t count) {
    if (count <= rows_) return;
    slabs_.resize((count + slab_rows() - 1) >> shift_);
    for (size_t index = rows_ >> shift_; index < slabs_.size(); ++index) {
      Array<Line>& slab = slabs_[index];
      const size_t rows = std::min(count - (index << shift_), slab_rows());
      // Growing copies the slab, so a long table takes more spare room.
      const size_t spare = std::max(rows / 16, count / 64) + 1;
      if (lines_of(rows) > slab.capacity()) slab.reserve(lines_of(std::min(rows + spare, slab_rows())));
      slab.resize(lines_of(rows));
    }
    rows_ = count;
  }

  /// Frees the slabs that fall empty, and most of the last one's spare room.
  void shrink_to(size_t count) {
    if (count >= rows_) return;
    slabs_.resize((count + slab_rows() - 1) >> shift_);
    rows_ = count;
    if (slabs_.empty()) return;
    slabs_.back().resize(lines_of(count - ((slabs_.size() - 1) << shift_)));
    slabs_.back().trim();
  }

  size_t memory_bytes() const {
    if (slabs_.empty()) return 0;
    return ((slabs_.size() - 1) * lines_of(slab_rows()) + slabs_.back().capacity()) * sizeof(Line);
  }

 private:
  struct alignas(64) Line : std::array<std::byte, 64> {};
  static constexpr size_t slab_bytes = size_t{128} << 10;

  size_t slab_rows() const { return size_t{1} << shift_; }
  size_t lines_of(size_t rows) const { return (rows * row_bytes_ + sizeof(Line) - 1) / sizeof(Line); }
  size_t offset(size_t index) const { return (index & (slab_rows() - 1)) * row_bytes_; }

  size_t row_bytes_;
  int shift_;
  size_t rows_ = 0;
  std::vector<Array<Line>> slabs_;
};

}  // namespace halo
