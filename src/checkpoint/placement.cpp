#include "checkpoint/placement.hpp"

#include <algorithm>
#include <numeric>
#include <set>
#include <string_view>
#include <unordered_map>

#include "base/checksum.hpp"

namespace halo {
namespace {

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

/// Chooses among the first few of `places` that share no shard of the other save with `first`.
const Replica* place_apart(const Replica& first, std::vector<const Replica*> places, const Replicas& replicas,
                           const Redundancy& wanted, uint32_t turn) {
  const auto unit = [&](const Replica& replica) -> std::string_view {
    return wanted.share_machines ? replica.name : replica.machine;
  };
  // A node that sends to n others also takes from n, and two saves must not meet.
  const size_t spread = std::max<size_t>((places.size() + 1) / 4, 1);
  std::set<std::string_view> partners;
  for (const auto& [one, other] : *wanted.used_pairs) {
    if (unit(replicas[one]) == unit(first)) partners.insert(unit(replicas[other]));
    if (unit(replicas[other]) == unit(first)) partners.insert(unit(replicas[one]));
  }
  const auto is_partner = [&](const Replica* place) { return partners.contains(unit(*place)); };
  if (!std::ranges::all_of(places, is_partner)) std::erase_if(places, is_partner);
  return places[turn % std::min(spread, places.size())];
}

}  // namespace

Gain gain_of(const Replica& replica, const std::vector<const Replica*>& present) {
  Gain gain = replica.rack.empty() ? Gain::machine : Gain::rack;
  for (const Replica* other : present) {
    if (other == &replica) return Gain::none;
    if (other->machine == replica.machine) gain = std::min(gain, Gain::node);
    if (other->rack == replica.rack) gain = std::min(gain, Gain::machine);
  }
  return gain;
}

Redundancy irreplaceable(Redundancy usual, uint32_t machines) {
  if (!usual.share_machines) usual.copies = std::max(usual.copies, std::min(machines, 3U));
  return usual;
}

ReplicaPairs pairs_in(const std::vector<Shard>& shards, const Replicas& replicas) {
  std::unordered_map<std::string_view, uint32_t> places;
  for (const Replica& replica : replicas) places.emplace(replica.name, &replica - replicas.data());
  ReplicaPairs pairs;
  std::vector<uint32_t> of_shard;
  for (const Shard& shard : shards) {
    of_shard.clear();
    for (const std::string& name : shard.replicas) {
      const auto place = places.find(name);
      if (place == places.end()) continue;
      for (const uint32_t other : of_shard) pairs.emplace_back(std::minmax(other, place->second));
      of_shard.push_back(place->second);
    }
  }
  std::ranges::sort(pairs);
  pairs.erase(std::unique(pairs.begin(), pairs.end()), pairs.end());
  return pairs;
}

const Replica* find_replica(const Replicas& replicas, const std::string& name) {
  const auto found = std::ranges::find(replicas, name, &Replica::name);
  return found == replicas.end() ? nullptr : &*found;
}

ReplicasPtr with_last_resorts(ReplicasPtr replicas, const std::vector<uint32_t>& places) {
  if (places == last_resorts_in(*replicas)) return replicas;
  auto marked = std::make_shared<Replicas>(*replicas);
  for (Replica& replica : *marked) replica.last_resort = false;
  for (const uint32_t place : places) {
    if (place < marked->size()) (*marked)[place].last_resort = true;
  }
  return marked;
}

std::vector<uint32_t> last_resorts_in(const Replicas& replicas) {
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < replicas.size(); ++place) {
    if (replicas[place].last_resort) places.push_back(place);
  }
  return places;
}

CopyCount least_of(const CopyCount& one, const CopyCount& other) {
  const bool other_is_worse = one.medium == Medium::disk || other.medium == Medium::memory;
  return {std::min(one.copies, other.copies), std::min(one.machines, other.machines),
          std::min(one.most_places, other.most_places), other_is_worse ? other.medium : one.medium};
}

void CopyCounter::add(uint64_t machine, Medium medium) {
  machines_.emplace_back(machine, medium == Medium::shared);
  has_disk_ |= medium == Medium::disk;
  has_shared_ |= medium == Medium::shared;
}

CopyCount CopyCounter::count() {
  const Medium without_disk = has_shared_ ? Medium::shared : Medium::memory;
  CopyCount count{static_cast<uint32_t>(machines_.size()), 0, has_shared_ ? 1U : 0U,
                  has_disk_ || machines_.empty() ? Medium::disk : without_disk};
  std::sort(machines_.begin(), machines_.end());
  for (size_t copy = 0; copy < machines_.size(); ++copy) {
    if (copy != 0 && machines_[copy].first == machines_[copy - 1].first) continue;
    ++count.machines;
    if (!machines_[copy].second) ++count.most_places;
  }
  return count;
}

CopyCount count_copies(const std::vector<Shard>& shards, const Replicas& replicas) {
  std::unordered_map<std::string_view, const Replica*> staying;
  for (const Replica& replica : replicas) {
    if (!replica.leaving) staying.emplace(replica.name, &replica);
  }
  CopyCount least{UINT32_MAX, UINT32_MAX};
  for (const Shard& shard : shards) {
    CopyCounter counter;
    for (auto name = shard.replicas.begin(); name != shard.replicas.end(); ++name) {
      const auto found = staying.find(*name);
      if (found != staying.end() && std::find(shard.replicas.begin(), name, *name) == name)
        counter.add(checksum(view_of(found->second->machine)), found->second->medium);
    }
    least = least_of(least, counter.count());
  }
  return least;
}

/// The largest parts go first, each to the disks with the most room left.
std::vector<uint32_t> place_by_room(const std::vector<uint64_t>& part_bytes, const Replicas& replicas,
                                    const Redundancy& wanted) {
  std::set<std::pair<int64_t, uint32_t>, std::greater<>> disks;
  for (uint32_t place = 0; place < replicas.size(); ++place) {
    if (!replicas[place].leaving)
      disks.emplace(std::min<uint64_t>(replicas[place].free_bytes, INT64_MAX), place);
  }
  std::vector<uint32_t> parts(part_bytes.size()), places(parts.size() * wanted.copies);
  std::iota(parts.begin(), parts.end(), 0);
  std::ranges::stable_sort(parts, std::greater(), [&](uint32_t part) { return part_bytes[part]; });
  for (const uint32_t part : parts) {
    std::vector<const Replica*> chosen;
    const auto adds_safety = [&](const auto& disk) {
      return gain_of(replicas[disk.second], chosen) >= (wanted.share_machines ? Gain::node : Gain::machine);
    };
    while (chosen.size() < wanted.copies) {
      const auto disk = std::ranges::find_if(disks, adds_safety);
      if (disk == disks.end()) return {};
      const auto [room, place] = *disk;
      disks.erase(disk);
      disks.emplace(room - static_cast<int64_t>(part_bytes[part]), place);
      places[size_t{part} * wanted.copies + chosen.size()] = place;
      chosen.push_back(&replicas[place]);
    }
  }
  return places;
}

const Replica* place_copy(const Shard& shard, const Replicas& replicas, const Redundancy& wanted,
                          uint32_t turn, const std::vector<std::string>& refused) {
  std::vector<const Replica*> present;
  for (const std::string& name : shard.replicas) {
    const Replica* replica = find_replica(replicas, name);
    if (replica != nullptr && !replica->leaving) present.push_back(replica);
  }

  // A copy in memory does not outlive a power cut, so it is made only where no other can be.
  const auto is_in_memory = [](const Replica& replica) { return replica.medium == Medium::memory; };
  const bool has_only_memory = std::ranges::all_of(replicas, is_in_memory);
  const auto is_last_resort = [&](const Replica* replica) {
    return replica->last_resort || (is_in_memory(*replica) && !has_only_memory);
  };

  // The best places, in the order of the list, going round from the shard's first replica.
  const size_t home = present.empty() ? 0 : present.front() - replicas.data();
  Gain best = wanted.share_machines ? Gain::node : Gain::machine;
  std::vector<const Replica*> places;
  for (size_t offset = 0; offset < replicas.size(); ++offset) {
    const Replica& replica = replicas[(home + offset) % replicas.size()];
    if (replica.leaving || replica.free_bytes < shard.bytes || has(refused, replica.name)) continue;
    // Another rack is not worth a last resort, but another machine is.
    const Gain gain =
        std::min(gain_of(replica, present), is_last_resort(&replica) ? Gain::machine : Gain::rack);
    if (gain > best) places.clear();
    best = std::max(best, gain);
    if (gain == best) places.push_back(&replica);
  }
  if (places.empty()) return nullptr;
  if (!std::ranges::all_of(places, is_last_resort)) std::erase_if(places, is_last_resort);

  // Neighbours in one rack or machine all find the same places first, so each starts one further on.
  size_t rank = 0;
  while (rank < home && gain_of(replicas[home - rank - 1], {present.front()}) < best) ++rank;
  if (!wanted.used_pairs || present.size() != 1) return places[(rank + turn) % places.size()];
  std::rotate(places.begin(), places.begin() + static_cast<ptrdiff_t>(rank % places.size()), places.end());
  return place_apart(*present.front(), std::move(places), replicas, wanted, turn);
}

}  // namespace halo
