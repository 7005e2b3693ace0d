// Reads every copy of all that a run keeps, and compares it with what was recorded.
#pragma once

#include "output/saved_run.hpp"

namespace halo {

struct Verdict {
  /// Null for the model and the history.
  const Manifest* state = nullptr;
  CopyCount sound;                    ///< the least number of sound copies that any shard has
  bool intact = false;                ///< all can be read, and has the recorded digest
  std::vector<std::string> problems;  ///< in words; none if all is as it should be
};

/// `copies` is how many there should be of each shard.
Verdict verify_blobs(SavedRun& run, uint32_t copies);
/// Also reads the blob that holds the manifest.
Verdict verify_state(SavedRun& run, const Manifest& state, uint32_t copies,
                     CheckOf read = CheckOf::every_copy);

/// Gives `take` a verdict on each thing that the run keeps; with a `step`, on that state and the rows up to
/// it.
void verify_run(SavedRun& run, uint32_t copies, std::optional<uint64_t> step,
                const std::function<void(const Verdict&)>& take);
/// Whether all of the run can be read. On a cluster, the nodes learn by this which of their copies are
/// damaged.
bool is_intact(SavedRun& run);

}  // namespace halo
