#include "output/import/chunk_maker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "agents/moves.hpp"

namespace halo {
namespace {

/// This much is sorted by place at a time.
constexpr size_t batch_bytes = size_t{128} << 20;
constexpr size_t chunk_bytes = size_t{1} << 20;
/// Agent messages beyond this go into chunks of their own, so that none is too large to be stored.
constexpr size_t most_agent_message_bytes = size_t{32} << 20;
/// Programs wrap positions only now and then, so this share of the world beyond a periodic wall is wrapped.
/// Farther out, another origin or unit is more likely.
constexpr double periodic_margin = 0.001;

Box box_around(Vec3 point) {
  Box box{point, point};
  for (size_t axis = 0; axis < 3; ++axis)
    box.high[axis] = std::nextafter(point[axis], std::numeric_limits<double>::infinity());
  return box;
}

/// Empty if each closed enum of the row has one of its members.
std::string stray_enum_in(const RowSource::Row& row) {
  for (const Field& field : row.table->fields) {
    for (size_t item = 0; field.is_closed && item < field.count; ++item) {
      const auto value = std::to_integer<size_t>(row.bytes[field.offset + item]);
      if (value < field.value_names.size() && !field.value_names[value].empty()) continue;
      std::string members;
      for (size_t number = 0; const std::string& name : field.value_names) {
        if (!name.empty()) members += fmt::format("{}{} for {}", members.empty() ? "" : ", ", number, name);
        ++number;
      }
      return fmt::format("'{}' is {}, which its enum does not have: give a name, or {}", field.name, value,
                         members);
    }
  }
  return "";
}

}  // namespace

ChunkMaker::ChunkMaker(const Model& model, RowSource& source, Strays strays)
    : model_(model),
      source_(source),
      strays_(strays),
      ids_(source),
      voxels_seen_(model.world.grids.size()),
      substances_(substance_rules(model.world)) {}

Bytes ChunkMaker::next() {
  while (ready_.empty() && !(ended_ && unpacked_.empty())) {
    unpacked_.empty() ? read_rows() : pack_next_agents();
    if (ended_ && unpacked_.empty()) check_the_whole();
  }
  while (ready_.empty() && completed_grids_ < voxels_seen_.size()) add_first_values();
  if (ready_.empty()) return {};
  Bytes chunk = std::move(ready_.front());
  ready_.pop_front();
  return chunk;
}

void ChunkMaker::read_rows() {
  ended_ = !source_.read([this](const RowSource::Row& row) {
    ids_.add(row);
    if (const std::string stray = stray_enum_in(row); !stray.empty()) fail({row.table, row.number}, stray);
    if (row.table->group == Table::Group::messages) return take_agent_message(row);
    if (row.table->group == Table::Group::agents) return take_agent(row);
    take_voxel(row);
  });
  if (ended_) flush_voxels();
  if (ended_ || rows_.size() >= batch_bytes) unpacked_.emplace_back(held_);
}

void ChunkMaker::take_agent_message(const RowSource::Row& row) {
  const Origin origin{row.table, row.number};
  auto agent_message = load<AgentMessage>(row.bytes.data());
  agent_message.type = row.table->index;
  Bytes bytes(row.bytes);
  bytes.resize(model_.world.agent_message_bytes(), std::byte{});
  store(bytes.data(), agent_message);
  if (!agent_messages_
           .try_emplace({agent_message.to, agent_message.from, agent_message.sequence},
                        Waiting{std::move(bytes), origin})
           .second) {
    fail(origin, "another message has the same recipient, sender and sequence");
  }
}

void ChunkMaker::take_agent(const RowSource::Row& row) {
  const Origin origin{row.table, row.number};
  const Vec3 position = load<AgentHead>(row.bytes.data()).position;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double size = model_.world.size[axis];
    const double margin = model_.domain.periodic(axis) ? periodic_margin * size : 0;
    if (position[axis] >= -margin && position[axis] <= size + margin) continue;
    fail(origin, fmt::format("{} is {}, which is not from 0 to {}. {}", "xyz"[axis], position[axis], size,
                             size > 0 ? "If the file's world begins elsewhere, give --origin"
                                      : "The world is flat, so leave out or --ignore that column"));
  }
  held_.push_back({model_.domain.place(position).value(), row.table, rows_.size()});
  rows_.append(row.bytes);
}

void ChunkMaker::take_voxel(const RowSource::Row& row) {
  const Origin origin{row.table, row.number};
  const uint32_t grid = row.table->index;
  const auto& voxels = model_.world.grids[grid].voxels;
  const auto given = load<VoxelRow>(row.bytes.data());
  if (std::isnan(given.value)) return;  // not given, as outside an export's box or under a mask
  size_t index = 0;
  for (const size_t axis : {2, 1, 0}) {
    if (given.voxel[axis] < 0 || given.voxel[axis] >= voxels[axis]) {
      fail(origin, fmt::format("voxel.{} must be from 0 to {}", axis, voxels[axis] - 1));
    }
    index = index * voxels[axis] + given.voxel[axis];
  }
  std::vector<bool>& seen = voxels_seen_[grid];
  seen.resize(static_cast<size_t>(voxels[0]) * voxels[1] * voxels[2]);
  if (seen[index]) fail(origin, "this voxel has been given before");
  if (!std::isfinite(given.value)) fail(origin, "a voxel's value must be finite");
  seen[index] = true;
  add_voxel(grid, given.voxel, given.value);
}

/// Goes on until it has a chunk, or has come to the end of a grid.
void ChunkMaker::add_first_values() {
  const uint32_t grid = completed_grids_;
  const GridSettings& settings = model_.world.grids[grid];
  const SubstanceRule* substance = substance_of(substances_, grid);
  const GridRule rule = grid_rule(model_.world, grid);
  const auto first_value = [&](Voxel voxel) {
    if (substance == nullptr) return initial_value(settings, rule, voxel);
    return substance->handle.mean == grid ? 0 : substance->initial(voxel);
  };
  const size_t width = settings.voxels[0], depth = settings.voxels[1], height = settings.voxels[2];
  const std::vector<bool>& seen = voxels_seen_[grid];
  for (size_t& index = completed_voxels_; index < width * depth * height; ++index) {
    if (!ready_.empty()) return;
    if (!seen.empty() && seen[index]) continue;
    const Voxel voxel{static_cast<int32_t>(index % width), static_cast<int32_t>(index / width % depth),
                      static_cast<int32_t>(index / width / depth)};
    add_voxel(grid, voxel, first_value(voxel));
  }
  flush_voxels();
  completed_voxels_ = 0;
  ++completed_grids_;
}

void ChunkMaker::add_voxel(uint32_t grid, Voxel voxel, double value) {
  const auto [x, y, z] = voxel;
  const std::array<int32_t, 3> end_of_run_before{x, y + 1, z + 1};
  if (!voxel_runs_.empty() && voxel_runs_.back().grid == grid &&
      voxel_runs_.back().range.high == end_of_run_before) {
    ++voxel_runs_.back().range.high[0];
  } else {
    voxel_runs_.push_back({grid, {voxel, {x + 1, y + 1, z + 1}}});
  }
  voxel_values_.push_back(value);
  if (voxel_values_.size() * sizeof(double) >= chunk_bytes) flush_voxels();
}

void ChunkMaker::check_the_whole() {
  std::move(ids_).finish();
  if (!agent_messages_.empty() && strays_ == Strays::refuse)
    fail(agent_messages_.begin()->second.origin, "the message is to an agent that is not there");
}

void ChunkMaker::fail(const Origin& origin, const std::string& what) const {
  throw BadInput(fmt::format("{}: {}", source_.where(*origin.table, origin.number), what));
}

/// Packs the next part of the batch or, if that is too large for a chunk, halves it along its longest side.
void ChunkMaker::pack_next_agents() {
  const std::span<Held> agents = unpacked_.back();
  unpacked_.pop_back();
  Box box;
  size_t bytes = 0;
  for (const Held& agent : agents) {
    box = hull(box, box_around(agent.position));
    bytes += agent.table->row_bytes;
  }
  if (bytes > chunk_bytes && agents.size() > 1) {
    const Vec3 size = box.size();
    const size_t axis = size.x >= std::max(size.y, size.z) ? 0 : size.y >= size.z ? 1 : 2;
    const size_t half = agents.size() / 2;
    std::ranges::nth_element(agents, agents.begin() + static_cast<ptrdiff_t>(half), {},
                             [&](const Held& agent) { return agent.position[axis]; });
    unpacked_.insert(unpacked_.end(), {agents.subspan(half), agents.first(half)});
    return;
  }
  pack_agents(agents, box);
  if (!unpacked_.empty()) return;
  held_.clear();
  rows_.clear();
}

void ChunkMaker::pack_agents(std::span<const Held> agents, const Box& box) {
  const World& world = model_.world;
  ChunkView chunk{.box = box};
  std::vector<AgentRows> kinds(world.kinds.size());
  Bytes agent_messages;
  for (const Held& agent : agents) {
    const ByteView row(&rows_[agent.offset], agent.table->row_bytes);
    const Id id = load<AgentHead>(row.data()).id;
    kinds[agent.table->index].add(id, agent.position, row.subspan(sizeof(AgentHead)));
    for (auto waiting = agent_messages_.lower_bound({id, {}, 0});
         waiting != agent_messages_.end() && std::get<0>(waiting->first) == id;
         waiting = agent_messages_.erase(waiting)) {
      store(&waiting->second.agent_message[offsetof(AgentMessage, place)], agent.position);
      if (agent_messages.size() + waiting->second.agent_message.size() > most_agent_message_bytes) {
        const std::vector<AgentColumns> no_agents(kinds.size());
        ready_.push_back(pack(world, {.box = box, .kinds = no_agents, .agent_messages = agent_messages}));
        agent_messages.clear();
      }
      agent_messages.append(waiting->second.agent_message);
    }
  }
  for (const AgentRows& kind : kinds) chunk.kinds.push_back(kind.columns());
  chunk.agent_messages = agent_messages;
  ready_.push_back(pack(world, chunk));
}

void ChunkMaker::flush_voxels() {
  if (voxel_runs_.empty()) return;
  const World& world = model_.world;
  ChunkView chunk{.kinds = std::vector<AgentColumns>(world.kinds.size()),
                  .grids = std::exchange(voxel_runs_, {})};
  const double* values = voxel_values_.data();
  for (GridPart& run : chunk.grids) {
    run.values = std::exchange(values, values + run.range.count());
    chunk.box = hull(chunk.box, intersection(box_of(world, run.grid, run.range), model_.domain.box()));
  }
  ready_.push_back(pack(world, chunk));
  voxel_values_.clear();
}

}  // namespace halo
