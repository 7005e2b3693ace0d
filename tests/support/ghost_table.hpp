// One end of a table of ghosts, with no stepper round it.
#pragma once

#include "exchange/ghost_codec.hpp"

namespace halo {

/// A row is a position without its marks, and then the visible fields. No column has a byte to spare, so that
/// the sanitizers see any access beyond one.
class GhostTable {
 public:
  struct Shape {
    size_t position_bytes = sizeof(detail::FixedPoint);
    Schema schema;

    size_t row_bytes() const { return position_bytes / 4 * 3 + schema.visible_bytes; }
  };

  /// New rows get every `stride`th slot.
  GhostTable(Shape shape, Simd simd, uint32_t stride = 1, HaloCodec sending = HaloCodec::delta)
      : shape_(std::move(shape)), stride_(stride), codec_({&shape_.schema, 1}, simd, sending) {}

  size_t size() const { return slots_.size(); }
  const GhostHistory& history() const { return history_; }

  /// `rows` has those that are kept, and then the new ones.
  Bytes send(std::span<const uint32_t> dropped, ByteView rows) {
    const GhostRows next = advance(dropped, rows.size() / shape_.row_bytes());
    for (Reader in(rows); const Slot slot : slots_) {
      std::fill_n(next.now.position_at(slot), shape_.position_bytes, static_cast<std::byte>(slot + state_));
      std::ranges::copy(in.take(shape_.position_bytes / 4 * 3), next.now.position_at(slot));
      std::ranges::copy(in.take(shape_.schema.visible_bytes), next.now.visible_at(slot));
    }
    for (const Slot slot : next.slots.subspan(next.kept)) ids_[slot] = id_in(slot);
    Bytes out = bytes_of("abc");
    codec_.encode(next, history_, out);
    HALO_CHECK(text_of(out).starts_with("abc"));
    return Bytes(ByteView(out).subspan(3));
  }

  /// Returns the rows, and checks their ids and marks. Throws Corrupt.
  Bytes receive(std::span<const uint32_t> dropped, size_t count, ByteView bytes, bool checks_ids = true) {
    const GhostRows next = advance(dropped, count);
    for (const Slot slot : slots_)
      std::fill_n(next.now.position_at(slot), shape_.position_bytes, std::byte{0xff});
    codec_.decode(next, history_, Bytes(bytes));
    Bytes rows;
    for (const size_t sent = shape_.position_bytes / 4 * 3; const Slot slot : slots_) {
      const ByteView position(next.now.position_at(slot), shape_.position_bytes);
      HALO_CHECK(std::ranges::max(position.subspan(sent)) == std::byte{});
      HALO_CHECK(!checks_ids || ids_[slot] == id_in(slot));
      rows.append(position.first(sent));
      rows.append({next.now.visible_at(slot), shape_.schema.visible_bytes});
    }
    return rows;
  }

 private:
  Id id_in(Slot slot) const { return {slot / stride_ + 1, ~uint64_t{slot / stride_}}; }

  GhostRows advance(std::span<const uint32_t> dropped, size_t count) {
    for (size_t place = dropped.size(); place-- > 0;) slots_.erase(slots_.begin() + dropped[place]);
    const size_t kept = slots_.size();
    HALO_CHECK(kept <= count);
    while (slots_.size() < count) {
      ids_.resize(ids_.size() + stride_);
      slots_.push_back(ids_.size() - 1);
    }
    ++state_;
    return {0, columns(state_ - 1), columns(state_), dropped, slots_, kept};
  }

  SlotColumns columns(size_t state) {
    const auto fit = [&](std::vector<std::byte>& column, size_t slot_bytes) {
      column.resize(std::max<size_t>(ids_.size() * slot_bytes, 1));
      column.shrink_to_fit();
      return column.data();
    };
    return {ids_.data(),
            fit(positions_[state % 2], shape_.position_bytes),
            fit(visible_[state % 2], shape_.schema.visible_bytes),
            shape_.position_bytes,
            shape_.schema.visible_bytes,
            shape_.position_bytes == sizeof(detail::Point) ? 0.0 : 1.0};
  }

  Shape shape_;
  uint32_t stride_;
  GhostCodec codec_;
  GhostHistory history_;
  size_t state_ = 0;
  std::vector<Slot> slots_;
  std::vector<Id> ids_;
  std::array<std::vector<std::byte>, 2> positions_, visible_;
};

}  // namespace halo
