#include "step/block.hpp"

#include <algorithm>
#include <limits>

namespace halo {

namespace {

/// Spreads ten bits out to every third place, for a Morton code.
uint64_t spread_bits(uint64_t bits) {
  bits = (bits | bits << 16) & 0x030000ff;
  bits = (bits | bits << 8) & 0x0300f00f;
  bits = (bits | bits << 4) & 0x030c30c3;
  return (bits | bits << 2) & 0x09249249;
}

/// Row i becomes what was row order[i] % 2^32.
template <class T>
void reorder(Array<T>& column, std::span<const uint64_t> order) {
  if (column.empty()) return;
  thread_local Bytes before;
  before.clear();
  before.append(std::as_bytes(std::span(column)));
  const size_t row_bytes = before.size() / order.size();
  auto* row = reinterpret_cast<std::byte*>(column.data());
  for (const uint64_t from : order) {
    copy_small(row, before.data() + static_cast<uint32_t>(from) * row_bytes, row_bytes);
    row += row_bytes;
  }
}

}  // namespace

AgentColumns AgentTable::columns(size_t first, size_t count) const {
  return {count,
          ids.data() + first,
          x.data() + first,
          y.data() + first,
          z.data() + first,
          records.data() + first * format.record_bytes};
}

void AgentTable::resize(size_t count) {
  ids.resize(count);
  for (Array<double>* column : {&x, &y, &z}) column->resize(count);
  records.resize(count * format.record_bytes);
  visible.resize(count * format.visible_bytes);
}

void AgentTable::append(const Model& model, uint32_t kind, Id id, Vec3 position, const std::byte* fields) {
  const size_t index = size();
  resize(index + 1);
  ids[index] = id;
  x[index] = position.x;
  y[index] = position.y;
  z[index] = position.z;
  std::memcpy(record(index), fields, format.record_bytes);
  model.rules->show(kind, record(index), 1, shown(index));
}

size_t AgentTable::append_inside(const AgentTable& other, const Box& box) {
  thread_local Array<uint32_t> chosen;
  chosen.resize(other.size() + 1);
  size_t count = 0;
  for (uint32_t i = 0; i < other.size(); ++i) {
    chosen[count] = i;
    count += box.contains(other.position(i)) ? 1 : 0;
  }
  size_t to = size();
  reserve(to + count);
  resize(to + count);
  for (const uint32_t from : std::span(chosen).first(count)) {
    ids[to] = other.ids[from];
    x[to] = other.x[from];
    y[to] = other.y[from];
    z[to] = other.z[from];
    std::memcpy(record(to), other.records.data() + from * format.record_bytes, format.record_bytes);
    copy_small(shown(to++), other.visible.data() + from * format.visible_bytes, format.visible_bytes);
  }
  return count;
}

void AgentTable::remove(size_t index) {
  const size_t last = size() - 1;
  if (index != last) {
    ids[index] = ids[last];
    for (Array<double>* column : {&x, &y, &z}) (*column)[index] = (*column)[last];
    std::memcpy(record(index), record(last), format.record_bytes);
    copy_small(shown(index), shown(last), format.visible_bytes);
  }
  resize(last);
}

void AgentTable::sort_by_place(const Box& box) {
  const double scale = 1023 / std::max({box.size().x, box.size().y, box.size().z});
  Array<uint64_t> order(size());
  for (size_t i = 0; i < size(); ++i) {
    const Vec3 at = scale * (position(i) - box.low);
    uint64_t code = 0;
    for (size_t axis = 0; axis < 3; ++axis) code |= spread_bits(static_cast<uint32_t>(at[axis])) << axis;
    order[i] = code << 32 | i;
  }
  std::ranges::sort(order);
  reorder(ids, order);
  for (Array<double>* column : {&x, &y, &z}) reorder(*column, order);
  reorder(records, order);
  reorder(visible, order);
}

void AgentTable::reserve(size_t count) {
  ids.reserve(count);
  for (Array<double>* column : {&x, &y, &z}) column->reserve(count);
  records.reserve(count * format.record_bytes);
  visible.reserve(count * format.visible_bytes);
}

void AgentTable::trim() {
  ids.trim();
  for (Array<double>* column : {&x, &y, &z}) column->trim();
  records.trim();
  visible.trim();
}

size_t AgentTable::memory_bytes() const {
  return ids.capacity() * (sizeof(Id) + sizeof(Vec3)) + records.capacity() + visible.capacity();
}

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

Block::Block(const Model& model, const Box& its_box, uint32_t its_serial)
    : box(its_box), zones(model.domain, its_box), serial(its_serial) {
  for (const RowFormat& format : row_formats(model)) kinds.push_back({AgentTable(format)});
  for (Arrivals& arrived : arrivals) arrived.kinds.resize(kinds.size());
}

size_t Block::agents() const {
  size_t count = 0;
  for (const Kind& kind : kinds) count += kind.agents.size();
  return count;
}

size_t Block::memory_bytes() const {
  size_t bytes = sizeof(Block) + letters.capacity() + voxels.memory_bytes();
  for (const Kind& kind : kinds) {
    bytes += sizeof(Kind) + kind.agents.memory_bytes() + kind.guesses.capacity() * sizeof(detail::Guesses);
    for (const Bytes& zone : kind.rim[0]) bytes += 2 * zone.capacity();
    for (const auto& [node, sent] : kind.sent) bytes += 2 * sent.rows.capacity();  // and as many come in
  }
  return bytes;
}

Box Block::occupied() const {
  Box bounds{box.high, box.low};
  for (const Kind& kind : kinds) {
    const std::array columns{&kind.agents.x, &kind.agents.y, &kind.agents.z};
    for (size_t axis = 0; axis < 3 && kind.agents.size() != 0; ++axis) {
      const auto [least, most] = std::ranges::minmax(*columns[axis]);
      bounds.low[axis] = std::min(bounds.low[axis], least);
      bounds.high[axis] = std::max(bounds.high[axis], most);
    }
  }
  return bounds;
}

void Block::clear_rim(uint64_t state) {
  for (Kind& kind : kinds) {
    for (Bytes& zone : kind.rim[state % 2]) zone.clear();
  }
}

void Block::publish_all(uint64_t state, uint32_t read_zones) {
  clear_rim(state);
  Array<uint8_t> zone_of;
  for (Kind& kind : kinds) {
    const AgentTable& table = kind.agents;
    std::array<size_t, Zones::count> rows{};
    zone_of.resize(table.size());
    for (size_t agent = 0; agent < table.size(); ++agent)
      ++rows[zone_of[agent] = zones.at(table.position(agent))];
    // Growing fifty small tables from nothing would cost more than filling them.
    for (size_t zone = 0; zone < Zones::count; ++zone) {
      if ((read_zones >> zone & 1) == 0) continue;
      for (auto& rim : kind.rim) rim[zone].reserve((rows[zone] + rows[zone] / 16) * table.format.ghost_bytes);
    }
    for (size_t agent = 0; agent < table.size(); ++agent) {
      if ((read_zones >> zone_of[agent] & 1) != 0)
        table.write_ghost(agent, kind.rim[state % 2][zone_of[agent]].extend(table.format.ghost_bytes));
    }
  }
}

}  // namespace halo
