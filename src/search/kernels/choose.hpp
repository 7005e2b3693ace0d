// The kernels that make and filter lists of slots. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

inline size_t list_slots(const PageSlots& given, uint32_t* out) {
  const PageSlots page = given;  // a copy that the stores below cannot alias
  size_t count = 0;
  auto slots = hn::Add(hn::Iota(Words(), 0), every_word(page.first));
  HWY_UNROLL(16)
  for (size_t first = 0; first < page_slots; first += lanes, slots = hn::Add(slots, every_word(lanes))) {
    const uint32_t chosen = lanes_of(page, first);
    store_words(compressed(slots, chosen), out + count);
    count += std::popcount(chosen);
  }
  return count;
}

/// Keeps the slots for which test(a vector of slots, how many are kept so far) gives a bit.
HWY_INLINE size_t choose_slots(std::span<const uint32_t> slots, uint32_t* out, const auto& test) {
  size_t count = 0;
  PaddedSlots padded;
  for (size_t done = 0; done < slots.size(); done += lanes) {
    const uint32_t* const some = padded.from(slots.data() + done, slots.size() - done);
    const uint32_t chosen = test(some, count) & filled_by(slots.size() - done);
    store_words(compressed(load_words(some), chosen), out + count);
    count += std::popcount(chosen);
  }
  return count;
}

inline size_t choose_outside(const Positions& positions, std::span<const uint32_t> slots, const Box& box,
                             uint32_t* out, uint8_t* faces) {
  const auto along = [box](size_t axis, hn::Vec<Doubles> at) HWY_ATTR {
    return hn::Add(
        hn::IfThenElseZero(hn::Lt(at, every_double(box.low[axis])), every_double(face::below(axis))),
        hn::IfThenElseZero(hn::Gt(at, every_double(box.high[axis])), every_double(face::above(axis))));
  };
  const auto faces_of = [&](const Coordinates& at) HWY_ATTR __attribute__((always_inline)) {
    return truncated(hn::Add(hn::Add(along(0, at.x), along(1, at.y)), along(2, at.z)));
  };
  return positions.visit([&](const auto* points) HWY_ATTR {
    return choose_slots(slots, out, [&](const uint32_t* some, size_t count) HWY_ATTR {
      const WideCoordinates at = gather(points, positions.resolution, some);
      const auto all = joined(faces_of(at.low), faces_of(at.high));
      const uint32_t chosen = less(every_word(0), all);
      const hn::Rebind<uint8_t, Words> bytes;
      hn::StoreU(hn::U8FromU32(compressed(all, chosen)), bytes, faces + count);
      return chosen;
    });
  });
}

inline size_t choose_by_faces(std::span<const uint32_t> slots, const uint8_t* faces,
                              std::array<uint8_t, 3> wanted, uint32_t* out) {
  const hn::ScalableTag<uint8_t> bytes;
  constexpr size_t at_once = size_t{4} * lanes;
  size_t count = 0;
  for (size_t done = 0; done < slots.size(); done += at_once) {
    const auto some = hn::LoadU(bytes, faces + done);
    const auto common = [&](size_t axis) HWY_ATTR { return hn::And(some, hn::Set(bytes, wanted[axis])); };
    uint64_t unwanted = 0;
    hn::StoreMaskBits(bytes, hn::Eq(hn::Min(hn::Min(common(0), common(1)), common(2)), hn::Zero(bytes)),
                      reinterpret_cast<uint8_t*>(&unwanted));
    uint64_t bits = _bzhi_u64(~unwanted, std::min(slots.size() - done, at_once));
    for (const uint32_t* next = slots.data() + done; bits != 0; bits >>= lanes, next += lanes) {
      const uint32_t chosen = bits & filled_by(lanes);
      store_words(compressed(load_words(next), chosen), out + count);
      count += std::popcount(chosen);
    }
  }
  return count;
}

inline size_t choose_inside(const Positions& positions, std::span<const uint32_t> slots, const Window& window,
                            uint32_t required_marks, uint32_t* out) {
  const auto along = [window, period = positions.period](size_t axis, hn::Vec<Doubles> at) HWY_ATTR {
    const auto away = nearest_images(hn::Sub(at, every_double(window.centre[axis])), period[axis]);
    return hn::Le(hn::Abs(away), every_double(window.half[axis]));
  };
  const auto inside = [&](const Coordinates& at) HWY_ATTR __attribute__((always_inline)) {
    return bits_of(hn::And(hn::And(along(0, at.x), along(1, at.y)), along(2, at.z)));
  };
  return positions.visit([&](const auto* points) HWY_ATTR {
    size_t done = 0;
    return choose_slots(slots, out, [&](const uint32_t* some, size_t /*count*/) HWY_ATTR {
      prefetch_ahead(points, slots, std::exchange(done, done + lanes));
      const WideCoordinates at = gather(points, positions.resolution, some);
      const uint32_t chosen = inside(at.low) | inside(at.high) << double_lanes;
      return required_marks == 0 ? chosen
                                 : chosen & have(gather_marks(points, some), every_word(required_marks));
    });
  });
}

#else

inline size_t list_slots(const PageSlots& page, uint32_t* out) {
  size_t count = 0;
  page.for_each([&](uint32_t i) { out[count++] = page.first + i; });
  return count;
}

inline size_t choose_outside(const Positions& positions, std::span<const uint32_t> slots, const Box& box,
                             uint32_t* out, uint8_t* faces) {
  size_t count = 0;
  for (const uint32_t slot : slots) {
    const Vec3 at = positions.at(slot);
    uint8_t its_faces = 0;
    for (size_t axis = 0; axis < 3; ++axis) {
      its_faces |= at[axis] < box.low[axis] ? face::below(axis) : 0;
      its_faces |= at[axis] > box.high[axis] ? face::above(axis) : 0;
    }
    out[count] = slot;
    faces[count] = its_faces;
    count += its_faces != 0 ? 1 : 0;
  }
  return count;
}

inline size_t choose_by_faces(std::span<const uint32_t> slots, const uint8_t* faces,
                              std::array<uint8_t, 3> wanted, uint32_t* out) {
  size_t count = 0;
  for (size_t i = 0; i < slots.size(); ++i) {
    out[count] = slots[i];
    count += std::min({faces[i] & wanted[0], faces[i] & wanted[1], faces[i] & wanted[2]}) != 0 ? 1 : 0;
  }
  return count;
}

inline size_t choose_inside(const Positions& positions, std::span<const uint32_t> slots, const Window& window,
                            uint32_t required_marks, uint32_t* out) {
  size_t count = 0;
  for (const uint32_t slot : slots) {
    const Vec3 away = nearest_image(positions.at(slot) - window.centre, positions.period);
    bool chosen = (positions.marks(slot) & required_marks) == required_marks;
    for (size_t axis = 0; axis < 3; ++axis) chosen &= std::abs(away[axis]) <= window.half[axis];
    out[count] = slot;
    count += chosen ? 1 : 0;
  }
  return count;
}

#endif

}  // namespace halo::HWY_NAMESPACE
