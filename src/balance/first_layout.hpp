// Layouts that need no measured times.
#pragma once

#include <cstdint>
#include <span>

#include "balance/capacity.hpp"
#include "balance/loads.hpp"
#include "space/layout.hpp"

namespace halo {

/// One box for each node, all of one volume and as near to cubes as the count allows. A cube number of
/// nodes on a cube gives a regular grid. A thin side of the world is not cut.
Layout equal_boxes(const Domain& domain, uint32_t nodes);

/// The same, but each node's share of the volume of `populated` follows its power.
/// The outer regions reach on to the walls.
Layout first_layout(const Domain& domain, const Box& populated, std::span<const Capacity> nodes);

/// Each node gets a share of the loads' bytes that follows its memory, so all are equally full.
Layout evenly_filled(const Domain& domain, Loads loads, std::span<const Capacity> nodes);

/// A bad layout, to show that results do not depend on it: boxes thinner than the
/// radius, cuts on round numbers, and often empty regions. The same on every machine for one seed.
Layout random_layout(const Domain& domain, uint32_t nodes, uint64_t seed);

/// The same shape, with every cut moved at random.
Layout randomly_shifted(const Layout& layout, uint64_t seed);

}  // namespace halo
