#include "balance/proposals.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "space/layout_path.hpp"

namespace halo {
namespace {

/// A ghost costs this much of what its agent does.
constexpr double ghost_share = 0.4;
/// Of a node's memory. A move for memory must free at least this much.
constexpr double least_relief = 0.01;
/// A step in which cuts move carries what takes about so many steps' time. However little it carries, it
/// costs most of a step, since blocks and their tables of ghosts change.
constexpr double steps_for_a_stride = 4;

/// How much of the way towards even times, and towards room in every memory, a move goes.
struct Stride {
  double work = 1, bytes = 1;
};
constexpr std::array<Stride, 8> strides{
    {{1, 1}, {0.5, 1}, {0, 1}, {0.25, 0.5}, {0, 0.5}, {0.1, 0.25}, {0, 0.25}, {0, 0.1}}};

double memory_of(const Capacity& node) { return std::max(1.0, static_cast<double>(node.memory_bytes)); }

double power_of(std::span<const Capacity> nodes) {
  double power = 0;
  for (const Capacity& node : nodes) power += node.power();
  return power;
}

/// Each node claims what it can do, as far as its memory allows.
Claims claims_for(std::span<const Capacity> nodes, const Layout& planned, const Loads& loads, Stride stride) {
  const std::vector<Load> held = loads_by_node(planned, loads);
  const double all_work = total(held, &Load::work) + 1e-30, all_bytes = total(held, &Load::bytes);
  const double fill = std::max(planned_fill, all_bytes / halo::memory_of(nodes));
  // What a node has no memory for is shared by all. Left to the cuts, it would fall to the nodes beside it.
  std::vector<double> shares(nodes.size());
  double sum = power_of(nodes);
  for (int round = 0; round < 8; ++round) {
    const double scale = 1 / std::exchange(sum, 0);
    for (size_t node = 0; node < nodes.size(); ++node) {
      const double share_per_byte =
          std::max(held[node].work / all_work / (held[node].bytes + 1), 1 / (all_bytes + 1));
      shares[node] = std::min(nodes[node].power(), fill * memory_of(nodes[node]) * share_per_byte / scale);
      sum += shares[node];
    }
  }
  Claims claims(planned.tree.branches().size());
  for (size_t index = 0; index < claims.size(); ++index) {
    if (!planned.tree[index].leaf()) continue;
    const NodeIndex node = planned.tree[index].value;
    const double most_bytes = fill * memory_of(nodes[node]);
    claims[index] = {{node, std::lerp(held[node].work / all_work, shares[node] / sum, stride.work),
                      std::max(most_bytes, std::lerp(held[node].bytes, most_bytes, stride.bytes))}};
  }
  return claims;
}

}  // namespace

double memory_of(std::span<const Capacity> nodes) {
  double bytes = 0;
  for (const Capacity& node : nodes) bytes += memory_of(node);
  return bytes;
}

double fullest(std::span<const Capacity> nodes, const Layout& layout, const Loads& loads) {
  const std::vector<Load> held = loads_by_node(layout, loads);
  double most = 0;
  for (size_t node = 0; node < nodes.size(); ++node)
    most = std::max(most, held[node].bytes / memory_of(nodes[node]));
  return most;
}

double step_seconds(std::span<const Capacity> nodes, const Layout& layout, const Loads& loads) {
  const std::vector<Load> held = loads_by_node(layout, loads);
  double most = 0;
  for (size_t node = 0; node < nodes.size(); ++node)
    most = std::max(most, held[node].work / nodes[node].power());
  return most;
}

double even_seconds(std::span<const Capacity> nodes, const Loads& loads) {
  return total(loads, &Load::work) / power_of(nodes);
}

Claims even_claims(std::span<const Capacity> nodes, const Layout& planned, const Loads& loads) {
  return claims_for(nodes, planned, loads, {});
}

std::optional<Proposal> assess(const Layout& planned, const Move& move, const Outlook& outlook) {
  const Layout& next = move.last();
  const double fill = fullest(outlook.nodes, planned, outlook.later);
  Proposal proposal;
  proposal.move = move;
  proposal.bytes = most_bytes_carried(planned, move, outlook.window.first);
  proposal.fill = fullest(outlook.nodes, next, outlook.later);
  proposal.step_seconds = step_seconds(outlook.nodes, planned, outlook.later);
  proposal.for_memory = fill > crowded_fill && proposal.fill < fill - least_relief;
  const double brisk_steps = std::min(std::ceil(proposal.bytes * outlook.seconds_per_byte /
                                                (steps_for_a_stride * proposal.step_seconds + 1e-9)),
                                      static_cast<double>(outlook.window.steps) / 2);
  const std::optional<uint64_t> steps =
      steps_to_fit(outlook.nodes, planned, move.layout, static_cast<uint64_t>(brisk_steps), outlook.window);
  if (!steps || !last_step_fits(outlook.nodes, move, outlook.window) ||
      proposal.fill > std::max(fill, crowded_fill))
    return std::nullopt;
  proposal.balance_gain = proposal.step_seconds - step_seconds(outlook.nodes, next, outlook.later);
  proposal.shape_gain =
      ghost_share / power_of(outlook.nodes) *
      (ghost_work(planned, outlook.later, outlook.radius) - ghost_work(next, outlook.later, outlook.radius));
  proposal.move.steps = *steps;
  return proposal;
}

std::optional<Proposal> propose_shift(const Layout& planned, const Outlook& outlook, double tolerance) {
  const bool crowded = fullest(outlook.nodes, planned, outlook.later) > crowded_fill;
  for (const Stride stride : strides) {
    if (stride.work == 0 && !crowded) continue;
    const Claims claims = claims_for(outlook.nodes, planned, outlook.later, stride);
    std::optional<Proposal> proposal = assess(planned,
                                              {shift_cuts(planned.tree, planned.nodes, claims, outlook.later,
                                                          std::max(stride.work, 0.2) * tolerance)},
                                              outlook);
    if (proposal && proposal->for_memory == crowded) return proposal;
  }
  return std::nullopt;
}

std::optional<Proposal> propose_new_cuts(const Layout& planned, const Outlook& outlook) {
  const Claims claims = even_claims(outlook.nodes, planned, outlook.later);
  return assess(planned, {cut_afresh(planned.tree, planned.nodes, claims, outlook.later)}, outlook);
}

Layout with_slivers(const Layout& planned, const Loads& loads, std::span<const NodeIndex> newcomers,
                    std::span<const NodeIndex> hosts) {
  const std::vector<Load> held = loads_by_node(planned, loads);
  const double sliver = 1e-4 * total(held, &Load::work) / static_cast<double>(planned.nodes) + 1e-30;
  std::vector<Claim> slivers;
  for (const NodeIndex node : newcomers) slivers.push_back({node, sliver, INFINITY});
  Claims claims(planned.tree.branches().size());
  for (size_t index = 0; index < claims.size(); ++index) {
    const NodeIndex node = planned.tree[index].value;
    if (!planned.tree[index].leaf()) continue;
    claims[index] = {{node, held[node].work + sliver, INFINITY}};
    const size_t rank = std::ranges::find(hosts, node) - hosts.begin();
    if (rank < std::min(hosts.size(), slivers.size())) claims[index].push_back(slivers[rank]);
  }
  seat_newcomers(planned.tree, loads, std::span(slivers).subspan(std::min(hosts.size(), slivers.size())),
                 claims);
  return shift_cuts(planned.tree, planned.nodes, claims, loads);
}

std::optional<Proposal> propose_seats(const Layout& planned, const Outlook& outlook) {
  const std::vector<Box> regions = planned.regions();
  std::vector<NodeIndex> newcomers;
  for (NodeIndex node = 0; node < planned.nodes; ++node) {
    if (regions[node].empty()) newcomers.push_back(node);
  }
  if (newcomers.empty()) return std::nullopt;
  const Layout seated = with_slivers(planned, outlook.window.first, newcomers);
  return same_shape(planned, seated) ? std::nullopt : assess(planned, {seated}, outlook);
}

}  // namespace halo
