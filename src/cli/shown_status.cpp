#include "cli/shown_status.hpp"

#include <algorithm>

namespace halo::cli {

RunStatus status_of_archive(const RunMetadata& archive) {
  RunStatus run = status_of(archive);
  const bool holds_state = !run.digest().empty();
  run.set_phase(!holds_state || run.saved_step() == run.definition().steps() ? RUN_DONE : RUN_STOPPED);
  run.clear_reason();
  if (!holds_state) run.clear_saved_step();
  return run;
}

void list_first_state(RunStatus& run) {
  const uint64_t first = run.definition().first_step();
  if (run.definition().import_hash().empty() || run.kept_steps().empty() || run.kept_steps(0) <= first)
    return;
  auto& steps = *run.mutable_kept_steps();
  steps.Add(first);
  std::rotate(steps.begin(), steps.end() - 1, steps.end());
}

}  // namespace halo::cli
