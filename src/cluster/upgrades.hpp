// Which release computed each of a run's steps. See journal/who-made-a-step.md.
#pragma once

#include <optional>
#include <string>

#include "cluster/metadata.pb.h"

namespace halo {

/// The release that has computed `step`, or would with the run's present plug-in.
const std::string& release_of_step(const RunDefinition& run, uint64_t step);

/// Whether the run's plug-in is for another release, so that these nodes can compute none of its steps.
bool awaits_upgrade(const RunDefinition& run);
std::string words_for_awaited_upgrade(const RunMetadata& run);

/// The last step that an earlier plug-in than the run's present one has saved, if any has.
std::optional<uint64_t> last_step_before_upgrade(const RunDefinition& run);

/// Whether another release has computed `step`. This one may give other bits, so the step's files may be as
/// irreplaceable as an import's.
bool is_of_earlier_release(const RunDefinition& run, uint64_t step);

/// Call it before the definition names a plug-in that is built for `release`. If that is the upgrade which
/// the run awaits, notes that the plug-in computes only the steps after the last saved one.
void note_upgrade(RunMetadata& run, const std::string& release);

/// Gives `run` the model that `other`, a copy of the same run, has, with its upgrades and its salt.
void copy_model(RunMetadata& run, const RunMetadata& other);

/// For two histories of a run, of which only `other` may have had the latest upgrade.
void take_later_model(RunMetadata& run, const RunMetadata& other);

}  // namespace halo
