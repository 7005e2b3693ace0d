#include "cluster/coordinator/history/run_sketch.hpp"

#include "cluster/coordinator/history/outline.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/timeline.hpp"
#include "cluster/upgrades.hpp"

namespace halo {
namespace {

RunMetadata run_in_sketch(uint64_t id, const std::string& sketch) {
  if (sketch.empty()) return {};
  MetadataFile stored;
  stored.mutable_head()->set_run(id);
  stored.set_run(sketch);
  return run_in(stored);
}

uint64_t latest_epoch_of(const RunMetadata& run) {
  uint64_t latest = 0;
  for (const uint64_t epoch : run.open_epochs()) latest = std::max(latest, epoch);
  for (const IdSet::Range& closed : run.closed_epochs().ranges()) latest = std::max(latest, closed.last());
  return latest;
}

}  // namespace

std::string sketch_of(RunMetadata run, const SaveId& save) {
  replace_save(run, save, "");
  run.clear_last_told();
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

std::string sketch_of(const RunMetadata& run) { return compress_metadata(canonical_bytes(run)); }

uint64_t changes_in(const VersionVector& versions) {
  uint64_t sum = 0;
  for (const auto& [timeline, changes] : versions.changes()) sum += changes;
  return sum;
}

MetadataFile metadata_file_from(const Sketches& sketches, uint64_t timeline) {
  const RunMetadata of_step = run_in_sketch(sketches.save.run, sketches.of_manifest);
  const RunMetadata of_blob = run_in_sketch(sketches.save.run, sketches.of_blob);
  const auto rank = [](const RunMetadata& run) {
    return std::pair(progress_of(run), changes_in(run.versions()));
  };
  const bool takes_blob = sketches.of_manifest.empty() || rank(of_blob) > rank(of_step);
  RunMetadata run = takes_blob ? of_blob : of_step;
  // The manifest's step may never have been committed, and the model have been replaced since.
  if (!takes_blob) take_later_model(run, of_blob);
  if (!takes_blob || run.phase() == RUN_ACTIVE) {
    const bool is_done = last_saved_step(run) == run.definition().steps();
    run.set_phase(is_done ? RUN_DONE : RUN_STOPPED);
    run.set_reason(is_done ? ""
                           : "its metadata was lost, and was rebuilt from its files; `halo resume` goes on");
    run.mutable_costs()->clear_step_seconds();
  }
  run.set_stepping(false);
  run.clear_awaits_disks();
  run.clear_latest_at();
  Metadata own;
  own.set_timeline(timeline);
  own.set_epoch(std::max(sketches.save.epoch, latest_epoch_of(run)));
  count_change(own, run);
  return metadata_file_of_run(own, run, 0);
}

}  // namespace halo
