// Evaluates a generic pair term for 16 pairs at a time.
#pragma once

#include "agents/model.hpp"

#include "lanes/trace.hpp"

namespace halo::on_lanes {

/// Makes `term.evaluate` use lanes, if the term is written for them. It still evaluates singly each pair that
/// the lanes cannot, and a sample of the others: it throws ModelFailure if one of those differs.
void put_term_on_lanes(detail::PairTerm& term, const World& world, const WhileFrozen& while_frozen,
                       std::string& obstacle);

}  // namespace halo::on_lanes
