// Moves that serve a steady growth for long, so that few are needed.
//
// Shifting cuts towards a growing place, a little at a time, passes the same agents from node to node, and
// every node between takes part. Two things are cheaper. The cuts can go straight to where the growth leads,
// since a few nodes that idle for a while cost little. And nodes can be *relocated*: they leave their regions
// to their neighbours, and each gets a part of a busy one.
#pragma once

#include "balance/growth.hpp"
#include "balance/proposals.hpp"

namespace halo {

/// How far a growth can be trusted, from the first step that advice can change.
struct Trend {
  const Growth& growth;
  double run_ahead_steps = 0, steps = 0;
};

/// A move that loses less time for each step that it serves than `rival` does, its price included.
/// With no rival, it must lose less than the planned layout is losing now.
std::optional<Proposal> propose_long_move(const Layout& planned, const Outlook& outlook, const Trend& trend,
                                          const Proposal* rival);

}  // namespace halo
