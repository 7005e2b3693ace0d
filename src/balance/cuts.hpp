// Where to put a layout's cuts so that each node gets its share of the load.
#pragma once

#include <span>
#include <vector>

#include "balance/loads.hpp"

namespace halo {

/// What a node, or a group of nodes, should get.
struct Claim {
  NodeIndex node = 0;
  double weight = 0;      ///< its share of the work follows this
  double most_bytes = 0;  ///< and gives way to this
};

/// For each branch of a layout's tree, the nodes that are to have it. Only a leaf has any.
using Claims = std::vector<std::vector<Claim>>;

/// A layout for `nodes` with the old one's cuts, each moved as little as will do. A leaf that has no claim is
/// taken out, and one that has several is cut up. If each has one, the shape stays the same, unless a box
/// gets too thin to cut. A node may be left with `tolerance` more than its share, if that spares a move.
Layout shift_cuts(const BoxTree& old, uint32_t nodes, const Claims& claims, const Loads& loads,
                  double tolerance = 0);
/// Even with no tolerance, that lets each node keep 0.01% too much, and one node that grows lacks the sum of
/// those. This does not.
Layout shift_cuts_exactly(const BoxTree& old, uint32_t nodes, const Claims& claims, const Loads& loads);

/// A layout whose cuts are all new, and whose regions are compact. The claims keep their order in space as
/// far as they can, but most agents change hands.
Layout cut_afresh(const BoxTree& old, uint32_t nodes, const Claims& claims, const Loads& loads);

/// Adds each newcomer's claim to a leaf that has none or, if there is none, to the one that then has most
/// work for each of its claims.
void seat_newcomers(const BoxTree& old, const Loads& loads, std::span<const Claim> newcomers, Claims& claims);

}  // namespace halo
