#include "step/id_finder.hpp"

namespace halo {
namespace {

constexpr size_t first_reach = 64, growth_of_reach = 4;
/// Scanning so many tags costs as much as putting one id in the table, and a call as much as that.
constexpr size_t tags_for_an_entry = 200, tags_for_a_scan = 1000;

}  // namespace

uint32_t IdFinder::find(std::span<const Id> ids, Id id, size_t guess) {
  if (scanned_ > tags_for_an_entry * ids.size()) {
    const auto id_at = [&](uint32_t place) { return ids[place]; };
    if (std::exchange(tabled_, ids.size()) != ids.size()) table_.build(ids.size(), id_at);
    return table_.find(id, id_at);
  }
  if (const size_t tagged = tags_.size(); tagged < ids.size()) {
    tags_.reserve(ids.size() + Kernels::tag_overrun);
    kernels_.make_tags(ids.subspan(tagged), tags_.extend(ids.size() - tagged));
  }
  size_t low = std::min(guess, ids.size()), high = low;
  for (size_t reach = first_reach; low != 0 || high != ids.size(); reach *= growth_of_reach) {
    const size_t lower = low - std::min(low, reach), higher = std::min(high + reach, ids.size());
    uint32_t place = scan(ids, id, lower, low == high ? higher : low);
    if (place == absent && low != high) place = scan(ids, id, high, higher);
    if (place != absent) return place;
    low = lower;
    high = higher;
  }
  return absent;
}

uint32_t IdFinder::scan(std::span<const Id> ids, Id id, size_t first, size_t end) {
  const uint16_t tag = tag_of(id);
  while (first < end) {
    const size_t place = kernels_.find_tag(tags_.data(), first, end, tag);
    scanned_ += place - first + tags_for_a_scan;
    if (place < end && ids[place] == id) return static_cast<uint32_t>(place);
    first = place + 1;
  }
  return absent;
}

}  // namespace halo
