#include "checkpoint/placement.hpp"

#include <algorithm>
#include <numeric>
#include <set>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "base/checksum.hpp"

namespace halo {
namespace {

/// Of one node in one save. More would bring a lost part back sooner, and make more losses fatal:
/// journal/few-pairs-of-machines.md.
constexpr size_t most_partners = 4;

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

/// Orders the `places` for a node's second copies, which go round the list from that node. The node is one of
/// `alike` neighbours in the list that fail together, and `places` begins at its counterpart in the next such
/// group.
///
/// Each place is followed by its mirror image, the one that has this node in that position of its own order.
/// So nodes exchange copies, and half as many pairs of machines hold a shard as if each sent to some and took
/// from others. The first places are halfway round, since machines with like names tend to fail together.
std::vector<const Replica*> in_mirrored_pairs(const std::vector<const Replica*>& places, size_t alike) {
  const auto distance = [](size_t value, size_t period) {
    return std::min(value % period, period - value % period);
  };
  std::vector<std::tuple<bool, size_t, size_t, size_t>> order;
  for (size_t place = 0; place < places.size(); ++place) {
    const size_t from_middle = distance(2 * place + alike + places.size(), 2 * places.size());
    const bool is_own_image = from_middle % places.size() == 0;
    order.emplace_back(is_own_image, distance(place, alike), from_middle, place);
  }
  std::ranges::sort(order);
  std::vector<const Replica*> ordered;
  for (const auto& key : order) ordered.push_back(places[std::get<3>(key)]);
  return ordered;
}

/// Chooses among the first few of `places` that share no shard of the other save with `first`.
const Replica* place_apart(const Replica& first, std::vector<const Replica*> places, const Replicas& replicas,
                           const Redundancy& wanted, uint32_t turn) {
  const auto unit = [&](const Replica& replica) -> std::string_view {
    return wanted.share_machines ? replica.name : replica.machine;
  };
  // The next save needs as many other partners.
  std::set<std::string_view> units, partners;
  for (const Replica* place : places) units.insert(unit(*place));
  const size_t spread = std::clamp<size_t>(units.size() / 4 * 2, 1, most_partners);
  for (const auto& [one, other] : *wanted.used_pairs) {
    if (unit(replicas[one]) == unit(first)) partners.insert(unit(replicas[other]));
    if (unit(replicas[other]) == unit(first)) partners.insert(unit(replicas[one]));
  }
  const auto is_partner = [&](const Replica* place) { return partners.contains(unit(*place)); };
  if (!std::ranges::all_of(places, is_partner)) std::erase_if(places, is_partner);
  return places[turn % std::min(spread, places.size())];
}

CopyCounter counter_of(const std::vector<const Replica*>& holders) {
  CopyCounter counter;
  for (const Replica* holder : holders) counter.add(checksum(view_of(holder->machine)), *holder);
  return counter;
}

bool adds_durable_place(const Replica& replica, const std::vector<const Replica*>& present) {
  CopyCounter counter = counter_of(present);
  const uint32_t before = counter.count().durable_places;
  counter.add(checksum(view_of(replica.machine)), replica);
  return counter.count().durable_places > before;
}

bool adds_disk(const Replica& replica, const std::vector<const Replica*>& present) {
  return replica.counts_as_disk() && std::ranges::none_of(present, [&](const Replica* other) {
           return other->counts_as_disk() && other->machine == replica.machine;
         });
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

Medium CopyCount::medium() const {
  if (copies != 0 && durable_places == 0) return Medium::memory;
  return is_on_shared_storage && durable_places == 1 ? Medium::shared : Medium::disk;
}

CopyCount least_of(const CopyCount& one, const CopyCount& other) {
  return {std::min(one.copies, other.copies),
          std::min(one.machines, other.machines),
          std::min(one.durable_copies, other.durable_copies),
          std::min(one.durable_places, other.durable_places),
          one.is_on_shared_storage && other.is_on_shared_storage,
          std::min(one.disks, other.disks)};
}

void CopyCounter::add(uint64_t machine, const Replica& holder) {
  copies_.push_back({machine, holder.medium, !holder.counts_as_disk()});
}

CopyCount CopyCounter::count() {
  CopyCount count{static_cast<uint32_t>(copies_.size()), 0, 0, 0, false, 0};
  std::sort(copies_.begin(), copies_.end());
  std::optional<uint64_t> last_with_disk;
  for (size_t copy = 0; copy < copies_.size(); ++copy) {
    const auto [machine, medium, is_no_disk] = copies_[copy];
    const bool is_new_machine = copy == 0 || machine != copies_[copy - 1].machine;
    if (is_new_machine) ++count.machines;
    if (!is_no_disk && std::exchange(last_with_disk, machine) != machine) ++count.disks;
    if (medium == Medium::memory) continue;
    ++count.durable_copies;
    const bool is_new_place = medium == Medium::shared ? !std::exchange(count.is_on_shared_storage, true)
                                                       : is_new_machine || medium != copies_[copy - 1].medium;
    if (is_new_place) ++count.durable_places;
  }
  return count;
}

std::vector<const Replica*> holders_of(const Shard& shard, const Replicas& replicas) {
  std::vector<const Replica*> holders;
  for (const std::string& name : shard.replicas) {
    const Replica* replica = find_replica(replicas, name);
    if (replica != nullptr && !replica->leaving) holders.push_back(replica);
  }
  return holders;
}

CopyCount count_of(const std::vector<const Replica*>& holders) { return counter_of(holders).count(); }

CopyCount room_on(const Replicas& replicas) {
  std::vector<const Replica*> staying;
  for (const Replica& replica : replicas) {
    if (!replica.leaving) staying.push_back(&replica);
  }
  return count_of(staying);
}

bool fills_lack(const Replica& replica, const std::vector<const Replica*>& present,
                const Redundancy& wanted) {
  if (gain_of(replica, present) < (wanted.share_machines ? Gain::node : Gain::machine)) return false;
  if (present.size() < wanted.copies) return true;
  const CopyCount count = count_of(present);
  return !count.meets(wanted) || (count.disks < wanted.disks() && adds_disk(replica, present)) ||
         (count.durable_places < wanted.copies && adds_durable_place(replica, present));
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
        counter.add(checksum(view_of(found->second->machine)), *found->second);
    }
    least = least_of(least, counter.count());
  }
  return least;
}

/// The largest parts go first, each to the disks with the most room left, in other racks if those have
/// enough.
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
      auto disk = std::ranges::find_if(disks, adds_safety);
      if (disk == disks.end()) return {};
      for (auto other = disk; other != disks.end() && !replicas[other->second].rack.empty() &&
                              std::cmp_greater_equal(other->first, part_bytes[part]);
           ++other) {
        if (gain_of(replicas[other->second], chosen) != Gain::rack) continue;
        disk = other;
        break;
      }
      const auto [room, place] = *disk;
      disks.erase(disk);
      disks.emplace(room - static_cast<int64_t>(part_bytes[part]), place);
      places[size_t{part} * wanted.copies + chosen.size()] = place;
      chosen.push_back(&replicas[place]);
    }
  }
  return places;
}

bool BestPlaces::could_take(const Replica& replica) const {
  return !replica.leaving && replica.free_bytes >= bytes_ && gain_of(replica, present_) >= least_gain_;
}

void BestPlaces::offer(const Replica& replica, Drawbacks drawbacks) {
  // Only another machine is worth a last resort. That may refuse the copy, so it is asked after memory.
  const bool is_last_resort = replica.last_resort || drawbacks.is_unfit;
  const Gain gain = std::min(gain_of(replica, present_), is_last_resort ? Gain::machine : Gain::rack);
  const std::tuple worth(gain >= Gain::machine, !is_last_resort, adds_durable_place(replica, present_),
                         adds_disk(replica, present_), SIZE_MAX - drawbacks.weaknesses, gain);
  if (worth > worth_) places_.clear();
  worth_ = std::max(worth_, worth);
  if (worth == worth_) places_.push_back(&replica);
}

const Replica* place_copy(const Shard& shard, const Replicas& replicas, const Redundancy& wanted,
                          uint32_t turn, const std::vector<std::string>& refused) {
  const std::vector<const Replica*> present = holders_of(shard, replicas);
  const CopyCount count = count_of(present);
  if (count.safety(wanted) == wanted.copies && count.disks >= wanted.disks()) return nullptr;

  // The best places, in the order of the list, going round from the shard's first replica.
  const size_t home = present.empty() ? 0 : present.front() - replicas.data();
  BestPlaces best(present, wanted, shard.bytes);
  for (size_t offset = 0; offset < replicas.size(); ++offset) {
    const Replica& replica = replicas[(home + offset) % replicas.size()];
    if (best.could_take(replica) && !has(refused, replica.name) && fills_lack(replica, present, wanted))
      best.offer(replica);
  }
  std::vector<const Replica*> places = best.places();
  if (places.empty()) return nullptr;

  // Neighbours in one rack or machine all find the same places first, so each starts one further on.
  const auto is_alike = [&](size_t place) {
    return gain_of(replicas[place], {present.front()}) < best.gain();
  };
  size_t rank = 0;
  while (rank < home && is_alike(home - rank - 1)) ++rank;
  if (!wanted.used_pairs || present.size() != 1) return places[(rank + turn) % places.size()];
  std::rotate(places.begin(), places.begin() + static_cast<ptrdiff_t>(rank % places.size()), places.end());
  size_t end = home + 1;
  while (end < replicas.size() && is_alike(end)) ++end;
  return place_apart(*present.front(), in_mirrored_pairs(places, rank + end - home), replicas, wanted, turn);
}

}  // namespace halo
