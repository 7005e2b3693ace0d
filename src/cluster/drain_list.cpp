#include "cluster/drain_list.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "cluster/id_set.hpp"

namespace halo {
namespace {

bool has(const DrainList& list, uint64_t id) {
  return contains(list.ended(), id) || std::ranges::count(list.open(), id, &UnmarkedDrain::id) > 0;
}

void drop_ended(DrainList& list) {
  auto& open = *list.mutable_open();
  const auto has_ended = [&](const UnmarkedDrain& drain) { return contains(list.ended(), drain.id()); };
  open.erase(std::remove_if(open.begin(), open.end(), has_ended), open.end());
}

uint64_t hash_of(uint64_t folder_id, std::string_view name) { return folder_id ^ checksum(view_of(name)); }

void tidy_retired(DrainList& list) {
  auto& retired = *list.mutable_retired();
  std::sort(retired.begin(), retired.end());
  retired.erase(std::unique(retired.begin(), retired.end()), retired.end());
}

}  // namespace

bool covers(const DrainList& list, const DrainList& other) {
  return contains(list.ended(), other.ended()) && std::ranges::includes(list.retired(), other.retired()) &&
         std::ranges::all_of(other.open(), [&](const UnmarkedDrain& drain) { return has(list, drain.id()); });
}

void merge(DrainList& list, const DrainList& other) {
  for (const UnmarkedDrain& drain : other.open()) {
    if (!has(list, drain.id())) *list.add_open() = drain;
  }
  insert(*list.mutable_ended(), other.ended());
  drop_ended(list);
  list.mutable_retired()->MergeFrom(other.retired());
  tidy_retired(list);
}

void retire(DrainList& list, uint64_t folder_id, std::string_view name) {
  list.add_retired(hash_of(folder_id, name));
  tidy_retired(list);
}

bool is_retired(const DrainList& list, uint64_t folder_id, std::string_view name) {
  return std::ranges::binary_search(list.retired(), hash_of(folder_id, name));
}

void open_drain(DrainList& list, UnmarkedDrain drain, uint64_t random_bits) {
  drain.set_id(1 + random_bits / 4);  // Clear of both ends of an IdSet's range.
  *list.add_open() = std::move(drain);
}

void end_drain(DrainList& list, uint64_t id) {
  insert(*list.mutable_ended(), id);
  drop_ended(list);
}

std::vector<std::string> drained_addresses(const DrainList& list) {
  std::vector<std::string> addresses;
  for (const UnmarkedDrain& drain : list.open()) {
    if (!drain.address().empty()) addresses.push_back(drain.address());
  }
  return addresses;
}

std::vector<uint64_t> drained_folders(const DrainList& list) {
  std::vector<uint64_t> keys(list.retired().begin(), list.retired().end());
  for (const UnmarkedDrain& drain : list.open()) {
    if (drain.folder_id() != 0) keys.push_back(drain.folder_id());
  }
  return keys;
}

std::vector<uint64_t> folder_keys(uint64_t folder_id, std::string_view name) {
  if (folder_id == 0) return {};
  return {folder_id, hash_of(folder_id, name)};
}

}  // namespace halo
