#include "step/boundary_layer.hpp"

#include <algorithm>

namespace halo {
namespace {

/// A smaller table is kept for the state after next, which is cheaper than making it again.
constexpr size_t least_bytes_to_free = 16384;
constexpr size_t most_spare_bytes = size_t{3} << 20;

}  // namespace

Zones::Zones(const Domain& domain, const Box& box) {
  const double margin = domain.radius() + 4 * domain.slack();
  for (size_t axis = 0; axis < 3; ++axis) {
    inner.low[axis] = std::min(box.low[axis] + margin, box.high[axis]);
    inner.high[axis] = std::max(box.high[axis] - margin, inner.low[axis]);
  }
}

uint32_t Zones::seen_from(const Domain& domain, const Box& box, const Box& reader) const {
  uint32_t seen = 1;
  for (uint32_t axis = 0, stride = 1; axis < 3; ++axis, stride *= 3) {
    const std::array edges{box.low[axis], inner.low[axis], inner.high[axis], box.high[axis]};
    const uint32_t below = std::exchange(seen, 0);
    for (uint32_t third = 0; third < 3; ++third) {
      Box part;
      part.low[axis] = edges[third];
      part.high[axis] = edges[third + 1];
      if (part.low[axis] < part.high[axis] && domain.near_along(axis, part, reader, domain.radius()))
        seen |= below << third * stride;
    }
  }
  return seen;
}

Bytes SpareTables::take(size_t bytes) {
  const auto excess = [&](const Bytes& table) {
    return table.capacity() - bytes;
  };  // huge if it is too small
  const auto best = std::ranges::min_element(tables_, {}, excess);
  Bytes table;
  if (best != tables_.end() && excess(*best) <= bytes / 4) {
    table = std::move(*best);
    tables_.erase(best);
    bytes_ -= table.capacity();
  } else {
    table.reserve(bytes + bytes / 16);
  }
  return table;
}

void SpareTables::keep(Bytes table) {
  table.clear();
  bytes_ += table.capacity();
  tables_.push_back(std::move(table));
  for (; bytes_ > most_spare_bytes; tables_.erase(tables_.begin())) bytes_ -= tables_.front().capacity();
}

void BoundaryLayer::reset(const Zones::Counts& readers) {
  for (Bytes& table : tables_) table.clear();
  for (size_t zone = 0; zone < Zones::count; ++zone)
    readers_left_[zone].store(readers[zone], std::memory_order_relaxed);
}

void BoundaryLayer::release(uint32_t zone, SpareTables& spare) {
  const std::span tables(tables_.data() + zone * kinds_, kinds_);
  const auto is_large = [](const Bytes& table) { return table.capacity() >= least_bytes_to_free; };
  if (std::ranges::none_of(tables, is_large) ||
      readers_left_[zone].fetch_sub(1, std::memory_order_acq_rel) != 1)
    return;
  for (Bytes& table : tables) {
    if (is_large(table)) spare.keep(std::move(table));
  }
}

BoundaryLayerWriter::BoundaryLayerWriter(BoundaryLayer& boundary_layer, uint32_t kind,
                                         const RowFormat& format, Zones::Counts& sizes, SpareTables& spare)
    : boundary_layer_(boundary_layer), kind_(kind), format_(format), sizes_(sizes), spare_(spare) {
  for (uint32_t zone = 0; zone < Zones::count; ++zone) {
    if (sizes[zone] != 0) grow(zone);
  }
}

BoundaryLayerWriter::~BoundaryLayerWriter() {
  for (uint32_t zone = 0; zone < Zones::count; ++zone) {
    sizes_[zone] = 0;
    if (rooms_[zone].next == nullptr) continue;
    table(zone).resize(rooms_[zone].next - table(zone).data());
    sizes_[zone] = static_cast<uint32_t>(table(zone).size() / format_.ghost_bytes);
  }
}

void BoundaryLayerWriter::grow(uint32_t zone) {
  Bytes& rows = table(zone);
  const size_t row_bytes = format_.ghost_bytes, used = rows.size();
  const size_t expected =
      (used == 0 ? sizes_[zone] + sizes_[zone] / 64 + 1 : used / row_bytes + 1) * row_bytes;
  if (rows.capacity() == 0 && expected >= least_bytes_to_free) rows = spare_.take(expected);
  if (rows.capacity() < expected) rows.reserve(expected + expected / 8 + 4 * row_bytes);
  rows.resize(rows.capacity() - rows.capacity() % row_bytes);
  rooms_[zone] = {rows.data() + used, rows.end()};
  detail::prefetch(rows.data(), used, std::min(rows.size() - used, lead_bytes));
}

}  // namespace halo
