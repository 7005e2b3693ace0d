#include "output/import/row_source.hpp"

#include <cmath>

#include "agents/float_mode.hpp"

namespace halo {

ImportTables::ImportTables(ModelPtr imported) : model(std::move(imported)) {
  for (const Table::Group group : reading_order) {
    for (Table& table : tables_of(model->world, group)) tables.push_back(std::move(table));
  }
}

void ImportTables::number_messages_as(const std::vector<std::string>& types) {
  const std::vector<std::string> own = names_in(model->world, Table::Group::messages);
  for (Table& table : tables) {
    if (table.group != Table::Group::messages) continue;
    if (const auto number = find_namesake(types, own, table.index)) {
      table.name = "message" + std::to_string(*number);
    } else if (table.index < types.size() && find_namesake(own, types, table.index)) {
      table.name = own[table.index];  // its number is another's
    }
  }
}

std::string ImportTables::declared_name(const Table& table) const {
  if (table.group != Table::Group::messages) return table.name;
  const std::string& name = model->world.messages[table.index].name;
  return name.substr(name.find(' ') + 1);  // after "message "
}

Bytes ImportTables::default_row(const Table& table) const {
  Bytes row(table.row_bytes, std::byte{});
  if (table.group == Table::Group::grids) {
    store(row.data(), VoxelRow{.value = NAN});  // not given
    return row;
  }
  // Field by field, so that the padding stays zero and an import always gives the same bytes.
  Bytes made = row;
  if (table.group == Table::Group::agents) {
    model->rules->make_default(table.index, made.data() + sizeof(AgentHead));
  } else if (const auto make_default = model->world.messages[table.index].make_default) {
    make_default(made.data() + sizeof(AgentMessage));
  }
  check_float_mode();
  for (const Field& field : table.fields) std::copy_n(&made[field.offset], field.bytes, &row[field.offset]);
  return row;
}

}  // namespace halo
