// The schedule in which the metadata is lost: a user submits, stops, resumes and forgets several runs
// meanwhile.
//
// At the end every run that was confirmed and not forgotten must be there, with all steps that were
// announced, its kept steps and its history. No client may have seen a step twice, and no two runs may have
// been active.
#pragma once

#include "cluster.hpp"

namespace halo::simulation {

void play_many_runs(const Scenario& scenario, const Truth& truth, Cluster& cluster, Findings& findings);

}  // namespace halo::simulation
