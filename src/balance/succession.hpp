// The layout for a new set of nodes, after a loss, a join, a drain or a resume.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "balance/capacity.hpp"
#include "space/layout.hpp"

namespace halo {

struct Successor {
  Capacity capacity;
  std::optional<NodeIndex> was;  ///< its place in the old layout, if it had one; no two are the same
};

struct Succession {
  Layout layout;  ///< its nodes are the successors, in their order
  /// If not 0, the state does not fit, and the sum of Capacity::memory_bytes would have to be this.
  uint64_t bytes_needed = 0;
};

/// A newcomer takes the region of a node that has gone or, if there is none, half of the fullest. Any other
/// lost region goes to its neighbours across one cut. Cuts then move as little as gives every node nearly its
/// share and enough memory, so survivors keep most of their space, which is on their own disks.
/// `old_bytes` is the memory that each old region needs, and all of the state lies within `populated`.
Succession succeed(const Layout& old, std::span<const uint64_t> old_bytes,
                   std::span<const Successor> successors, const Box& populated = everywhere);

}  // namespace halo
