// Two histories of a run may both have saved a step, and meet while holders of both saves are away. The
// record lists one, and names the other as a *spare* until it is clear which is there. Only a run that began
// with an import has spares: any other can be recomputed.
#pragma once

#include "cluster/coordinator/facts/custodian.hpp"

namespace halo {

/// A spare that is whole changes places with a save that is not. A spare is given up once the save of its
/// step has all its copies, or that step is no longer kept. Returns whether the run has changed.
bool settle_spares(RunRecord& run, Custodian& custodian);

/// All that must keep its copies, with the holders. `saves` ends with the spares of saves that are not whole.
RunFiles files_and_spares_of(const RunRecord& run, Custodian& custodian);

}  // namespace halo
