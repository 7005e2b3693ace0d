#include "output/export/skeleton.hpp"

#include <cmath>

#include "output/tables/scalars.hpp"

namespace halo {
namespace {

const Field* parent_field(const Table& table, const LinkFields& names) {
  const Field* field = table.find_in_parts(names.parent);
  return field != nullptr && field->scalar == Scalar::id && field->count == 1 ? field : nullptr;
}

bool is_called(const Field& field, const std::string& name) {
  return !name.empty() && (field.name == name || field.name.ends_with("." + name));
}

void add_joints(const Table& table, const Bytes& rows, const LinkFields& names, std::vector<Joint>& joints) {
  const Field* parent = parent_field(table, names);
  const std::vector<const Field*> sizes = thickness_fields(table, names);
  const Field* size = sizes.size() == 1 ? sizes[0] : nullptr;
  const bool is_radius = size != nullptr && !is_called(*size, names.diameter) &&
                         (is_called(*size, names.radius) || is_called(*size, "radius"));
  const Field* type = table.find_in_parts(names.type);
  for (const std::byte* row = rows.begin(); row != rows.end(); row += table.row_bytes) {
    const auto head = load<AgentHead>(row);
    Joint& joint = joints.emplace_back(Joint{.id = head.id, .position = head.position});
    if (parent != nullptr) joint.parent = load<Id>(row + parent->offset);
    joint.diameter =
        size == nullptr
            ? names.other_diameter.value_or(NAN)
            : static_cast<float>((is_radius ? 2 : 1) * number_in(size->scalar, row + size->offset));
    const double code = type == nullptr ? 0 : number_in(type->scalar, row + type->offset);
    if (code >= 0 && code <= INT32_MAX) joint.type = static_cast<int32_t>(code);
  }
}

}  // namespace

std::vector<const Field*> thickness_fields(const Table& table, const LinkFields& names) {
  const auto fields_called = [&](const std::string& diameter, const std::string& radius) {
    std::vector<const Field*> found;
    for (const Field& field : table.fields) {
      if (field.count != 1 || field.scalar == Scalar::id) continue;
      if (field.name == diameter || (diameter.empty() && field.name == radius)) return std::vector{&field};
      if (is_called(field, diameter) || is_called(field, radius)) found.push_back(&field);
    }
    return found;
  };
  const std::vector<const Field*> named = fields_called(names.diameter, names.radius);
  return named.empty() ? fields_called("diameter", "radius") : named;
}

bool has_links(const World& world, const LinkFields& fields) {
  return std::ranges::any_of(tables_of(world, Table::Group::agents),
                             [&](const Table& table) { return parent_field(table, fields) != nullptr; });
}

void scan_joints(SavedRun& run, const Manifest& state, const ExportOrder& order, Workers& workers,
                 const std::function<std::function<void()>(std::vector<Joint>)>& convert) {
  Selection selection = order.selection;
  selection.fields.clear();
  selection.sample = 1;
  selection.groups = {Table::Group::agents};
  const std::vector<Table> kinds = chosen_tables(run.model()->world, selection);
  selection.fields = {"id"};
  for (const Table& kind : kinds) {
    std::vector<const Field*> needed = thickness_fields(kind, order.links);
    needed.insert(needed.end(), {parent_field(kind, order.links), kind.find_in_parts(order.links.type)});
    for (const Field* field : needed) {
      if (field != nullptr) selection.fields.push_back(field->name);
    }
  }
  scan(run, state, selection, workers, [&](const Rows& rows) {
    std::vector<Joint> joints;
    for (size_t number = 0; number < kinds.size(); ++number)
      add_joints(kinds[number], rows.of_table[number], order.links, joints);
    return convert(std::move(joints));
  });
}

}  // namespace halo
