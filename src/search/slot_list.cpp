#include "search/slot_list.hpp"

namespace halo {

void SlotList::reset(const Box& inner) {
  if (all_.capacity() > 2 * all_.size() + size_t{4} * page_slots) *this = {};
  all_.clear();
  boundary_.clear();
  inner_ = inner;
}

void SlotList::add(const SearchKernels& kernels, const Positions& positions, const PageSlots& page) {
  if (page.empty()) return;
  const size_t first = all_.size();
  append_slots(all_, page.count(), [&](uint32_t* room) { return kernels.list_slots(page, room); });
  const std::span added = all().subspan(first);
  faces_.resize(boundary_.size());
  uint8_t* const faces = faces_.extend(added.size() + CellView::overrun);
  append_slots(boundary_, added.size(),
               [&](uint32_t* room) { return kernels.choose_outside(positions, added, inner_, room, faces); });
}

void SlotList::prefetch_boundary() const {
  const size_t count = std::min<size_t>(boundary_.size(), 128);
  detail::prefetch(faces_.data(), 0, count);
  detail::prefetch(boundary_.data(), 0, count * sizeof(uint32_t));
}

void SlotList::append_near(const SearchKernels& kernels, const Window& window, Vec3 period,
                           Array<uint32_t>& out) const {
  if (all_.empty()) return;
  std::array<uint8_t, 3> wanted{};
  bool misses_inner = false;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double low = window.centre[axis] - window.half[axis],
                 high = window.centre[axis] + window.half[axis];
    bool meets_inner = false;
    const auto cover = [&](double from, double to) {
      if (from < inner_.low[axis]) wanted[axis] |= face::below(axis);
      if (to > inner_.high[axis]) wanted[axis] |= face::above(axis);
      meets_inner |= std::max(from, inner_.low[axis]) <= std::min(to, inner_.high[axis]);
    };
    cover(low, high);
    if (low < 0 && period[axis] != INFINITY) cover(low + period[axis], period[axis]);
    if (high >= period[axis]) cover(0, high - period[axis]);
    if (meets_inner) wanted[axis] = face::any;
    misses_inner |= !meets_inner;
  }
  if (!misses_inner) return out.append(all_);
  append_slots(out, boundary_.size(), [&](uint32_t* room) {
    return kernels.choose_by_faces(boundary_, faces_.data(), wanted, room);
  });
}

}  // namespace halo
