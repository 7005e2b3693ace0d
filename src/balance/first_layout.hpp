// Layouts that need no measurements.
#pragma once

#include <cstdint>
#include <span>

#include "balance/capacity.hpp"
#include "space/layout.hpp"

namespace halo {

/// One box for each node, all of one volume and as near to cubes as the count allows. A cube number of
/// nodes on a cube gives a regular grid. A thin side of the world is not cut.
Layout equal_boxes(const Domain& domain, uint32_t nodes);

/// The same, but each node's share of the volume of `populated` follows its power.
/// The outer regions reach on to the walls.
Layout first_layout(const Domain& domain, const Box& populated, std::span<const Capacity> nodes);

/// A bad layout, to show that results do not depend on it: regions of many boxes, boxes thinner than the
/// radius, cuts on round numbers, and often empty regions. The same on every machine for one seed.
Layout random_layout(const Domain& domain, uint32_t nodes, uint64_t seed);

struct Share {
  NodeIndex node = 0;
  double weight = 1;  ///< above 0
};

double weight_of(std::span<const Share> shares);

/// Cuts a leaf into one box for each share, whose part of `populated` follows its weight.
/// A share that is too small to make a box gets nothing.
void share_out(BoxTree& tree, BoxTree::Index leaf, const Box& populated, std::span<const Share> shares);

}  // namespace halo
