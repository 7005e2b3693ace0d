// Some agents of one source, from which another block can quickly take those that may be near it.
#pragma once

#include "base/array.hpp"
#include "search/kernels.hpp"

namespace halo {

/// Lets a kernel write up to `most` slots, and the overrun, at the end of an array. `write` returns how many.
void append_slots(Array<uint32_t>& slots, size_t most, const auto& write) {
  const size_t size = slots.size();
  uint32_t* const room = slots.extend(most + CellView::overrun);
  slots.resize(size + write(room));
}

class SlotList {
 public:
  /// Empties the list. The agents outside `inner`, a closed box, will be its boundary layer.
  void reset(const Box& inner);
  /// Makes room for about so many, since a long list would be copied often as it grew.
  void expect(size_t count) {
    if (count > page_slots) all_.reserve(count + count / 64 + CellView::overrun);
  }
  void add(const SearchKernels& kernels, const Positions& positions, const PageSlots& page);

  std::span<const uint32_t> all() const { return all_; }
  /// Asks for the first cache lines of what append_near reads.
  void prefetch_boundary() const;
  /// Appends at least those that were in the window when they were added.
  void append_near(const SearchKernels& kernels, const Window& window, Vec3 period,
                   Array<uint32_t>& out) const;
  size_t bytes() const {
    return sizeof(uint32_t) * (all_.capacity() + boundary_.capacity()) + faces_.capacity();
  }

 private:
  Array<uint32_t> all_, boundary_;
  Array<uint8_t> faces_;  ///< for each of boundary_: the faces of inner_ that it is beyond
  Box inner_;
};

}  // namespace halo
