// Dense arrays over ranges of a grid's cells, and the ranges' arithmetic.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <vector>

#include "agents/grid_rule.hpp"
#include "base/workers.hpp"
#include "grid/extent.hpp"

namespace halo {

/// The cells of a grid, or of one of its multigrid levels. On a periodic axis a range may run past the walls,
/// as far as it likes, and then holds some cells twice.
struct Mesh {
  Voxel cells{};
  std::array<bool, 3> periodic{};  ///< false on an axis of one cell
  std::array<bool, 3> flat{};

  Mesh() = default;
  Mesh(const GridRule& rule, Voxel count) : cells(count) {
    for (size_t axis = 0; axis < 3; ++axis) {
      periodic[axis] = rule.walls[axis] == GridWall::periodic && count[axis] > 1;
      flat[axis] = rule.spacing[axis] == 0;
    }
  }

  int32_t wrap(size_t axis, int32_t index) const { return (index % cells[axis] + cells[axis]) % cells[axis]; }
  Voxel wrap(Voxel cell) const { return {wrap(0, cell[0]), wrap(1, cell[1]), wrap(2, cell[2])}; }

  /// The range with a margin, which ends at walls that are not periodic.
  VoxelRange around(VoxelRange range, int32_t margin) const {
    for (size_t axis = 0; axis < 3; ++axis) {
      range.low[axis] -= margin;
      range.high[axis] += margin;
      if (periodic[axis]) continue;
      range.low[axis] = std::max(range.low[axis], 0);
      range.high[axis] = std::min(range.high[axis], cells[axis]);
    }
    return range;
  }
  /// The same, but an empty range stays empty.
  VoxelRange widened(const VoxelRange& range, int32_t margin) const {
    return range.count() == 0 ? VoxelRange{} : around(range, margin);
  }

  /// Calls visit(part, shift) for each part of `within` that is a copy of cells of `original`, moved by
  /// `shift`. `original` lies between the walls.
  template <class Visit>
  void for_each_image(const VoxelRange& original, const VoxelRange& within, Visit visit) const {
    VoxelRange images{{}, {1, 1, 1}};
    for (size_t axis = 0; axis < 3; ++axis) {
      if (!periodic[axis]) continue;
      const int32_t low = within.low[axis], last = within.high[axis] - 1;
      images.low[axis] = (low - wrap(axis, low)) / cells[axis];
      images.high[axis] = (last - wrap(axis, last)) / cells[axis] + 1;
    }
    for_each_voxel(images, [&](Voxel shift) {
      VoxelRange part;
      for (size_t axis = 0; axis < 3; ++axis) {
        shift[axis] *= cells[axis];
        part.low[axis] = std::max(original.low[axis] + shift[axis], within.low[axis]);
        part.high[axis] = std::min(original.high[axis] + shift[axis], within.high[axis]);
      }
      if (part.count() != 0) visit(part, shift);
    });
  }

  /// Calls visit(cell) for each cell of `within` that is a copy of `original`.
  template <class Visit>
  void for_each_copy(Voxel original, const VoxelRange& within, Visit visit) const {
    if (!periodic[0] && !periodic[1] && !periodic[2]) {
      if (contains(within, original)) visit(original);
      return;
    }
    const auto [x, y, z] = original;
    for_each_image({original, {x + 1, y + 1, z + 1}}, within,
                   [&](const VoxelRange& part, Voxel) { visit(part.low); });
  }
};

/// Whether an array's numbers are all shortened(), so that half of their bytes are enough.
enum class Precision : uint8_t { full, shortened };

/// The doubles in a cache line, and in the widest vector.
inline constexpr ptrdiff_t line_doubles = 8;

/// How many doubles there are from `at` to the start of a line.
inline ptrdiff_t to_line(const double* at) {
  return static_cast<ptrdiff_t>(-reinterpret_cast<uintptr_t>(at) / sizeof(double) % line_doubles);
}

/// A number for each cell of a range, and for a layer of ghost cells round it. All start as 0. On a flat axis
/// the ghosts are the cell itself.
class VoxelArray {
 public:
  VoxelArray() = default;
  VoxelArray(const Mesh& mesh, const VoxelRange& range) : range_(range) {
    if (range.count() == 0) return;
    ptrdiff_t size = 1;
    for (size_t axis = 0; axis < 3; ++axis) {
      if (axis != 0 && mesh.flat[axis]) continue;
      strides_[axis] = size;
      origin_ -= (range.low[axis] - 1) * size;
      size *= range.high[axis] - range.low[axis] + 2;
      if (axis == 0 && size > 2 * line_doubles) size = static_cast<ptrdiff_t>(round_up(size, line_doubles));
    }
    values_.resize(size + line_doubles);
    clear_for_sweeps(values_.data(), memory_bytes());
    origin_ += to_line(values_.data() + 1);  // each long row starts a line
  }

  const VoxelRange& range() const { return range_; }
  ptrdiff_t stride(size_t axis) const { return strides_[axis]; }
  const std::array<ptrdiff_t, 3>& strides() const { return strides_; }
  uint64_t memory_bytes() const { return values_.size() * sizeof(double); }

  double* at(Voxel cell) { return values_.data() + index(cell); }
  const double* at(Voxel cell) const { return values_.data() + index(cell); }

  /// Append the values of a part, or take them, with x running fastest.
  void write(const VoxelRange& part, Bytes& out, Precision precision = Precision::full) const {
    const size_t bytes = precision == Precision::full ? 8 : 4;
    std::byte* next = out.extend(part.count() * bytes);
    for_each_row(part, [&](Voxel first, size_t width) {
      const double* row = at(first);
      std::byte* const to = std::exchange(next, next + width * bytes);
      if (precision == Precision::full) return static_cast<void>(std::memcpy(to, row, width * bytes));
      for (size_t i = 0; i < width; ++i)
        store(to + 4 * i, static_cast<uint32_t>(std::bit_cast<uint64_t>(row[i]) >> 32));
    });
  }
  void read(const VoxelRange& part, Reader& in, Precision precision) {
    const size_t bytes = precision == Precision::full ? 8 : 4;
    const std::byte* next = in.take(part.count(), bytes).data();
    for_each_row(part, [&](Voxel first, size_t width) {
      double* const row = at(first);
      const std::byte* from = std::exchange(next, next + width * bytes);
      if (precision == Precision::full) return static_cast<void>(std::memcpy(row, from, width * bytes));
      for (size_t i = 0; i < width; ++i)
        row[i] = std::bit_cast<double>(uint64_t{load<uint32_t>(from + 4 * i)} << 32);
    });
  }

 private:
  ptrdiff_t index(Voxel cell) const {
    return origin_ + cell[0] + cell[1] * strides_[1] + cell[2] * strides_[2];
  }

  VoxelRange range_;
  std::array<ptrdiff_t, 3> strides_{};
  ptrdiff_t origin_ = 0;
  Array<double> values_;
};

/// One array for each of this node's tiles.
using TileArrays = std::vector<VoxelArray>;

inline uint64_t memory_bytes_of(const TileArrays& arrays) {
  uint64_t bytes = 0;
  for (const VoxelArray& array : arrays) bytes += array.memory_bytes();
  return bytes;
}

/// A node's threads, and the instructions that they may use.
struct Processors {
  static constexpr size_t least_task_cells = 8192;

  Workers& workers;
  Simd simd;

  /// Cuts `range` into slabs whose cuts are a multiple of `multiple` from its start, and calls
  /// work(slab, thread) for each, compiled for `simd`.
  template <class Work>
  void for_each_slab(const VoxelRange& range, const Work& work, int32_t multiple = 1) const {
    if (range.count() == 0) return;
    const size_t axis = range.high[2] - range.low[2] >= (range.high[1] - range.low[1]) / 4 ? 2 : 1;
    const auto layers = static_cast<size_t>((range.high[axis] - range.low[axis] + multiple - 1) / multiple);
    const size_t wanted = workers.threads() == 1 ? 1 : std::min(layers, 8 * workers.threads());
    const size_t tasks = std::clamp<size_t>(range.count() / least_task_cells, 1, wanted);
    workers.for_each_in_shares(tasks, [&](size_t task, size_t thread) {
      const auto cut = [&](size_t index) {
        return std::min(range.high[axis], range.low[axis] + multiple * int32_t(layers * index / tasks));
      };
      VoxelRange slab = range;
      slab.low[axis] = cut(task);
      slab.high[axis] = cut(task + 1);
      detail::with_simd(simd, [&] { work(slab, thread); });
    });
  }

  /// Calls work(first cell, width) for each row.
  template <class Work>
  void for_each_row(const VoxelRange& range, const Work& work) const {
    for_each_slab(range, [&](const VoxelRange& slab, size_t) { halo::for_each_row(slab, work); });
  }
};

}  // namespace halo
