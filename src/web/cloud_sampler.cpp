#include "web/cloud_sampler.hpp"

#include "checkpoint/shard_format.hpp"
#include "output/tables/scalars.hpp"

namespace halo::web {
namespace {

constexpr size_t most_columns_of_a_kind = 64;
constexpr uint32_t most_voxels_along_a_slice = 256;
/// A slab is this many radii thick, or this share of the world if that is more.
constexpr double slab_radii = 4, slab_share = 0.02;
/// A link is at most a radius long. In a wider world it is less than a pixel, and single agents from all
/// trees show the tissue better than a few whole trees.
constexpr double widest_for_trees_radii = 1000;

std::optional<uint32_t> offset_of_id(const Table& table, const std::string& name) {
  const Field* field = table.find_in_parts(name);
  if (field == nullptr || field->scalar != Scalar::id || field->count != 1) return std::nullopt;
  return field->offset;
}

std::vector<PointCloud::Section> sections_of(const World& world) {
  const std::vector<PointCloud::Sample> empty(world.kinds.size());
  std::vector<PointCloud::Section> sections{{"", everywhere, empty}};
  if (world.size.x == 0 || world.size.y == 0 || world.size.z == 0) return sections;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double side = world.size[axis];
    Box slab = everywhere;
    slab.low[axis] = side / 2;
    slab.high[axis] = side / 2 + std::max(std::min(slab_radii * world.radius, side / 4), slab_share * side);
    sections.push_back({std::string(1, "xyz"[axis]), slab, empty});
  }
  return sections;
}

PointCloud::Slice slice_of(const World& world, uint32_t grid, size_t across) {
  PointCloud::Slice slice{.axis = across, .voxels = {.grid = grid}};
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto voxels = static_cast<uint32_t>(world.grids[grid].voxels[axis]);
    const uint32_t stride = axis == across ? voxels : (voxels - 1) / most_voxels_along_a_slice + 1;
    slice.voxels.stride[axis] = stride;
    slice.voxels.first[axis] = stride / 2;
    slice.counts[axis] = (voxels - stride / 2 - 1) / stride + 1;
  }
  slice.values.resize(size_t{slice.counts[0]} * slice.counts[1] * slice.counts[2], NAN);
  return slice;
}

void add_voxels(const ChunkView& chunk, PointCloud::Slice& slice) {
  slice.voxels.for_each(chunk, [&](std::array<int32_t, 3> voxel, double value) {
    size_t index = 0;
    for (const size_t axis : {2, 1, 0})
      index = index * slice.counts[axis] + voxel[axis] / slice.voxels.stride[axis];
    slice.values[index] = static_cast<float>(value);
  });
}

}  // namespace

CloudSampler::CloudSampler(ModelPtr model, uint64_t most_points)
    : cloud_{.model = std::move(model), .most_points = most_points} {
  const World& world = cloud_.model->world;
  for (const Table& table : tables_of(world, Table::Group::agents)) {
    const Fields& fields = fields_.emplace_back(fields_of(table));
    cloud_.kinds.push_back({.name = table.name, .has_roots = fields.root.has_value()});
    for (const Column& column : fields.columns) cloud_.kinds.back().columns.push_back(column.name);
  }
  cloud_.sections = sections_of(world);
  ranks_.resize(cloud_.sections.size() * fields_.size());
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid) {
    for (size_t axis = 0; axis < 3; ++axis) cloud_.slices.push_back(slice_of(world, grid, axis));
  }
}

CloudSampler::Fields CloudSampler::fields_of(const Table& table) {
  Fields fields{columns_of(table), offset_of_id(table, "parent"), offset_of_id(table, "neuron")};
  std::erase_if(fields.columns, [](const Column& column) { return column.scalar == Scalar::id; });
  fields.columns.resize(std::min(fields.columns.size(), most_columns_of_a_kind));
  for (const auto& [name, diameters] : {std::pair{"radius", 2}, std::pair{"diameter", 1}}) {
    const Field* size = table.find_in_parts(name);
    if (size == nullptr || size->count != 1) continue;
    if (size->name != name && fields.size && fields.size->name == "radius") continue;  // A part's gives way.
    fields.size = Column{size->name, size->scalar, size->offset};
    fields.diameters_per_size = diameters;
  }
  return fields;
}

AgentSample CloudSampler::wanted(const PointCloud::Section& section, uint32_t kind) const {
  const World& world = cloud_.model->world;
  AgentSample sample{kind, section.box, section.kinds[kind].last_rank};
  const double widest = std::max({world.size.x, world.size.y, world.size.z});
  if (const auto root = fields_[kind].root; root && widest <= widest_for_trees_radii * world.radius)
    sample.root_offset = *root - sizeof(AgentHead);
  return sample;
}

Thinning CloudSampler::thinning() const {
  Thinning thinning;
  for (const PointCloud::Section& section : cloud_.sections) {
    for (uint32_t kind = 0; kind < fields_.size(); ++kind) thinning.agents.push_back(wanted(section, kind));
  }
  for (const PointCloud::Slice& slice : cloud_.slices) thinning.voxels.push_back(slice.voxels);
  return thinning;
}

void CloudSampler::add(const ChunkView& chunk) {
  auto ranks = ranks_.begin();
  for (PointCloud::Section& section : cloud_.sections) {
    for (uint32_t kind = 0; kind < fields_.size(); ++kind, ++ranks) {
      wanted(section, kind).for_each(cloud_.model->world, chunk, [&](size_t index, uint64_t rank) {
        add_agent(chunk, kind, index, rank, section.kinds[kind], *ranks);
      });
    }
  }
  for (PointCloud::Slice& slice : cloud_.slices) add_voxels(chunk, slice);
}

void CloudSampler::add_agent(const ChunkView& chunk, uint32_t kind, size_t index, uint64_t rank,
                             PointCloud::Sample& sample, Ranks& ranks) const {
  const Fields& fields = fields_[kind];
  size_t point = sample.points.size();
  if (point < cloud_.most_points) {
    sample.points.emplace_back();
    sample.values.resize(sample.values.size() + fields.columns.size());
  } else if (rank < ranks.top().first) {
    point = ranks.top().second;
    ranks.pop();
  } else {
    return;
  }
  ranks.emplace(rank, point);
  if (ranks.size() == cloud_.most_points) sample.last_rank = ranks.top().first;

  const AgentColumns& agents = chunk.kinds[kind];
  const AgentHead head{agents.ids[index], agents.position(index)};
  const std::byte* record = agents.records + index * cloud_.model->world.kinds[kind].bytes;
  const auto at = [&](size_t offset) {
    return offset < sizeof head ? reinterpret_cast<const std::byte*>(&head) + offset
                                : record + (offset - sizeof head);
  };
  const auto id_at = [&](std::optional<uint32_t> offset) { return offset ? load<Id>(at(*offset)) : Id{}; };
  const auto number = [&](const Column& column) { return number_in(column.scalar, at(column.offset)); };
  sample.points[point] = {
      rank, head.id, id_at(fields.parent), id_at(fields.root),
      fields.size ? static_cast<float>(fields.diameters_per_size * number(*fields.size)) : 0};
  float* value = &sample.values[point * fields.columns.size()];
  for (const Column& column : fields.columns) *value++ = static_cast<float>(number(column));
}

}  // namespace halo::web
