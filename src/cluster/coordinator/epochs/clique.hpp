// Finds the best set of members that can all reach each other: a clique in the graph of sound links.
//
// The search is branch and bound. Its first answer is the greedy one, which drops the member with the most
// broken links until none is left. It then goes on for a bounded time, which is enough to be exact if up to
// about twenty members have broken links.
#pragma once

#include <functional>

#include "cluster/coordinator/facts/link_graph.hpp"

namespace halo {

/// Compared in order. A set must be worth no less than any part of it.
using Worth = std::pair<size_t, double>;

/// `broken` is as in LinkGraph. The same arguments give the same answer.
MemberSet best_clique(const MemberSet& candidates, const std::vector<MemberSet>& broken,
                      const std::function<Worth(const MemberSet&)>& worth_of);

}  // namespace halo
