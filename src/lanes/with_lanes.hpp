// Runs on lanes those of a model's rules and terms that are written for them (halo/lanes.hpp).
//
// A plug-in by itself steps one agent at a time. What is returned here has the same interface, so nothing
// else in the engine knows of lanes: it sees only that some kinds have hot words.
#pragma once

#include <memory>

#include "agents/model.hpp"
#include "lanes/trace.hpp"

namespace halo {

/// Call it after `setup`, while the plug-in's memory can still be written. It changes the slot layouts and
/// the terms of `world`. Throws BadInput for a rule that would go wrong on lanes.
/// If `while_frozen` is empty, nothing is traced, and all agents are stepped singly.
std::unique_ptr<detail::Plugin> with_lanes(std::unique_ptr<detail::Plugin> rules, World& world,
                                           const on_lanes::WhileFrozen& while_frozen, OffLanes& off_lanes);

}  // namespace halo
