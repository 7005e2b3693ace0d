// All agents of one kind, in no particular order.
#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "agents/chunk.hpp"

namespace halo {

inline bool any_contains(const std::vector<Box>& boxes, Vec3 position) {
  return std::ranges::any_of(boxes, [&](const Box& box) { return box.contains(position); });
}

struct Population {
  size_t record_bytes = 0;
  Array<Id> ids;
  Array<double> x, y, z;
  Bytes records;

  size_t size() const { return ids.size(); }
  Vec3 position(size_t agent) const { return {x[agent], y[agent], z[agent]}; }
  std::byte* record(size_t agent) { return records.data() + agent * record_bytes; }
  AgentColumns columns() const { return {size(), ids.data(), x.data(), y.data(), z.data(), records.data()}; }

  void add(Id id, Vec3 position, const void* record) {
    resize(size() + 1);
    set(size() - 1, id, position, record);
  }

  void set(size_t agent, Id id, Vec3 position, const void* fields) {
    ids[agent] = id;
    x[agent] = position.x;
    y[agent] = position.y;
    z[agent] = position.z;
    if (fields != record(agent)) std::memcpy(record(agent), fields, record_bytes);
  }

  void resize(size_t count) {
    ids.resize(count);
    x.resize(count);
    y.resize(count);
    z.resize(count);
    records.resize(count * record_bytes);
  }
};

}  // namespace halo
