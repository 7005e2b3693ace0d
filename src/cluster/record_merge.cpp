#include "cluster/record_merge.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <vector>

#include "cluster/branch.hpp"
#include "cluster/id_set.hpp"
#include "cluster/latest_runs.hpp"
#include "cluster/node_table.hpp"
#include "cluster/orders.hpp"

namespace halo {
namespace {

/// Of two histories that have saved the same step, the later command counts: a resume, or an ending. Then
/// the one that has announced more steps does.
auto rank_of(const RunRecord& run) {
  return std::tuple(progress_of(run), run.activation(), run.phase() != RUN_ACTIVE, run.costs().saves());
}

/// A step at which a user had the run end is a result, which the other history may have passed unsaved.
bool ended_as_asked(const RunRecord& run) { return run.phase() != RUN_ACTIVE && run.reason().empty(); }

/// Of several saves of one step, any may be the one whose holders return. See spare_saves.hpp.
void keep_spares(RunRecord& winner, const std::vector<Manifest>& offered, const IsReadable& is_readable) {
  const RunFiles files = RunFiles::of(winner);
  winner.clear_spare_saves();
  if (!files.imported) return;
  std::set<SaveId> kept;
  for (const Manifest& spare : offered) {
    const auto is_alike = [&](const Manifest& save) {
      return save.id.step == spare.id.step && save.digest == spare.digest;
    };
    const auto save = std::ranges::find_if(files.saves, is_alike);
    if (save != files.saves.end() && save->id != spare.id && !is_readable(*save) &&
        kept.insert(spare.id).second)
      winner.add_spare_saves(string_of(spare.serialise()));
  }
}

std::vector<Manifest> all_saves_of(const RunRecord& one, const RunRecord& other) {
  std::vector<Manifest> all;
  for (const RunRecord* run : {&one, &other}) {
    for (const std::string& save : run->saves()) all.push_back(Manifest::parse(view_of(save)));
    for (const std::string& save : run->spare_saves()) all.push_back(Manifest::parse(view_of(save)));
    if (!run->previous_save().empty()) all.push_back(Manifest::parse(view_of(run->previous_save())));
  }
  return all;
}

/// Gives `winner` the saves of `loser` that it would otherwise have to recompute, or would lack.
void take_saves(RunRecord& winner, const RunRecord& loser, const IsReadable& is_readable) {
  RunFiles files = RunFiles::of(winner);
  const RunFiles others = RunFiles::of(loser);
  std::vector<Manifest> offered = others.saves;
  // Then any save may prove to be the only state that is left, also one whose holders have yet to join.
  const bool is_stranded = files.imported && !is_readable(*files.imported) && !files.saves.empty() &&
                           !is_readable(files.saves.back());
  if (is_stranded && others.previous && !offered.empty()) offered.insert(offered.end() - 1, *others.previous);
  for (const Manifest& save : offered) {
    const auto own = std::ranges::lower_bound(files.saves, save.id.step, {},
                                              [](const Manifest& one) { return one.id.step; });
    if (own == files.saves.end()) break;
    if (own->id.step != save.id.step) {
      // Any but the last was kept by an earlier merge.
      if (is_stranded || &save != &offered.back() || ended_as_asked(loser) ||
          keeps(loser.definition(), save.id.step))
        files.saves.insert(own, save);
    } else if (own->digest == save.digest && !is_readable(*own) &&
               (is_readable(save) || save.id.epoch > own->id.epoch)) {
      // A save that was recomputed has superseded the earlier one, and its holders may yet have to join.
      *own = save;
    }
  }
  files.write_to(winner);
  // The winner's last save may have been on disks that were lost with the record.
  if (offered.empty() || files.saves.empty() || offered.back().id.step >= files.saves.back().id.step) return;
  if (!is_readable(files.saves.back()) && is_readable(offered.back()) &&
      !(files.previous && is_readable(*files.previous)))
    winner.set_previous_save(*loser.saves().rbegin());
}

/// Whether the last command that `run` was given counts as later than that of `other`. Of two that did not
/// see each other, a resume on the present branch does, then a stop, and then the higher activation.
bool has_later_command(const RunRecord& run, const RunRecord& other, uint64_t present_branch) {
  if (covers(other.versions(), run.commanded_at())) return false;
  if (covers(run.versions(), other.commanded_at())) return true;
  const auto rank = [&](const RunRecord& one) {
    const bool is_active = one.phase() == RUN_ACTIVE;
    return std::tuple(is_active && one.activated_on() == present_branch, !is_active, one.activation());
  };
  return rank(run) > rank(other);
}

/// The other history may have had the later stop or resume, and with it another last step. A resume undoes no
/// failure and no ending by the model that it never saw, and a result that it never saw is kept.
void take_command(RunRecord& winner, const RunRecord& loser, uint64_t present_branch) {
  if (!has_later_command(loser, winner, present_branch)) return;
  RunDefinition& definition = *winner.mutable_definition();
  const uint64_t steps = asked_steps_of(loser.definition());
  const bool has_seen_command = covers(loser.versions(), winner.commanded_at());
  const bool is_done = winner.phase() == RUN_DONE;
  const bool takes_steps = !definition.has_asked_steps() && steps >= progress_of(winner) &&
                           (loser.phase() == RUN_ACTIVE || has_seen_command || steps > definition.steps());
  if (takes_steps) definition.set_steps(steps);
  if (winner.phase() == RUN_FAILED || (is_done && !takes_steps)) return;
  const bool resumes = loser.phase() == RUN_ACTIVE && takes_steps;
  const bool stops = !resumes && (is_done || (loser.phase() == RUN_STOPPED && ended_as_asked(loser)));
  if (!resumes && !stops) return;
  const std::optional<uint64_t> step = last_saved_step(winner);
  const bool is_unseen_result = is_done || (resumes && ended_as_asked(winner) && !has_seen_command);
  if (is_unseen_result && step && !keeps(definition, *step)) definition.add_keep_steps(*step);
  winner.set_phase(resumes ? RUN_ACTIVE : RUN_STOPPED);
  resumes ? winner.clear_reason() : winner.set_stepping(false);
  *winner.mutable_commanded_at() = loser.commanded_at();
}

/// Whichever history last made the run the latest has done so for both.
void take_activation(RunRecord& winner, const RunRecord& loser, uint64_t present_branch) {
  const auto rank = [&](const RunRecord& run) {
    return std::pair(present_branch != 0 && run.activated_on() == present_branch, run.activation());
  };
  if (rank(loser) > rank(winner)) winner.set_activated_on(loser.activated_on());
  winner.set_activation(std::max(winner.activation(), loser.activation()));
}

/// What a merge needs to know beside the record and the entries.
struct Circumstances {
  uint64_t present_branch = 0;  ///< the record's, before the merge
  const IsReadable& is_readable;
};

void join_histories(const Record& record, RunRecord& own, RunRecord other, const Circumstances& known) {
  if (rank_of(other) > rank_of(own)) own.Swap(&other);
  const std::vector<Manifest> saves = all_saves_of(own, other);
  take_saves(own, other, known.is_readable);
  keep_spares(own, saves, known.is_readable);
  take_command(own, other, known.present_branch);
  take_activation(own, other, known.present_branch);
  join_latest_marks(own, other);
  join(*own.mutable_versions(), other.versions());
  own.set_unlisted_orders(std::max(own.unlisted_orders(), other.unlisted_orders()));
  for (const uint64_t id : other.orders()) note_order(own, id);
  insert(*own.mutable_closed_epochs(), other.closed_epochs());
  for (const uint64_t epoch : other.open_epochs()) {
    if (std::ranges::count(own.open_epochs(), epoch) == 0) own.add_open_epochs(epoch);
  }
  count_change(record, own);
}

void merge_run(Record& record, RunRecord run, const Circumstances& known) {
  erase(*record.mutable_abandoned_uploads(), run.id());
  if (const auto upload = std::ranges::find(record.uploads(), run.id()); upload != record.uploads().end())
    record.mutable_uploads()->erase(upload);
  const auto own = std::ranges::find(*record.mutable_runs(), run.id(), &RunRecord::id);
  if (own == record.mutable_runs()->end()) {
    // In front, so that a run of the record counts as the later of two with the same activation.
    *record.add_runs() = std::move(run);
    auto& runs = *record.mutable_runs();
    std::rotate(runs.begin(), runs.end() - 1, runs.end());
  } else if (covers(run.versions(), own->versions())) {
    *own = std::move(run);
  } else if (!covers(own->versions(), run.versions())) {
    join_histories(record, *own, std::move(run), known);
  }
}

/// What users have begun on `present_branch` is later than all that returns, whatever the numbers say. Such a
/// run is renumbered, so that this also holds at the next repair.
void sort_by_activation(Record& record, uint64_t present_branch) {
  const auto is_of_present_branch = [&](const RunRecord& run) {
    return present_branch != 0 && run.activated_on() == present_branch;
  };
  const auto key_of = [&](const RunRecord& run) {
    return std::pair(is_of_present_branch(run), run.activation());
  };
  std::vector<RunRecord> runs(record.runs().begin(), record.runs().end());
  std::ranges::stable_sort(runs, {}, key_of);
  uint64_t latest = 0;
  for (RunRecord& run : runs) {
    if (is_of_present_branch(run)) {
      run.set_activation(std::max(run.activation(), latest + 1));
      run.set_activated_on(record.branch());
      count_change(record, run);
    }
    latest = std::max(latest, run.activation());
  }
  record.mutable_runs()->Assign(runs.begin(), runs.end());
}

/// The latest of the active runs goes on, and must be the record's last. None does if that one has only just
/// returned, and one begun on this branch has ended. `at_work` was active before the merge, or is 0.
void leave_one_active(Record& record, uint64_t at_work) {
  auto& runs = *record.mutable_runs();
  const auto is_active = [](const RunRecord& run) { return run.phase() == RUN_ACTIVE; };
  const auto latest = std::find_if(runs.rbegin(), runs.rend(), is_active);
  if (latest == runs.rend()) return;
  const RunRecord& last = *runs.rbegin();
  const bool is_superseded = latest->id() != at_work && last.activated_on() == record.branch();
  if (!is_superseded) std::rotate(latest.base() - 1, latest.base(), runs.end());
  const char* const why = is_active(*runs.rbegin()) ? "was active too" : "was the latest";
  for (RunRecord& run : runs) {
    if (!is_active(run) || &run == &*runs.rbegin()) continue;
    run.set_phase(RUN_STOPPED);
    run.set_reason(fmt::format("run {} {} when the record was repaired; `halo resume` goes on",
                               runs.rbegin()->id(), why));
    run.set_stepping(false);
    count_change(record, run);
  }
}

void merge_list(Record& record, const Entry& list) {
  insert(*record.mutable_forgotten(), list.head().forgotten());
  if (list.has_nodes()) merge(*record.mutable_nodes(), list.nodes());
}

}  // namespace

void merge_entries(Record& record, std::span<const Entry> entries, const IsReadable& is_readable,
                   std::mt19937_64& random) {
  const uint64_t present_branch = record.branch();
  const RunRecord* latest = find_run(record);
  const uint64_t at_work = latest != nullptr && latest->phase() == RUN_ACTIVE ? latest->id() : 0;
  for (const Entry& entry : entries) record.set_epoch(std::max(record.epoch(), entry.epoch()));
  // Even a run that has had no epoch may have had one on the branch that was lost.
  record.set_epoch(std::max<uint64_t>(record.epoch(), 1));
  begin_branch(record, random);
  for (const Entry& entry : entries) {
    entry.head().run() == forgotten_list ? merge_list(record, entry)
                                         : merge_run(record, run_in(entry), {present_branch, is_readable});
  }
  auto& runs = *record.mutable_runs();
  const auto is_forgotten = [&](const RunRecord& run) { return contains(record.forgotten(), run.id()); };
  runs.erase(std::remove_if(runs.begin(), runs.end(), is_forgotten), runs.end());
  sort_by_activation(record, present_branch);
  leave_one_active(record, at_work);
}

}  // namespace halo
