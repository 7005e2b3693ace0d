// A run in the command's own process: a node's stepper, with no cluster, disk or saved step around it.
//
// It is for runs that are cheaper to repeat than to save. See journal/many-small-runs.md.
#pragma once

#include "cluster/client/client.hpp"
#include "cluster/node/node.hpp"

namespace halo::cli {

/// Steps `scenario` to its end with the threads and the memory of `node`. `take` is given the ledger and the
/// observables of some steps at a time, in order. Throws if the run fails.
void run_unsaved(const Submission& scenario, const NodeOptions& node,
                 const std::function<void(const SavedStep&)>& take);

}  // namespace halo::cli
