#include "output/import/columns.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <map>

namespace halo {
namespace {

/// Python spells a NaN so if pandas may mean a gap by it, since only the field's type can tell.
constexpr std::string_view nan_or_gap = "nan(gap)";

std::string advice_on(std::string_view text, Scalar scalar) {
  double number = 0;
  if (text.find(',') != std::string_view::npos)
    return ". If that comma is a decimal mark, give --decimal-comma; thousands must have no mark";
  if (scalar == Scalar::f32 || !parse_scalar(text, Scalar::f64, reinterpret_cast<std::byte*>(&number)))
    return "";
  if (std::isnan(number)) return ". A value that is left out is an empty cell, or pandas's NA";
  if (number < least_rounded_whole_number) return "";
  return ". If a program took this column for floating-point numbers, it has lost digits; have it read the "
         "column as text (dtype=str)";
}

std::string names_to_choose_from(const Field& field) {
  std::string text;
  for (const std::string& name : field.value_names) text += name.empty() ? "" : ", " + name;
  return text.empty() ? "" : ", or one of" + text.substr(1);
}

bool is_own_id(const Table& table, size_t offset) {
  return table.group == Table::Group::agents && offset == offsetof(AgentHead, id);
}

bool is_needed(const World& world, const Table& table, const Column& column) {
  const Field& last_of_head = table.fields[table.head_fields - 1];
  if (column.offset >= last_of_head.offset + last_of_head.bytes || is_own_id(table, column.offset))
    return false;
  if (table.group == Table::Group::agents)
    return world.size[(column.offset - offsetof(AgentHead, position)) / sizeof(double)] > 0;
  if (table.group == Table::Group::grids && column.scalar == Scalar::i32)
    return world.grids[table.index].voxels[column.offset / sizeof(int32_t)] > 1;
  return true;
}

}  // namespace

void Target::read(std::string_view text, size_t index, std::byte* row, Spelling& spelling) const {
  std::byte* const value = row + field.offset + index * (field.bytes / field.count);
  std::string number;
  if (const auto name = std::ranges::find(field.value_names, text);
      name != field.value_names.end() && !text.empty())
    text = number = std::to_string(name - field.value_names.begin());
  const bool is_float = field.scalar == Scalar::f32 || field.scalar == Scalar::f64;
  if ((is_gap(text) || (text == nan_or_gap && !is_float)) && takes_gaps) {
    spelling.has_gap = true;
    if (is_float && !std::isnan(number_in(field.scalar, value))) spelling.float_gap = value - row;
    return;
  }
  if (!parse_scalar(text, field.scalar, value)) {
    throw BadInput(fmt::format("column '{}' must be {}{}, not '{}'{}", field.name,
                               describe_scalar(field.scalar), names_to_choose_from(field), printable(text),
                               advice_on(text, field.scalar)));
  }
  if (number.empty() && !field.value_names.empty()) spelling.numbered_enums |= enum_bit(value - row);
  if (field.scalar != Scalar::id) return;
  if (spelling_of_id(text) == IdSpelling::number) note_numbered(load<Id>(value), spelling);
  spelling.has_bare_id |= spelling_of_id(text) == IdSpelling::bare;
}

void Target::note_numbered(Id id, Spelling& spelling) const {
  (is_own_id ? spelling.has_numbered_id : spelling.has_numbered_link) |= static_cast<bool>(id);
}

Columns::Columns(const World& world, const Table& table) : table_(table) {
  for (const Column& column : columns_of(table)) {
    const uint32_t bytes = with_type(column.scalar, [](auto number) { return uint32_t{sizeof number}; });
    const Field field{.name = column.name,
                      .scalar = column.scalar,
                      .offset = static_cast<uint32_t>(column.offset),
                      .bytes = bytes,
                      .value_names = column.value_names};
    const bool needed = is_needed(world, table, column);
    const bool is_voxels_value = table.group == Table::Group::grids && column.scalar == Scalar::f64;
    columns_.push_back({field, needed, !needed || is_voxels_value, is_own_id(table, column.offset)});
  }
}

std::optional<Target> Columns::column(const std::string& name) const {
  for (const Target& target : columns_) {
    if (target.field.name == name) return target;
  }
  const auto is_alike = [&](const Target& target) { return boost::iequals(target.field.name, name); };
  if (std::ranges::count_if(columns_, is_alike) != 1) return std::nullopt;
  return *std::ranges::find_if(columns_, is_alike);
}

std::optional<Target> Columns::whole_field(const std::string& name) const {
  const Field* field = table_.find(name);
  if (field == nullptr) return std::nullopt;
  const bool is_id = is_own_id(table_, field->offset);
  const bool needed = !is_id && field < table_.fields.data() + table_.head_fields;
  return Target{*field, needed, !needed, is_id};
}

void Columns::check(std::span<const Target> given) const {
  std::map<size_t, const Target*> giver;  // by offset
  for (const Target& target : given) {
    const Field& field = target.field;
    for (size_t at = field.offset; at < field.offset + field.bytes; at += field.bytes / field.count) {
      const auto [other, is_new] = giver.emplace(at, &target);
      if (!is_new)
        throw BadInput(
            fmt::format("column '{}' is there twice", std::max(field.name, other->second->field.name)));
    }
  }
  for (const Target& target : columns_) {
    if (target.needed && !giver.contains(target.field.offset))
      throw BadInput(fmt::format("column '{}' is missing", target.field.name));
  }
}

bool is_gap(std::string_view text) { return text.empty() || text == "NA"; }

bool is_index_column(std::string_view name) {
  return name.empty() || name.starts_with("Unnamed: ") || name == "...1";
}

bool may_be_index_column(std::string_view name) {
  return is_index_column(name) || boost::iequals(name, "index") || name == "level_0";
}

}  // namespace halo
