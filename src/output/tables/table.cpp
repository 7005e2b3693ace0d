#include "output/tables/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "agents/grid_rule.hpp"
#include "output/tables/provenance.hpp"
#include "output/tables/scalars.hpp"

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
  std::set<std::string> columns{"kind", "x", "y", "z", std::string(export_column)};
  for (const Field& field : schema.fields) {
    if (!field.vector || field.count != 3) continue;
    for (const char axis : {'x', 'y', 'z'}) columns.insert(fmt::format("{}.{}", field.name, axis));
  }
  for (Field field : schema.fields) {
    while (table.find(field.name) != nullptr || columns.contains(field.name))
      field.name = fmt::format("field.{}", field.name);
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

/// An enum may gain or lose values, but a number that both name must mean the same in both.
bool same_meanings(const Field& a, const Field& b) {
  const auto agree = [](const std::string& x, const std::string& y) {
    return x == y || x.empty() || y.empty();
  };
  const auto [in_a, in_b] = std::ranges::mismatch(a.value_names, b.value_names, agree);
  for (size_t value = 0; value < a.value_names.size(); ++value) {
    const size_t other = std::ranges::find(b.value_names, a.value_names[value]) - b.value_names.begin();
    if (!a.value_names[value].empty() && other != b.value_names.size() && other != value) return false;
  }
  return in_a == a.value_names.end() || in_b == b.value_names.end();
}

/// Their order does not count: it changes when a field is made visible, which moves no byte of a record.
bool same_fields(const Table& a, const Table& b) {
  const auto shape = [](const Field& field) {
    return std::tie(field.name, field.scalar, field.offset, field.count);
  };
  return a.row_bytes == b.row_bytes && std::ranges::is_permutation(a.fields, b.fields, {}, shape, shape);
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
    const std::vector head{field_at("to", offsetof(AgentMessage, to), Id{}),
                           field_at("from", offsetof(AgentMessage, from), Id{}),
                           field_at("sequence", offsetof(AgentMessage, sequence), uint32_t{})};
    for (const Schema& type : world.messages) {
      tables.push_back(
          table_of({group, next(), fmt::format("message{}", next()), head}, sizeof(AgentMessage), type));
    }
  } else {
    const std::vector head{field_at("voxel", offsetof(VoxelRow, voxel), VoxelRow{}.voxel),
                           field_at("value", offsetof(VoxelRow, value), 0.0)};
    for (const GridSettings& grid : world.grids)
      tables.push_back(table_of({group, next(), grid.name, head}, sizeof(VoxelRow), {}));
  }
  return tables;
}

void for_each_row(const World& world, const ChunkView& chunk, const Table& table,
                  const std::function<void(const std::byte*)>& visit) {
  if (table.group == Table::Group::agents) {
    for_each_agent(chunk.kinds[table.index], table.row_bytes, visit);
  } else if (table.group == Table::Group::messages) {
    for (size_t at = 0; at < chunk.agent_messages.size(); at += world.agent_message_bytes()) {
      if (load<AgentMessage>(&chunk.agent_messages[at]).type == table.index) visit(&chunk.agent_messages[at]);
    }
  } else {
    for (const GridPart& part : chunk.grids) {
      if (part.grid == table.index) for_each_voxel_row(part, visit);
    }
  }
}

std::optional<uint32_t> find_namesake(const std::vector<std::string>& names,
                                      const std::vector<std::string>& others, uint32_t index) {
  const auto is_numbered = [](const auto& list) { return !list.empty() && list[0] == "message 0"; };
  if (is_numbered(names) || is_numbered(others))
    return index < names.size() ? std::optional(index) : std::nullopt;
  auto earlier = std::count(others.begin(), others.begin() + index, others[index]);
  for (uint32_t place = 0; place < names.size(); ++place) {
    if (names[place] == others[index] && earlier-- == 0) return place;
  }
  return std::nullopt;
}

std::vector<std::string> names_in(const World& world, Table::Group group) {
  std::vector<std::string> names;
  for (const Table& table : tables_of(world, group))
    names.push_back(group == Table::Group::messages ? world.messages[table.index].name : table.name);
  return names;
}

std::string match_tables(const World& a, const World& b, Renumbering& numbers) {
  if (a.size != b.size || a.walls != b.walls) return "their worlds differ in size or walls";
  for (const Table::Group group : all_groups) {
    const std::vector<Table> here = tables_of(a, group), there = tables_of(b, group);
    if (here.size() != there.size()) return fmt::format("their {} differ in number", name_of(group));
    const std::vector<std::string> names = names_in(a, group), other_names = names_in(b, group);
    for (const Table& table : here) {
      const std::string& name = names[table.index];
      const std::optional<uint32_t> twin = find_namesake(other_names, names, table.index);
      if (!twin) return fmt::format("their {} differ in name: only one has '{}'", name_of(group), name);
      if (!same_fields(table, there[*twin]))
        return fmt::format("their {} differ in the fields of '{}'", name_of(group), name);
      for (const Field& field : table.fields) {
        if (same_meanings(field, *there[*twin].find(field.name))) continue;
        return fmt::format(
            "their {} differ in what the values of '{}' mean in '{}': keep each name's number, and add new "
            "names at the end",
            name_of(group), field.name, name);
      }
      if (group == Table::Group::grids && a.grids[table.index].voxels != b.grids[*twin].voxels)
        return fmt::format("their grids differ in the voxels of '{}'", name);
      numbers[static_cast<size_t>(group)].push_back(*twin);
    }
  }
  return "";
}

std::string difference_in_shape(const World& a, const World& b) {
  Renumbering numbers;
  std::string difference = match_tables(a, b, numbers);
  if (difference.empty() && !std::ranges::all_of(numbers, std::ranges::is_sorted))
    return "they declare their kinds, messages or grids in different orders";
  return difference;
}

void Column::append(std::string& out, const std::byte* row) const {
  const double value = value_names.empty() ? -1 : number_in(scalar, row + offset);
  const bool is_listed = value >= 0 && value < static_cast<double>(value_names.size());
  if (is_listed && !value_names[static_cast<size_t>(value)].empty()) {
    out += value_names[static_cast<size_t>(value)];
  } else {
    append_scalar(out, scalar, row + offset);
    if (out.ends_with("-0")) out += ".0";  // pandas would read a whole number, which has no such sign.
  }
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
      columns.push_back({name, field.scalar, field.offset + size_t{index} * (field.bytes / field.count),
                         field.value_names});
    }
  }
  return columns;
}

}  // namespace halo
