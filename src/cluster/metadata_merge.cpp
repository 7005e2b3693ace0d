#include "cluster/metadata_merge.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <vector>

#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/node_table.hpp"
#include "cluster/orders.hpp"
#include "cluster/timeline.hpp"
#include "cluster/upgrades.hpp"

namespace halo {
namespace {

/// Of two histories that have saved the same step, the later command counts: a resume, or an ending. Then
/// the one that has announced more steps does. One that was rebuilt from a sketch has no times of steps, and
/// knows least.
auto rank_of(const RunMetadata& run) {
  return std::tuple(progress_of(run), !run.costs().step_seconds().empty(), run.activation(),
                    run.phase() != RUN_ACTIVE, run.costs().saves());
}

/// A step at which a user had the run end is a result, which the other history may have passed unsaved.
bool ended_as_asked(const RunMetadata& run) { return run.phase() != RUN_ACTIVE && run.reason().empty(); }

/// Two histories differ at a step only if the model is impure.
bool may_be_alike(const SaveId& one, const SaveId& other, const FindState& find) {
  const std::string first = find(one).digest, second = find(other).digest;
  return one.step == other.step && (first == second || first.empty() || second.empty());
}

/// Of several saves of one step, any may be the safest, or the one whose replicas return. See
/// spare_saves.hpp.
void keep_spares(RunMetadata& winner, const std::vector<SaveId>& offered, const FindState& find) {
  const std::vector<SaveId> saves = saves_of(winner);
  std::set<SaveId> spares;
  for (const SaveId& spare : offered) {
    const auto save = std::ranges::lower_bound(saves, spare.step, {}, &SaveId::step);
    if (save != saves.end() && *save != spare && may_be_alike(*save, spare, find)) spares.insert(spare);
  }
  set_spares(winner, {spares.begin(), spares.end()});
}

/// Gives `winner` the saves of `loser` that it would otherwise have to recompute, or would lack.
void take_saves(RunMetadata& winner, const RunMetadata& loser, const FindState& find) {
  const auto is_whole = [&](const std::optional<SaveId>& state) { return state && find(*state).is_whole; };
  std::vector<SaveId> saves = saves_of(winner), offered = saves_of(loser);
  // Then any save may prove to be the only state that is left, also one whose replicas have yet to join.
  const bool is_stranded =
      winner.has_imported() && !is_whole(import_of(winner)) && !saves.empty() && !is_whole(saves.back());
  if (is_stranded && loser.has_previous_save() && !offered.empty())
    offered.insert(offered.end() - 1, *previous_save_of(loser));
  for (const SaveId& save : offered) {
    const auto own = std::ranges::lower_bound(saves, save.step, {}, &SaveId::step);
    if (own == saves.end()) break;
    if (own->step != save.step) {
      // Any but the last was kept by an earlier merge.
      if (is_stranded || &save != &offered.back() || ended_as_asked(loser) ||
          keeps(loser.definition(), save.step))
        saves.insert(own, save);
    } else if (may_be_alike(*own, save, find) && !is_whole(*own) &&
               (is_whole(save) || save.epoch > own->epoch)) {
      // A save that was recomputed has superseded the earlier one, and its replicas may yet have to join.
      *own = save;
    }
  }
  set_saves(winner, saves);
  if (last_save_of(winner) == last_save_of(loser)) winner.set_last_manifest(loser.last_manifest());

  // The winner's last save may have been on disks that were lost with the metadata.
  if (offered.empty() || saves.empty() || offered.back().step >= saves.back().step) return;
  if (!is_whole(saves.back()) && is_whole(offered.back()) && !is_whole(previous_save_of(winner)))
    set_previous_save(winner, offered.back());
}

/// The winner's history may lack the loser's steps. If one is recomputed, it must be checked all the same.
void take_digests(RunMetadata& winner, const std::vector<SaveId>& own_saves, const RunMetadata& loser,
                  const FindState& find) {
  std::map<uint64_t, std::string> told(loser.merged_digests().begin(), loser.merged_digests().end());
  for (const RunEvent& event : loser.history().recent()) {
    if (event.has_saved()) told[event.saved().step()] = event.saved().digest();
  }
  for (const SaveId& save : saves_of(winner)) {
    if (std::ranges::binary_search(own_saves, save.step, {}, &SaveId::step)) continue;
    const std::string digest = told.contains(save.step) ? told.at(save.step) : find(save).digest;
    if (!digest.empty()) (*winner.mutable_merged_digests())[save.step] = digest;
  }
}

/// Whether the last command that `run` was given counts as later than that of `other`. Of two that did not
/// see each other, a resume on the present timeline does, then a stop, and then the higher activation.
bool has_later_command(const RunMetadata& run, const RunMetadata& other, uint64_t present_timeline) {
  if (covers(other.versions(), run.commanded_at())) return false;
  if (covers(run.versions(), other.commanded_at())) return true;
  const auto rank = [&](const RunMetadata& one) {
    const bool is_active = one.phase() == RUN_ACTIVE;
    return std::tuple(is_active && one.activated_on() == present_timeline, !is_active, one.activation());
  };
  return rank(run) > rank(other);
}

/// The other history may have had the later stop or resume, and with it another last step. A resume undoes no
/// failure and no ending by the model that it never saw, and a result that it never saw is kept.
void take_command(RunMetadata& winner, const RunMetadata& loser, uint64_t present_timeline) {
  if (!has_later_command(loser, winner, present_timeline)) return;
  RunDefinition& definition = *winner.mutable_definition();
  const uint64_t steps = asked_steps_of(loser.definition());
  const bool has_seen_command = covers(loser.versions(), winner.commanded_at());
  const bool is_done = winner.phase() == RUN_DONE;
  const bool takes_steps = !definition.has_asked_steps() && steps >= progress_of(winner) &&
                           (loser.phase() == RUN_ACTIVE || has_seen_command || steps > definition.steps());
  if (takes_steps) definition.set_steps(steps);
  if (winner.phase() == RUN_FAILED || (is_done && !takes_steps)) return;
  const bool resumes = loser.phase() == RUN_ACTIVE && takes_steps;
  const bool is_past_last_step = loser.phase() == RUN_ACTIVE && steps < progress_of(winner);
  const bool stops = !resumes && (is_done || ended_as_asked(loser) || is_past_last_step);
  if (!resumes && !stops) return;
  const std::optional<uint64_t> step = last_saved_step(winner);
  const bool is_unseen_result = is_done || (resumes && ended_as_asked(winner) && !has_seen_command);
  if (is_unseen_result && step && !keeps(definition, *step)) definition.add_keep_steps(*step);
  winner.set_phase(resumes ? RUN_ACTIVE : RUN_STOPPED);
  resumes ? winner.clear_reason() : winner.set_stepping(false);
  *winner.mutable_commanded_at() = loser.commanded_at();
}

/// Whichever history last made the run the latest has done so for both.
void take_activation(RunMetadata& winner, const RunMetadata& loser, uint64_t present_timeline) {
  const auto rank = [&](const RunMetadata& run) {
    return std::pair(present_timeline != 0 && run.activated_on() == present_timeline, run.activation());
  };
  if (rank(loser) > rank(winner)) winner.set_activated_on(loser.activated_on());
  winner.set_activation(std::max(winner.activation(), loser.activation()));
}

/// What a merge needs to know beside the metadata and the metadata files.
struct Circumstances {
  uint64_t present_timeline = 0;  ///< the metadata's, before the merge
  const FindState& find;
};

void join_histories(const Metadata& metadata, RunMetadata& own, RunMetadata other,
                    const Circumstances& known) {
  if (rank_of(other) > rank_of(own)) own.Swap(&other);
  own.clear_last_told();  // The other history may have told of more.
  take_later_model(own, other);
  std::vector<SaveId> saves = all_saves_of(own);
  std::ranges::copy(all_saves_of(other), std::back_inserter(saves));
  const std::map<std::optional<SaveId>, std::string> announced{
      {last_save_of(own), own.last_saved().digest()}, {last_save_of(other), other.last_saved().digest()}};
  const auto find = [&](const SaveId& state) {
    StateOnNodes found = known.find(state);
    if (found.digest.empty() && announced.contains(state)) found.digest = announced.at(state);
    return found;
  };
  own.mutable_manifests()->MergeFrom(other.manifests());
  const std::vector<SaveId> own_saves = saves_of(own);
  take_saves(own, other, find);
  take_digests(own, own_saves, other, find);
  keep_spares(own, saves, find);
  if (own.has_recording()) {
    const SegmentList before = own.recording();
    take_lacking(*own.mutable_recording(), other.recording(), own.id(),
                 [&](const SaveId& id) { return find(id).is_whole; });
    spare_displaced_segments(own, before);
    spare_displaced_segments(own, other.recording());
  }
  take_command(own, other, known.present_timeline);
  take_activation(own, other, known.present_timeline);
  join_latest_marks(own, other);
  own.mutable_disputed_nodes()->insert(other.disputed_nodes().begin(), other.disputed_nodes().end());
  join(*own.mutable_versions(), other.versions());
  own.set_unlisted_orders(std::max(own.unlisted_orders(), other.unlisted_orders()));
  for (const uint64_t id : other.orders()) note_order(own, id);
  insert(*own.mutable_closed_epochs(), other.closed_epochs());
  for (const uint64_t epoch : other.open_epochs()) {
    if (std::ranges::count(own.open_epochs(), epoch) == 0) own.add_open_epochs(epoch);
  }
  count_change(metadata, own);
}

void merge_run(Metadata& metadata, RunMetadata run, const Circumstances& known) {
  erase(*metadata.mutable_abandoned_uploads(), run.id());
  if (const auto upload = std::ranges::find(metadata.uploads(), run.id()); upload != metadata.uploads().end())
    metadata.mutable_uploads()->erase(upload);
  const auto own = std::ranges::find(*metadata.mutable_runs(), run.id(), &RunMetadata::id);
  if (own == metadata.mutable_runs()->end()) {
    // In front, so that a run of the metadata counts as the later of two with the same activation.
    *metadata.add_runs() = std::move(run);
    auto& runs = *metadata.mutable_runs();
    std::rotate(runs.begin(), runs.end() - 1, runs.end());
  } else if (covers(run.versions(), own->versions())) {
    *own = std::move(run);
  } else if (!covers(own->versions(), run.versions())) {
    join_histories(metadata, *own, std::move(run), known);
  }
}

/// What users have begun on `present_timeline` is later than all that returns, whatever the numbers say. Such
/// a run is renumbered, so that this also holds at the next repair.
void sort_by_activation(Metadata& metadata, uint64_t present_timeline) {
  const auto is_of_present_timeline = [&](const RunMetadata& run) {
    return present_timeline != 0 && run.activated_on() == present_timeline;
  };
  const auto key_of = [&](const RunMetadata& run) {
    return std::pair(is_of_present_timeline(run), run.activation());
  };
  std::vector<RunMetadata> runs(metadata.runs().begin(), metadata.runs().end());
  std::ranges::stable_sort(runs, {}, key_of);
  uint64_t latest = 0;
  for (RunMetadata& run : runs) {
    if (is_of_present_timeline(run)) {
      run.set_activation(std::max(run.activation(), latest + 1));
      run.set_activated_on(metadata.timeline());
      count_change(metadata, run);
    }
    latest = std::max(latest, run.activation());
  }
  metadata.mutable_runs()->Assign(runs.begin(), runs.end());
}

/// The latest of the active runs goes on, and must be the metadata's last. None does if that one has only
/// just returned, and one begun on this timeline has ended. `at_work` was active before the merge, or is 0.
void leave_one_active(Metadata& metadata, uint64_t at_work) {
  auto& runs = *metadata.mutable_runs();
  const auto is_active = [](const RunMetadata& run) { return run.phase() == RUN_ACTIVE; };
  const auto latest = std::find_if(runs.rbegin(), runs.rend(), is_active);
  if (latest == runs.rend()) return;
  const RunMetadata& last = *runs.rbegin();
  const bool is_superseded = latest->id() != at_work && last.activated_on() == metadata.timeline();
  if (!is_superseded) std::rotate(latest.base() - 1, latest.base(), runs.end());
  const char* const why = is_active(*runs.rbegin()) ? "was active too" : "was the latest";
  for (RunMetadata& run : runs) {
    if (!is_active(run) || &run == &*runs.rbegin()) continue;
    run.set_phase(RUN_STOPPED);
    run.set_reason(fmt::format("run {} {} when the metadata was repaired; `halo resume` goes on",
                               runs.rbegin()->id(), why));
    run.set_stepping(false);
    count_change(metadata, run);
  }
}

void merge_list(Metadata& metadata, const MetadataFile& list) {
  insert(*metadata.mutable_forgotten(), list.head().forgotten());
  if (list.has_nodes()) merge(*metadata.mutable_nodes(), list.nodes());
}

}  // namespace

void merge_metadata_files(Metadata& metadata, std::span<const MetadataFile> metadata_files,
                          const FindState& find, std::mt19937_64& random) {
  const uint64_t present_timeline = metadata.timeline();
  const RunMetadata* latest = find_run(metadata);
  const uint64_t at_work = latest != nullptr && latest->phase() == RUN_ACTIVE ? latest->id() : 0;
  for (const MetadataFile& metadata_file : metadata_files)
    metadata.set_epoch(std::max(metadata.epoch(), metadata_file.epoch()));
  // Even a run that has had no epoch may have had one on the timeline that was lost.
  metadata.set_epoch(std::max<uint64_t>(metadata.epoch(), 1));
  begin_timeline(metadata, random);
  for (const MetadataFile& metadata_file : metadata_files) {
    metadata_file.head().run() == forgotten_list
        ? merge_list(metadata, metadata_file)
        : merge_run(metadata, run_in(metadata_file), {present_timeline, find});
  }
  auto& runs = *metadata.mutable_runs();
  const auto is_forgotten = [&](const RunMetadata& run) { return contains(metadata.forgotten(), run.id()); };
  runs.erase(std::remove_if(runs.begin(), runs.end(), is_forgotten), runs.end());
  sort_by_activation(metadata, present_timeline);
  leave_one_active(metadata, at_work);
}

}  // namespace halo
