#include "checkpoint/placement.hpp"

#include <algorithm>
#include <set>
#include <string_view>
#include <unordered_map>

namespace halo {
namespace {

/// What one more copy would be safe from, that the others are not.
enum class Gain : uint8_t { none, node, machine, rack };

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

Gain gain_of(const Holder& holder, const std::vector<const Holder*>& present) {
  Gain gain = holder.rack.empty() ? Gain::machine : Gain::rack;
  for (const Holder* other : present) {
    if (other == &holder) return Gain::none;
    if (other->machine == holder.machine) gain = std::min(gain, Gain::node);
    if (other->rack == holder.rack) gain = std::min(gain, Gain::machine);
  }
  return gain;
}

/// Chooses among the first few of `places` that share no piece of the other save with `first`.
const Holder* place_apart(const Holder& first, std::vector<const Holder*> places, const Holders& holders,
                          const Redundancy& wanted, uint32_t turn) {
  const auto unit = [&](const Holder& holder) -> std::string_view {
    return wanted.share_machines ? holder.name : holder.machine;
  };
  // A node that sends to n others also takes from n, and two saves must not meet.
  const size_t spread = std::max<size_t>((places.size() + 1) / 4, 1);
  std::set<std::string_view> partners;
  for (const auto& [one, other] : *wanted.used_pairs) {
    if (unit(holders[one]) == unit(first)) partners.insert(unit(holders[other]));
    if (unit(holders[other]) == unit(first)) partners.insert(unit(holders[one]));
  }
  const auto is_partner = [&](const Holder* place) { return partners.contains(unit(*place)); };
  if (!std::ranges::all_of(places, is_partner)) std::erase_if(places, is_partner);
  return places[turn % std::min(spread, places.size())];
}

}  // namespace

Redundancy irreplaceable(Redundancy usual, uint32_t machines) {
  if (!usual.share_machines) usual.copies = std::max(usual.copies, std::min(machines, 3U));
  return usual;
}

HolderPairs pairs_in(const std::vector<Piece>& pieces, const Holders& holders) {
  std::unordered_map<std::string_view, uint32_t> places;
  for (const Holder& holder : holders) places.emplace(holder.name, &holder - holders.data());
  std::set<std::pair<uint32_t, uint32_t>> pairs;
  for (const Piece& piece : pieces) {
    for (const std::string& one : piece.holders) {
      for (const std::string& other : piece.holders) {
        if (one < other && places.contains(one) && places.contains(other))
          pairs.emplace(places[one], places[other]);
      }
    }
  }
  return {pairs.begin(), pairs.end()};
}

const Holder* find_holder(const Holders& holders, const std::string& name) {
  const auto found = std::ranges::find(holders, name, &Holder::name);
  return found == holders.end() ? nullptr : &*found;
}

HoldersPtr with_last_resorts(HoldersPtr holders, const std::vector<uint32_t>& places) {
  if (places == last_resorts_in(*holders)) return holders;
  auto marked = std::make_shared<Holders>(*holders);
  for (uint32_t place = 0; Holder & holder : *marked)
    holder.last_resort = std::ranges::count(places, place++) > 0;
  return marked;
}

std::vector<uint32_t> last_resorts_in(const Holders& holders) {
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < holders.size(); ++place) {
    if (holders[place].last_resort) places.push_back(place);
  }
  return places;
}

CopyCount least_of(const CopyCount& one, const CopyCount& other) {
  const bool other_is_worse = one.medium == Medium::disk || other.medium == Medium::memory;
  return {std::min(one.copies, other.copies), std::min(one.machines, other.machines),
          std::min(one.most_places, other.most_places), other_is_worse ? other.medium : one.medium};
}

void CopyCounter::add(std::string_view machine, Medium medium) {
  ++copies_;
  machines_.insert(machine);
  if (medium != Medium::shared) unshared_machines_.insert(machine);
  has_disk_ |= medium == Medium::disk;
  has_shared_ |= medium == Medium::shared;
}

CopyCount CopyCounter::count() const {
  const Medium without_disk = has_shared_ ? Medium::shared : Medium::memory;
  return {copies_, static_cast<uint32_t>(machines_.size()),
          static_cast<uint32_t>(unshared_machines_.size()) + (has_shared_ ? 1 : 0),
          has_disk_ || copies_ == 0 ? Medium::disk : without_disk};
}

CopyCount count_copies(const std::vector<Piece>& pieces, const Holders& holders) {
  std::unordered_map<std::string_view, const Holder*> staying;
  for (const Holder& holder : holders) {
    if (!holder.leaving) staying.emplace(holder.name, &holder);
  }
  CopyCount least{UINT32_MAX, UINT32_MAX};
  for (const Piece& piece : pieces) {
    CopyCounter counter;
    for (const std::string_view name :
         std::set<std::string_view>(piece.holders.begin(), piece.holders.end())) {
      if (const auto found = staying.find(name); found != staying.end())
        counter.add(found->second->machine, found->second->medium);
    }
    least = least_of(least, counter.count());
  }
  return least;
}

const Holder* place_copy(const Piece& piece, const Holders& holders, const Redundancy& wanted, uint32_t turn,
                         const std::vector<std::string>& refused) {
  std::vector<const Holder*> present;
  for (const std::string& name : piece.holders) {
    const Holder* holder = find_holder(holders, name);
    if (holder != nullptr && !holder->leaving) present.push_back(holder);
  }

  // A copy in memory does not outlive a power cut, so it is made only where no other can be.
  const auto is_in_memory = [](const Holder& holder) { return holder.medium == Medium::memory; };
  const bool has_only_memory = std::ranges::all_of(holders, is_in_memory);
  const auto is_last_resort = [&](const Holder* holder) {
    return holder->last_resort || (is_in_memory(*holder) && !has_only_memory);
  };

  // The best places, in the order of the list, going round from the piece's first holder.
  const size_t home = present.empty() ? 0 : present.front() - holders.data();
  Gain best = wanted.share_machines ? Gain::node : Gain::machine;
  std::vector<const Holder*> places;
  for (size_t offset = 0; offset < holders.size(); ++offset) {
    const Holder& holder = holders[(home + offset) % holders.size()];
    if (holder.leaving || holder.free_bytes < piece.bytes || has(refused, holder.name)) continue;
    // Another rack is not worth a last resort, but another machine is.
    const Gain gain =
        std::min(gain_of(holder, present), is_last_resort(&holder) ? Gain::machine : Gain::rack);
    if (gain > best) places.clear();
    best = std::max(best, gain);
    if (gain == best) places.push_back(&holder);
  }
  if (places.empty()) return nullptr;
  if (!std::ranges::all_of(places, is_last_resort)) std::erase_if(places, is_last_resort);

  // Neighbours in one rack or machine all find the same places first, so each starts one further on.
  size_t rank = 0;
  while (rank < home && gain_of(holders[home - rank - 1], {present.front()}) < best) ++rank;
  if (!wanted.used_pairs || present.size() != 1) return places[(rank + turn) % places.size()];
  std::rotate(places.begin(), places.begin() + static_cast<ptrdiff_t>(rank % places.size()), places.end());
  return place_apart(*present.front(), std::move(places), holders, wanted, turn);
}

}  // namespace halo
