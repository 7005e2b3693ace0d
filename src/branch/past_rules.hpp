// Finds a branch that may start too late for a treatment that a rule gives.
//
// An edited model must be shown to make the origin's past. So must new values, if a rule may have acted by
// the clock, as with `if (self.fires(wound))`. Otherwise each changed parameter must be shown to act in the
// branch, or not to have acted before. The origin's plug-in is never run. See journal/past-treatments.md.
#pragma once

#include "branch/past_treatments.hpp"
#include "cluster/client/client.hpp"
#include "host/machine.hpp"
#include "model/description.pb.h"
#include "output/saved_run.hpp"
#include "report/event_printer.hpp"

namespace halo {

struct Branching {
  const Submission& run;
  const Arm &own, &control;
  std::shared_ptr<SavedRun> origin;
  const Manifest& state;   ///< of the origin, at which `run` starts
  bool is_edited = false;  ///< the origin is known to have had other code
  MachineShare share;
};

/// Whether two plug-ins are one program, as after an edit of a comment.
bool has_same_machine_code(ByteView one, ByteView other);

/// Throws BadInput.
void refuse_past_rules(const Branching& branching, EventPrinter& printer);

/// `run`, or the first of the runs that it goes back to, if that is known to have begun with its model's own
/// first state.
std::optional<stored::Root> root_of(SavedRun& run);

}  // namespace halo
