#include "cluster/coordinator/history/announcer.hpp"

#include <numeric>

#include "cluster/coordinator/epochs/deaths.hpp"
#include "cluster/coordinator/history/outline.hpp"
#include "cluster/costs.hpp"

namespace halo {
namespace {

/// Listing a log segment takes about half of this.
constexpr size_t least_log_segment_bytes = 256;
/// Recoveries with no save between them are not listed for ever.
constexpr int most_rollbacks_in_a_row = 100;

/// Of all runs but the latest.
size_t earlier_history_bytes(const Metadata& metadata) {
  size_t bytes = 0;
  for (int run = 0; run + 1 < metadata.runs_size(); ++run) {
    for (const RunEvent& event : metadata.runs(run).history().recent()) bytes += event.ByteSizeLong();
  }
  return bytes;
}

/// The blob takes the place of the recent events, and of the log segments that were merged into it.
void list_log_segment(RunMetadata& run, const LogSegmentWriter::Result& written, uint64_t step) {
  History& history = *run.mutable_history();
  const int first = history.log_segments_size() - written.merged;
  RunEvents content;
  for (int merged = first; merged < history.log_segments_size(); ++merged)
    content.MergeFrom(read_outline(history.log_segments(merged), step_before_log_segment(run, merged)));
  content.mutable_events()->MergeFrom(history.recent());

  History::LogSegment log_segment;
  log_segment.set_blob(string_of(serialise(written.blob)));
  log_segment.set_plain_bytes(written.plain_bytes);
  log_segment.set_end(events_in(history));
  log_segment.set_latest_step(step);
  write_outline(log_segment, step_before_log_segment(run, first), content.events());
  history.mutable_log_segments()->DeleteSubrange(first, written.merged);
  *history.add_log_segments() = std::move(log_segment);
  history.clear_recent();
}

}  // namespace

Announcer::Announcer(const Services& services, ReplicaIndex& replica_index, const Metadata& metadata,
                     StoredState state, bool is_last, ReplicasPtr replicas, Redundancy redundancy,
                     std::function<void()> changed)
    : state_(std::move(state)),
      manifest_writer_(services, replica_index, state_.manifest, state_.ownership, replicas, redundancy,
                       changed) {
  // A state with nothing in it has no shards, and is as safe as the metadata.
  CopyCount of_nothing{redundancy.copies, redundancy.share_machines ? 1 : redundancy.copies};
  CopyCounter everywhere;
  for (const Replica& replica : *replicas) {
    if (!replica.leaving) everywhere.add({}, replica.medium);
  }
  of_nothing.medium = everywhere.count().medium;
  if (of_nothing.medium == Medium::shared) of_nothing.most_places = 1;
  const CopyCount copies = state_.manifest.shards.empty() ? of_nothing : state_.copies;
  SavedStep& saved = *event_.mutable_saved() = std::move(state_.pages.told);
  saved.set_step(step());
  saved.set_agents(state_.agents);
  saved.set_digest(state_.manifest.digest.hex());
  saved.set_copies(copies.copies);
  saved.set_machines(copies.places());
  saved.set_storage(static_cast<Storage>(copies.medium));

  const RunMetadata& run = *find_run(metadata);
  RunEvents log_segment;
  *log_segment.mutable_events() = run.history().recent();
  *log_segment.add_events() = event_;
  const size_t bytes = log_segment.ByteSizeLong();
  // A log segment with no step in it could not be recomputed.
  const bool shares_room =
      is_last && bytes >= least_log_segment_bytes && step() > run.definition().first_step();
  if (bytes + (shares_room ? earlier_history_bytes(metadata) : 0) <= max_recent_history_bytes) return;
  writer_.emplace(services, replica_index, run.history(),
                  LogSegmentWriter::Order{state_.manifest.id, bytes_of(log_segment.SerializeAsString()),
                                          std::move(replicas), redundancy},
                  std::move(changed));
}

std::string Announcer::failure() const {
  if (const std::string& failure = manifest_writer_.failure().value(); !failure.empty())
    return "the manifest was not stored: " + failure;
  const std::string failure = writer_ ? writer_->result().value().failure : "";
  return failure.empty() ? "" : "the history was not stored: " + failure;
}

void Announcer::apply(RunMetadata& run, bool keeps_previous) const {
  run.clear_previous_save();
  std::vector<SaveId> saves = saves_of(run);
  if (!saves.empty() && !keeps(run.definition(), saves.back().step)) {
    if (keeps_previous) set_previous_save(run, saves.back());
    saves.pop_back();
  }
  saves.push_back(state_.manifest.id);
  set_saves(run, saves);
  run.set_last_manifest(manifest_writer_.blob());

  *run.mutable_history()->add_recent() = event_;
  if (writer_) list_log_segment(run, writer_->result().value(), step());
  *run.mutable_last_saved() = event_.saved();
  run.mutable_last_saved()->clear_ledger();
  const auto& memory_bytes = state_.ownership.memory_bytes();
  run.set_saved_memory_bytes(std::reduce(memory_bytes.begin(), memory_bytes.end()));
  add_costs(*run.mutable_costs(), state_.pages.costs);
  run.clear_unexplained_faults();
  excuse_deaths(run, state_.manifest.id.epoch - 1, step());
}

void announce_rollback(RunMetadata& run, uint64_t from_step, const std::string& reason) {
  if (rollbacks_in_a_row(run.history()) >= most_rollbacks_in_a_row) return;
  Rollback& rollback = *run.mutable_history()->add_recent()->mutable_recovery();
  rollback.set_from_step(from_step);
  rollback.set_reason(fit_for_metadata(reason));
}

}  // namespace halo
