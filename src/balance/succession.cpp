#include "balance/succession.hpp"

#include <algorithm>

#include "balance/cuts.hpp"

namespace halo {
namespace {

/// The share of its memory beyond which a node inherits no more. A fuller one would have to shed at once.
constexpr double inherited_fill = 0.8;
/// A node may get this much more than its share, if others then keep their space. Evening the load out while
/// the state is being read anyway costs far less than doing so afterwards: journal/cheaper-faults.md.
constexpr double tolerated_excess = 0.05;

}  // namespace

Succession succeed(const Layout& old, std::span<const uint64_t> old_bytes,
                   std::span<const Successor> successors, const Box& populated) {
  HALO_CHECK(old_bytes.size() == old.nodes && !successors.empty());
  const std::vector<BoxTree::Branch>& branches = old.tree.branches();
  std::vector<std::optional<size_t>> homes(old.nodes);
  // Nothing is known of the work, which is taken to be even among nodes of equal power.
  Loads loads;
  for (size_t index = 0; index < branches.size(); ++index) {
    const BoxTree::Branch& branch = branches[index];
    if (!branch.leaf()) continue;
    homes[branch.value] = index;
    const Box occupied = intersection(branch.box, populated);
    loads.push_back(
        {occupied.empty() ? branch.box : occupied, 1, static_cast<double>(old_bytes[branch.value])});
  }

  double survivors = 0, their_power = 0, all_memory = 0;
  for (const Successor& successor : successors) {
    all_memory += static_cast<double>(successor.capacity.memory_bytes);
    if (!successor.was || !homes[*successor.was]) continue;
    ++survivors;
    their_power += successor.capacity.power();
  }
  Claims claims(branches.size());
  std::vector<Claim> newcomers;
  for (NodeIndex node = 0; node < successors.size(); ++node) {
    const auto& [capacity, was] = successors[node];
    const double most_bytes = inherited_fill * static_cast<double>(capacity.memory_bytes);
    if (was && homes[*was]) {
      claims[*homes[*was]].push_back({node, 1, most_bytes});
    } else {
      newcomers.push_back(
          {node, capacity.power() * (survivors > 0 ? survivors / their_power : 1), most_bytes});
    }
  }
  seat_newcomers(old.tree, loads, newcomers, claims);

  Succession succession{shift_cuts(old.tree, static_cast<uint32_t>(successors.size()), claims, loads,
                                   survivors > 0 ? tolerated_excess : 0)};
  const double all_bytes = total(loads, &Load::bytes);
  if (all_bytes > all_memory)
    succession.bytes_needed = static_cast<uint64_t>(std::min(all_bytes / inherited_fill, 0x1p63));
  return succession;
}

}  // namespace halo
