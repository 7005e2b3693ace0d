// Refines an order by place, so that following links costs less (journal/links-in-order.md).
//
// Agents that are linked to each other come together, so the end of a link is mostly in the same page. Within
// a page, those that use the same links come together, so that few groups of 16 follow a rare one.
#pragma once

#include "step/agent_table.hpp"

namespace halo {

/// Rearranges `order`, which has the index of each of the table's agents once. `indices` has learnt the
/// table.
void order_by_links(const AgentTable& table, const SlotIndices& indices, std::span<uint32_t> order);

}  // namespace halo
