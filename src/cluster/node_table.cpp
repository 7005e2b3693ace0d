#include "cluster/node_table.hpp"

#include <algorithm>
#include <tuple>

#include "base/checksum.hpp"

namespace halo {
namespace {

using Row = NodeTable::Row;

/// Ids are larger.
bool is_of_name(uint64_t key) { return key <= UINT32_MAX; }

uint32_t key_of_name(std::string_view name) { return static_cast<uint32_t>(checksum(view_of(name))); }

}  // namespace

uint64_t folder_key(uint64_t folder_id, std::string_view name) {
  return folder_id != 0 ? folder_id : key_of_name(name);
}

uint64_t folder_key_under(uint64_t folder_id, std::string_view name) {
  return folder_id ^ checksum(view_of(name));
}

NodeTable::State state_of(const NodeTable& table, uint64_t key) {
  const auto& rows = table.rows();
  if (!is_of_name(key)) {
    const auto found = std::ranges::lower_bound(rows, key, {}, &Row::folder);
    return found != rows.end() && found->folder() == key ? found->state() : NodeTable::ACTIVE;
  }
  NodeTable::State state = NodeTable::ACTIVE;
  for (const Row& row : rows) {
    if (row.name() == key) state = std::max(state, row.state());
  }
  return state;
}

NodeTable::State state_left_by_blank_folder(const NodeTable& table, std::string_view name) {
  const auto& rows = table.rows();
  const uint64_t key = folder_key_under(0, name);
  const auto blank = std::ranges::lower_bound(rows, key, {}, &Row::folder);
  if (blank == rows.end() || blank->folder() != key) return NodeTable::ACTIVE;
  const auto is_later = [&](const Row& row) {
    return row.name() == blank->name() && row.serial() > blank->serial();
  };
  return blank->name() != key_of_name(name) || std::ranges::any_of(rows, is_later) ? NodeTable::ACTIVE
                                                                                   : blank->state();
}

std::vector<uint64_t> leaving_keys(const NodeTable& table) {
  std::vector<uint64_t> keys;
  for (const Row& row : table.rows()) keys.insert(keys.end(), {row.folder(), row.name()});
  return keys;
}

void raise_state(NodeTable& table, uint64_t timeline, uint64_t key, std::string_view name,
                 NodeTable::State state) {
  NodeTable change;
  (*change.mutable_changes())[timeline] = (*table.mutable_changes())[timeline] + 1;
  Row& row = *change.add_rows();
  row.set_folder(key);
  row.set_name(key_of_name(name));
  row.set_state(state);
  row.set_serial(table.rows().empty() ? 1 : std::ranges::max(table.rows(), {}, &Row::serial).serial() + 1);
  merge(table, change);
}

void merge(NodeTable& table, const NodeTable& other) {
  for (const auto& [timeline, changes] : other.changes())
    (*table.mutable_changes())[timeline] = std::max((*table.mutable_changes())[timeline], changes);
  std::vector<Row> rows(table.rows().begin(), table.rows().end());
  rows.insert(rows.end(), other.rows().begin(), other.rows().end());
  // Of the rows of one folder, the first is kept.
  std::ranges::sort(rows, std::greater(), [](const Row& row) {
    return std::tuple(row.folder(), row.state(), row.serial(), row.name());
  });
  const auto of_one_folder = [](const Row& a, const Row& b) { return a.folder() == b.folder(); };
  rows.erase(std::unique(rows.begin(), rows.end(), of_one_folder), rows.end());
  table.mutable_rows()->Assign(rows.begin(), rows.end());
  keep_latest_rows(table, most_node_rows);
}

void keep_latest_rows(NodeTable& table, int count) {
  std::vector<Row> rows(table.rows().begin(), table.rows().end());
  std::ranges::stable_sort(rows, std::greater(), &Row::serial);
  rows.resize(std::min(table.rows_size(), count));
  std::ranges::sort(rows, {}, &Row::folder);
  table.mutable_rows()->Assign(rows.begin(), rows.end());
}

}  // namespace halo
