#include "step/memory_map.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <queue>

#include "base/checksum.hpp"
#include "step/rows.hpp"

namespace halo {
namespace {

constexpr uint64_t points_in_a_grain = 256;
constexpr size_t most_points = size_t{1} << 20, most_boxes = 8192;
/// Of the radius. A box has a volume, even in a flat world.
constexpr double thinnest = 1e-9;

}  // namespace

MemoryMap::MemoryMap(const Model& model, const Box& region, uint64_t grain_bytes)
    : model_(model),
      region_(region),
      grain_bytes_(grain_bytes),
      stride_bytes_(std::max<uint64_t>(grain_bytes / points_in_a_grain, 1)) {}

void MemoryMap::add_agent(uint32_t kind, Id id, Vec3 position) {
  const Schema& schema = model_.world.kinds[kind];
  add(std::as_bytes(std::span(&id, 1)), position, sizeof(Id) + sizeof(Vec3) + schema.bytes);
}

void MemoryMap::add(const ChunkView& chunk) {
  for (uint32_t kind = 0; kind < chunk.kinds.size(); ++kind) {
    const AgentColumns& agents = chunk.kinds[kind];
    for (size_t agent = 0; agent < agents.count; ++agent)
      add_agent(kind, agents.ids[agent], agents.position(agent));
  }
  for_each_row(chunk.agent_messages, model_.world.agent_message_bytes(),
               [&](const std::byte* row) { add_agent_message(load<AgentMessage>(row)); });
}

void MemoryMap::add_agent_message(const AgentMessage& message) {
  add(std::as_bytes(std::span(&message, 1)), message.place, model_.world.agent_message_bytes());
}

bool MemoryMap::is_kept(const Point& point) const {
  return static_cast<double>(point.draw) * static_cast<double>(stride_bytes_) < point.bytes;
}

void MemoryMap::add(ByteView key, Vec3 place, size_t bytes) {
  if (!region_.contains(place)) return;
  const Point point{place, static_cast<uint32_t>(bytes), static_cast<float>(checksum(key) >> 40) * 0x1p-24F};
  if (!is_kept(point)) return;
  const std::scoped_lock lock(mutex_);
  if (!is_kept(point)) return;
  points_.push_back(point);
  bytes_ += weight_of(point);
  if (points_.size() <= most_points) return;
  stride_bytes_ = 2 * stride_bytes_;
  std::erase_if(points_, [this](const Point& other) { return !is_kept(other); });
  uint64_t sum = 0;
  for (const Point& kept : points_) sum += weight_of(kept);
  bytes_ = sum;
}

// The heaviest box is halved across its longest side. Halving its points would leave a part of a dense clump
// in each box of the strays around it.
std::vector<BlockLoad> MemoryMap::boxes(double scale) {
  struct Part {
    std::span<Point> points;
    Box bounds;  ///< with points on its upper faces too
    uint64_t bytes = 0;

    bool operator<(const Part& other) const { return bytes < other.bytes; }
  };
  std::priority_queue<Part> open;
  const auto add_part = [&](std::span<Point> points) {
    Part part{points, {points[0].place, points[0].place}};
    for (const Point& point : points) {
      part.bytes += weight_of(point);
      for (size_t axis = 0; axis < 3; ++axis) {
        part.bounds.low[axis] = std::min(part.bounds.low[axis], point.place[axis]);
        part.bounds.high[axis] = std::max(part.bounds.high[axis], point.place[axis]);
      }
    }
    open.push(part);
  };
  if (!points_.empty()) add_part(points_);

  std::vector<BlockLoad> boxes;
  while (!open.empty()) {
    Part part = open.top();
    open.pop();
    const Vec3 size = part.bounds.size();
    const size_t axis =
        std::ranges::max(std::array<size_t, 3>{0, 1, 2}, {}, [&](size_t along) { return size[along]; });
    if (part.bytes > grain_bytes_ && size[axis] > 0 && boxes.size() + open.size() + 2 <= most_boxes) {
      const double middle =
          std::max(part.bounds.centre()[axis], std::nextafter(part.bounds.low[axis], HUGE_VAL));
      const auto is_below = [&](const Point& point) { return point.place[axis] < middle; };
      const size_t above =
          part.points.end() - std::partition(part.points.begin(), part.points.end(), is_below);
      add_part(part.points.first(part.points.size() - above));
      add_part(part.points.last(above));
      continue;
    }
    for (size_t along = 0; along < 3; ++along) {
      double& high = part.bounds.high[along];
      high = std::nextafter(high, HUGE_VAL) + thinnest * model_.domain.radius();
    }
    boxes.push_back(
        {.box = part.bounds,
         .bytes = static_cast<uint64_t>(std::min(scale * static_cast<double>(part.bytes), 0x1p63))});
  }
  return boxes;
}

}  // namespace halo
