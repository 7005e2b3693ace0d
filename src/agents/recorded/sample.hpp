// An even sample of agents, by a hash of their ids. It is the same in every step, in frames and in exports.
#pragma once

#include <halo/id.hpp>
#include <span>

namespace halo {

/// Whether the agent is among a `share` of all.
bool in_sample(Id agent, double share);
/// The index of the first of `ids` that is, or their number.
size_t first_in_sample(std::span<const Id> ids, double share);

}  // namespace halo
