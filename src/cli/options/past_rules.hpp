// Finds a branch that may start too late for a treatment that a rule gives.
//
// If a rule may have acted by the clock, as with `if (self.fires(wound))`, the branch's own model must be
// shown to make the origin's past. Otherwise each changed parameter, and an edit, must be shown to act in
// the branch, or not to have acted before. See journal/past-treatments.md.
#pragma once

#include "cli/event_printer.hpp"
#include "cli/local/machine.hpp"
#include "cli/options/past_treatments.hpp"
#include "cluster/client/client.hpp"
#include "model/description.pb.h"
#include "output/saved_run.hpp"

namespace halo::cli {

struct Branching {
  const Submission& run;
  const Arm &own, &control;
  std::shared_ptr<SavedRun> origin;
  const Manifest& state;   ///< of the origin, at which `run` starts
  bool is_edited = false;  ///< the origin is known to have had other code
  MachineShare share;
};

/// Throws BadInput.
void refuse_past_rules(const Branching& branching, EventPrinter& printer);

/// `run`, or the first of the runs that it goes back to, if that is known to have begun with its model's own
/// first state.
std::optional<stored::Root> root_of(SavedRun& run);

}  // namespace halo::cli
