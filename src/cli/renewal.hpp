// Gives a stored run the model that has been built again for it.
#pragma once

#include "cli/event_printer.hpp"
#include "cli/local/machine.hpp"
#include "output/saved_run.hpp"

namespace halo::cli {

/// What the user has said about the model that is built again.
struct Renewal {
  std::string model;  ///< empty, unless they have named it
  bool other_compiler = false;
};

/// For a run of halo 0.1.0, which recorded too little to tell its model by: computes its steps up to
/// `last_step` again with `renewed`, which has its description. Throws BadInput if one has an id twice, or if
/// the model is seen to be another and the user has not stated its options. Returns why no saved step could
/// be compared, if it should have been. See journal/unrecorded-options.md.
std::string try_on_saved_steps(const std::shared_ptr<SavedRun>& run, ByteView renewed, uint64_t last_step,
                               MachineShare share, EventPrinter& printer);

/// Amends `run` with `renewed`, which is from `renewed_model`. If the run's release did not record the
/// compiler's options, either the user has stated them or `renewed` must pass that trial.
/// Otherwise throws BadInput.
void adopt_model(const std::shared_ptr<SavedRun>& run, Bytes renewed, const Renewal& renewal,
                 EventPrinter& printer);

}  // namespace halo::cli
