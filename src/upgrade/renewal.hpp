// Gives a stored run the model that has been built again for it.
#pragma once

#include "host/machine.hpp"
#include "output/saved_run.hpp"

namespace halo {

/// What the user has said about the model that is built again.
struct Renewal {
  std::string model;  ///< empty, unless they have named it
  bool other_compiler = false;
};

/// For a run that is to go on from `step`, or its last saved one, with `plugin`. If halo 0.1.0 made that step
/// with no salt, two agents may have had one id, and one of them may have died since. Throws BadInput if the
/// steps, computed again, show that. If they cannot be computed again, it throws unless the user has said
/// `as_is`. See journal/unrecorded-options.md.
void refuse_possible_twins(const std::shared_ptr<SavedRun>& run, std::optional<uint64_t> step,
                           ByteView plugin, bool as_is, MachineShare share = {});

/// Throws BadInput if g++ has built one of the two, and clang++ the other. They may give one source other
/// bits.
void refuse_other_compiler(const stored::Source& then, const stored::Source& now);

/// Amends `run` with `renewed`, which is from `renewed_model`. Throws BadInput.
void adopt_model(const std::shared_ptr<SavedRun>& run, Bytes renewed, const Renewal& renewal);

}  // namespace halo
