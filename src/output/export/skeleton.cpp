#include "output/export/skeleton.hpp"

#include "output/tables/scalars.hpp"

namespace halo {
namespace {

const Field* parent_field(const Table& table, const LinkFields& names) {
  const Field* field = table.find_in_parts(names.parent);
  return field != nullptr && field->scalar == Scalar::id && field->count == 1 ? field : nullptr;
}

void add_joints(const Table& table, const Bytes& rows, const LinkFields& names, std::vector<Joint>& joints) {
  const Field* parent = parent_field(table, names);
  const Field* diameter = table.find_in_parts(names.diameter);
  const Field* type = table.find_in_parts(names.type);
  for (const std::byte* row = rows.begin(); row != rows.end(); row += table.row_bytes) {
    const auto head = load<AgentHead>(row);
    Joint& joint = joints.emplace_back(Joint{.id = head.id, .position = head.position});
    if (parent != nullptr) joint.parent = load<Id>(row + parent->offset);
    if (diameter != nullptr)
      joint.diameter = static_cast<float>(number_in(diameter->scalar, row + diameter->offset));
    const double code = type == nullptr ? 0 : number_in(type->scalar, row + type->offset);
    if (code >= 0 && code <= INT32_MAX) joint.type = static_cast<int32_t>(code);
  }
}

}  // namespace

bool has_links(const World& world, const LinkFields& fields) {
  return std::ranges::any_of(tables_of(world, Table::Group::agents),
                             [&](const Table& table) { return parent_field(table, fields) != nullptr; });
}

void for_each_joint(SavedRun& run, const Manifest& state, const ExportOrder& order, Workers& workers,
                    const std::function<void(const Joint&)>& visit) {
  Selection selection = order.selection;
  selection.fields.clear();
  selection.sample = 1;
  const std::vector<Table> tables = chosen_tables(run.model()->world, selection);
  scan(run, state, selection, workers, [&](const Rows& rows) {
    std::vector<Joint> joints;
    for (size_t number = 0; number < tables.size() && tables[number].group == Table::Group::agents;
         ++number) {
      add_joints(tables[number], rows.of_table[number], order.links, joints);
    }
    return [&visit, joints = std::move(joints)] { std::ranges::for_each(joints, std::cref(visit)); };
  });
}

}  // namespace halo
