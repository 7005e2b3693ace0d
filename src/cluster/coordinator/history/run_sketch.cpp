#include "cluster/coordinator/history/run_sketch.hpp"

#include "cluster/coordinator/history/outline.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/timeline.hpp"

namespace halo {

std::string sketch_of(RunMetadata run, const SaveId& save) {
  replace_save(run, save, "");
  run.mutable_costs()->clear_step_seconds();
  run.mutable_costs()->clear_imbalance();
  auto& recent = *run.mutable_history()->mutable_recent();
  while (!recent.empty() && recent.rbegin()->has_recovery()) recent.RemoveLast();
  // The recent events are listed as a log segment that nobody has, so they are recomputed and checked.
  if (!recent.empty() && run.last_saved().step() > run.definition().first_step()) {
    RunEvents events;
    *events.mutable_events() = recent;
    const std::string content = events.SerializeAsString();
    list_log_segment(run, {blob_name(save, view_of(content))}, content.size(), 0, run.last_saved().step());
  }
  return compress_metadata(canonical_bytes(run));
}

MetadataFile metadata_file_from(const std::string& sketch, const SaveId& save, uint64_t timeline) {
  MetadataFile stored;
  stored.mutable_head()->set_run(save.run);
  stored.set_run(sketch);
  RunMetadata run = run_in(stored);
  const bool is_done = run.last_saved().step() == run.definition().steps();
  run.set_phase(is_done ? RUN_DONE : RUN_STOPPED);
  run.set_reason(is_done ? ""
                         : "its metadata was lost, and was rebuilt from this step; `halo resume` goes on");
  run.set_stepping(false);
  run.clear_awaits_disks();
  run.clear_latest_at();
  Metadata own;
  own.set_timeline(timeline);
  own.set_epoch(save.epoch);
  count_change(own, run);
  return metadata_file_of_run(own, run, 0);
}

}  // namespace halo
