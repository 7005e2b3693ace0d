#include "web/point_cloud.hpp"

#include <nlohmann/json.hpp>

#include "output/tables/scalars.hpp"
#include "output/tables/selection.hpp"
#include "space/layout.hpp"

namespace halo::web {
namespace {

/// Each costs a connection to its holder, and the reading of its index.
constexpr size_t most_pieces = 64;
constexpr size_t most_columns_of_a_kind = 48;

/// Writes floats with no more digits than they have.
using Json = nlohmann::basic_json<std::map, std::vector, std::string, bool, int64_t, uint64_t, float>;

Manifest with_few_pieces(const Manifest& state) {
  Manifest few;
  const size_t count = std::min(most_pieces, state.pieces.size());
  for (size_t index = 0; index < count; ++index)
    few.pieces.push_back(state.pieces[index * state.pieces.size() / count]);
  return few;
}

double share_of(uint64_t part, uint64_t whole) {
  return part >= whole ? 1 : static_cast<double>(part) / static_cast<double>(whole);
}

std::vector<Column> colour_columns(const Table& table) {
  std::vector<Column> columns = columns_of(table);
  std::erase_if(columns, [](const Column& column) { return column.scalar == Scalar::id; });
  columns.resize(std::min(columns.size(), most_columns_of_a_kind));
  return columns;
}

void set(PointCloud& cloud, const std::string& name, size_t point, double value) {
  std::vector<float>& values = cloud.columns[name];
  values.resize(point + 1, NAN);
  values[point] = static_cast<float>(value);
}

void add_points(const World& world, const ParcelView& parcel, const std::optional<Layout>& layout,
                double share, PointCloud& cloud) {
  for (const Table& table : tables_of(world, Table::Group::agents)) {
    const std::vector<Column> columns = colour_columns(table);
    for_each_row(world, parcel, table, [&](const std::byte* row) {
      if (!in_sample(row, share)) return;
      const size_t point = cloud.points();
      for (const Column& column : columns)
        set(cloud, column.name, point, number_in(column.scalar, row + column.offset));
      set(cloud, "kind", point, table.index);
      if (layout) set(cloud, "owner", point, layout->owner(load<AgentHead>(row).position));
    });
  }
}

std::optional<Layout> add_regions(const Ownership& ownership, PointCloud& cloud) {
  if (ownership.layout().empty()) return std::nullopt;
  Layout layout = Layout::parse(view_of(ownership.layout()));
  cloud.owners.assign(ownership.nodes().begin(), ownership.nodes().end());
  for (const BoxTree::Branch& branch : layout.tree.branches()) {
    if (branch.leaf()) cloud.regions.push_back({branch.box, branch.value});
  }
  return layout;
}

Json json_of(Vec3 vector) { return {vector.x, vector.y, vector.z}; }

}  // namespace

PointCloud read_cloud(SavedRun& run, const World& world, const CloudLimits& limits) {
  const Manifest& state = run.state();
  const Manifest few = with_few_pieces(state);
  PointCloud cloud{.run = run.record().id(),
                   .step = state.id.step,
                   .agents = state.agents,
                   .saved_bytes = state.bytes(),
                   .share_read = share_of(std::min(limits.read_bytes, few.bytes()), state.bytes()),
                   .world_size = world.size,
                   .columns = {{"x", {}}, {"y", {}}, {"z", {}}, {"kind", {}}}};
  for (const Schema& kind : world.kinds) cloud.kinds.push_back(kind.name);
  const std::optional<Layout> layout = add_regions(run.record().ownership(), cloud);

  const auto agents_read = static_cast<uint64_t>(cloud.share_read * static_cast<double>(state.agents));
  ParcelStream parcels(run, few.pieces, {everywhere}, share_of(limits.read_bytes, few.bytes()));
  for (Bytes parcel; !(parcel = parcels.next()).empty();)
    add_points(world, unpack(world, parcel), layout, share_of(limits.points, agents_read), cloud);
  for (auto& [name, values] : cloud.columns) values.resize(cloud.points(), NAN);
  return cloud;
}

std::string PointCloud::to_json(const std::string& colour) const {
  const std::string shown = columns.contains(colour) ? colour : "kind";
  Json all = {{"run", run},       {"step", step},
              {"agents", agents}, {"share_read", share_read},
              {"kinds", kinds},   {"world_size", json_of(world_size)},
              {"owners", owners}, {"regions", Json::array()},
              {"colour", shown},  {"values", columns.at(shown)}};
  for (const char* axis : {"x", "y", "z"}) all[axis] = columns.at(axis);
  for (const auto& [name, values] : columns) all["columns"].push_back(name);
  for (const Region& region : regions) {
    all["regions"].push_back(
        {{"low", json_of(region.box.low)}, {"high", json_of(region.box.high)}, {"owner", region.owner}});
  }
  return all.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace halo::web
