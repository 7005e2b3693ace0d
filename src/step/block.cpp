#include "step/block.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace halo {

namespace {

/// Wider visible fields are read from the records as quickly as from a copy.
constexpr size_t most_kept_bytes = 64;

}  // namespace

AgentTable::AgentTable(const Model& model, uint32_t kind)
    : format(model, kind),
      records(format.record_bytes),
      rules_(*model.rules),
      kind_(kind),
      kept_bytes_(format.has_ghosts && format.visible_bytes <= most_kept_bytes ? format.visible_bytes : 0) {}

void AgentTable::append_visible(Bytes& out) const {
  if (kept_bytes_ == format.visible_bytes) return out.append(visible_);
  for (size_t first = 0; first < size(); first += detail::batch_agents) {
    const size_t count = std::min(detail::batch_agents, size() - first);
    visible(first, count, out.extend(count * format.visible_bytes));
  }
}

AgentColumns AgentTable::columns(size_t first, size_t count) const {
  return {count, ids.data() + first, x.data() + first, y.data() + first, z.data() + first};
}

Box AgentTable::bounds() const {
  Box box;
  const std::array columns{&x, &y, &z};
  for (size_t axis = 0; axis < 3; ++axis) {
    double least = INFINITY, most = -INFINITY;
    for (const double at : *columns[axis]) least = std::min(least, at), most = std::max(most, at);
    box.low[axis] = least;
    box.high[axis] = most;
  }
  return box;
}

void AgentTable::resize(size_t count) {
  ids.resize(count);
  for (Array<double>* column : {&x, &y, &z}) column->resize(count);
  records.grow_to(count);
  visible_.resize(count * kept_bytes_);
}

void AgentTable::append(Id id, Vec3 position, const std::byte* fields) {
  resize(size() + 1);
  set(size() - 1, id, position, fields);
}

void AgentTable::append_rows(ByteView rows) {
  size_t index = size();
  resize(index + rows.size() / format.migrant_bytes);
  for_each_row(rows, format.migrant_bytes, [&](const std::byte* row) {
    set(index++, load<Id>(row), RowFormat::migrant_position(row), row + RowFormat::record_at);
  });
}

void AgentTable::set(size_t index, Id id, Vec3 position, const std::byte* fields) {
  ids[index] = id;
  x[index] = position.x;
  y[index] = position.y;
  z[index] = position.z;
  std::memcpy(record(index), fields, format.record_bytes);
  if (kept_bytes_ != 0) rules_.show(kind_, record(index), 1, kept_visible(index));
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
    std::memcpy(record(to), other.records.row(from), format.record_bytes);
    copy_small(kept_visible(to++), other.visible_.data() + from * kept_bytes_, kept_bytes_);
  }
  return count;
}

void AgentTable::remove(size_t index) {
  const size_t last = size() - 1;
  if (index != last) {
    ids[index] = ids[last];
    for (Array<double>* column : {&x, &y, &z}) (*column)[index] = (*column)[last];
    std::memcpy(record(index), record(last), format.record_bytes);
    copy_small(kept_visible(index), kept_visible(last), kept_bytes_);
  }
  resize(last);
}

void AgentTable::permute(std::span<const uint32_t> places) {
  permute_rows(ids, places);
  for (Array<double>* column : {&x, &y, &z}) permute_rows(*column, places);
  thread_local Bytes before;
  before.clear();
  before.append(visible_);
  with_copier(kept_bytes_, [&, bytes = kept_bytes_](auto copy) {
    for (size_t row = 0; row < places.size(); ++row)
      copy(kept_visible(places[row]), before.data() + row * bytes);
  });
  before.clear();
  records.copy_out(0, size(), before);
  for (size_t row = 0; row < places.size(); ++row)
    std::memcpy(record(places[row]), before.data() + row * format.record_bytes, format.record_bytes);
}

void AgentTable::reserve(size_t count) {
  ids.reserve(count);
  for (Array<double>* column : {&x, &y, &z}) column->reserve(count);
  visible_.reserve(count * kept_bytes_);
}

void AgentTable::trim() {
  ids.trim();
  for (Array<double>* column : {&x, &y, &z}) column->trim();
  records.resize(size());
  visible_.trim();
}

size_t AgentTable::memory_bytes() const {
  return ids.capacity() * (sizeof(Id) + sizeof(Vec3)) + records.memory_bytes() + visible_.capacity();
}

Block::Block(const Model& model, const Box& its_box, uint32_t its_serial)
    : box(its_box),
      zones(model.domain, its_box),
      serial(its_serial),
      boundary_layers{BoundaryLayer(model.world.kinds.size()), BoundaryLayer(model.world.kinds.size())} {
  for (uint32_t kind = 0; kind < model.world.kinds.size(); ++kind) kinds.push_back({AgentTable(model, kind)});
  for (Arrivals& arrived : arrivals) arrived.kinds.resize(kinds.size());
}

size_t Block::agents() const {
  size_t count = 0;
  for (const Kind& kind : kinds) count += kind.agents.size();
  return count;
}

size_t Block::memory_bytes() const {
  size_t bytes = sizeof(Block) + agent_messages.capacity() + voxels.memory_bytes();
  for (const Kind& kind : kinds) {
    bytes += sizeof(Kind) + kind.agents.memory_bytes() + kind.links.memory_bytes();
    // A quarter more for spare room, and for the tables of the other state that have not been freed.
    bytes += std::reduce(kind.boundary_layer_rows.begin(), kind.boundary_layer_rows.end()) *
             kind.agents.format.ghost_bytes * 5 / 4;
    for (const auto& [node, sent] : kind.sent)
      bytes += 2 * (sent.rows.capacity() + sent.forecast.memory_bytes());  // and as many come in
  }
  // A quarter is within the margin that memory_budget() leaves for buffers.
  return bytes + transit_bytes - std::min(transit_bytes, bytes / 4);
}

Box Block::occupied() const {
  Box bounds{box.high, box.low};
  for (const Kind& kind : kinds) {
    if (kind.agents.size() == 0) continue;
    const Box its = kind.agents.bounds();
    for (size_t axis = 0; axis < 3; ++axis) {
      bounds.low[axis] = std::min(bounds.low[axis], its.low[axis]);
      bounds.high[axis] = std::max(bounds.high[axis], its.high[axis]);
    }
  }
  return bounds;
}

}  // namespace halo
