#include "output/tables/table.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/grid_rule.hpp"

namespace halo {
namespace {

Field field_at(const char* name, size_t offset, auto example) {
  Field field{.name = name, .offset = static_cast<uint32_t>(offset), .bytes = sizeof example};
  detail::describe_type(field, example);
  return field;
}

Table table_of(Table table, size_t head_bytes, const Schema& schema) {
  table.head_fields = table.fields.size();
  table.row_bytes = head_bytes + schema.bytes;
  for (Field field : schema.fields) {
    const bool taken = table.find(field.name) != nullptr || field.name == "kind" || field.name == "x" ||
                       field.name == "y" || field.name == "z";
    if (taken) field.name = fmt::format("field.{}", field.name);
    field.offset += static_cast<uint32_t>(head_bytes);
    table.fields.push_back(std::move(field));
  }
  return table;
}

void for_each_agent(const AgentColumns& agents, size_t row_bytes,
                    const std::function<void(const std::byte*)>& visit) {
  Bytes row(row_bytes);
  const size_t record_bytes = row_bytes - sizeof(AgentHead);
  for (size_t index = 0; index < agents.count; ++index) {
    store(row.data(), AgentHead{agents.ids[index], agents.position(index)});
    std::copy_n(agents.records + index * record_bytes, record_bytes, row.data() + sizeof(AgentHead));
    visit(row.data());
  }
}

void for_each_voxel_row(const GridPart& part, const std::function<void(const std::byte*)>& visit) {
  const double* value = part.values;
  for_each_voxel(part.range, [&](Voxel voxel) {
    const VoxelRow row{.voxel = voxel, .value = *value++};
    visit(reinterpret_cast<const std::byte*>(&row));
  });
}

bool same_fields(const Table& a, const Table& b) {
  const auto shape = [](const Field& field) {
    return std::tie(field.name, field.scalar, field.offset, field.count);
  };
  return a.row_bytes == b.row_bytes && std::ranges::equal(a.fields, b.fields, {}, shape, shape);
}

}  // namespace

const Field* Table::find(std::string_view field) const {
  const auto found = std::ranges::find(fields, field, &Field::name);
  return found == fields.end() ? nullptr : &*found;
}

const Field* Table::find_in_parts(const std::string& field) const {
  if (const Field* whole = find(field)) return whole;
  const auto found =
      std::ranges::find_if(fields, [&](const Field& other) { return other.name.ends_with("." + field); });
  return found == fields.end() ? nullptr : &*found;
}

const char* name_of(Table::Group group) {
  return std::array{"agents", "messages", "grids"}[static_cast<size_t>(group)];
}

std::vector<Table> tables_of(const World& world, Table::Group group) {
  std::vector<Table> tables;
  const auto next = [&] { return static_cast<uint32_t>(tables.size()); };
  if (group == Table::Group::agents) {
    const std::vector head{field_at("id", offsetof(AgentHead, id), Id{}),
                           field_at("position", offsetof(AgentHead, position), Vec3{})};
    for (const Schema& kind : world.kinds)
      tables.push_back(table_of({group, next(), kind.name, head}, sizeof(AgentHead), kind));
  } else if (group == Table::Group::messages) {
    const std::vector head{field_at("to", offsetof(Letter, to), Id{}),
                           field_at("from", offsetof(Letter, from), Id{}),
                           field_at("sequence", offsetof(Letter, sequence), uint32_t{})};
    for (const Schema& type : world.messages) {
      tables.push_back(
          table_of({group, next(), fmt::format("message{}", next()), head}, sizeof(Letter), type));
    }
  } else {
    const std::vector head{field_at("voxel", offsetof(VoxelRow, voxel), VoxelRow{}.voxel),
                           field_at("value", offsetof(VoxelRow, value), 0.0)};
    for (const GridSettings& grid : world.grids)
      tables.push_back(table_of({group, next(), grid.name, head}, sizeof(VoxelRow), {}));
  }
  return tables;
}

void for_each_row(const World& world, const ParcelView& parcel, const Table& table,
                  const std::function<void(const std::byte*)>& visit) {
  if (table.group == Table::Group::agents) {
    for_each_agent(parcel.kinds[table.index], table.row_bytes, visit);
  } else if (table.group == Table::Group::messages) {
    for (size_t at = 0; at < parcel.letters.size(); at += world.letter_bytes()) {
      if (load<Letter>(&parcel.letters[at]).type == table.index) visit(&parcel.letters[at]);
    }
  } else {
    for (const GridPart& part : parcel.grids) {
      if (part.grid == table.index) for_each_voxel_row(part, visit);
    }
  }
}

std::string difference_in_shape(const World& a, const World& b) {
  if (a.size != b.size || a.walls != b.walls) return "their worlds differ in size or walls";
  for (const Table::Group group : all_groups) {
    if (!std::ranges::equal(tables_of(a, group), tables_of(b, group), same_fields)) {
      return fmt::format("their {} differ in number or fields", name_of(group));
    }
  }
  if (!std::ranges::equal(a.grids, b.grids, {}, &GridSettings::voxels, &GridSettings::voxels)) {
    return "their grids differ in their voxels";
  }
  return "";
}

std::vector<Column> columns_of(const Table& table) {
  std::vector<Column> columns;
  for (const Field& field : table.fields) {
    const uint32_t width = field.vector ? 3 : 1;
    for (uint32_t index = 0; index < field.count; ++index) {
      std::string name = field.name;
      if (field.count > width) name += fmt::format(".{}", index / width);
      if (field.vector) name += fmt::format(".{}", "xyz"[index % 3]);
      if (table.group == Table::Group::agents && field.offset == offsetof(AgentHead, position))
        name = name.back();
      columns.push_back({name, field.scalar, field.offset + size_t{index} * (field.bytes / field.count)});
    }
  }
  return columns;
}

}  // namespace halo
