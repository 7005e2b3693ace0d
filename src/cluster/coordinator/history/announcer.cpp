#include "cluster/coordinator/history/announcer.hpp"

#include "cluster/coordinator/epochs/deaths.hpp"
#include "cluster/coordinator/history/outline.hpp"
#include "cluster/costs.hpp"

namespace halo {
namespace {

/// Listing a chapter takes about half of this.
constexpr size_t least_chapter_bytes = 256;
/// Recoveries with no save between them are not listed for ever.
constexpr int most_rollbacks_in_a_row = 100;

/// Of all runs but the latest.
size_t earlier_history_bytes(const Record& record) {
  size_t bytes = 0;
  for (int run = 0; run + 1 < record.runs_size(); ++run) {
    for (const Announcement& entry : record.runs(run).history().recent()) bytes += entry.ByteSizeLong();
  }
  return bytes;
}

/// The blob takes the place of the recent announcements, and of the chapters that were merged into it.
void list_chapter(RunRecord& run, const ChapterWriter::Result& written, uint64_t step) {
  History& history = *run.mutable_history();
  const int first = history.chapters_size() - written.merged;
  Announcements content;
  for (int merged = first; merged < history.chapters_size(); ++merged)
    content.MergeFrom(read_outline(history.chapters(merged), step_before_chapter(run, merged)));
  content.mutable_entries()->MergeFrom(history.recent());

  History::Chapter chapter;
  chapter.set_blob(string_of(serialise(written.blob)));
  chapter.set_plain_bytes(written.plain_bytes);
  chapter.set_end(announcements_in(history));
  chapter.set_latest_step(step);
  write_outline(chapter, step_before_chapter(run, first), content.entries());
  history.mutable_chapters()->DeleteSubrange(first, written.merged);
  *history.add_chapters() = std::move(chapter);
  history.clear_recent();
}

}  // namespace

Announcer::Announcer(const Services& services, Custodian& custodian, const Record& record, StoredState state,
                     bool is_last, HoldersPtr holders, Redundancy redundancy, std::function<void()> changed)
    : state_(std::move(state)) {
  // A state with nothing in it has no pieces, and is as safe as the record.
  CopyCount of_nothing{redundancy.copies, redundancy.share_machines ? 1 : redundancy.copies};
  of_nothing.medium = custodian.room().medium;
  if (of_nothing.medium == Medium::shared) of_nothing.most_places = 1;
  const CopyCount copies = state_.manifest.pieces.empty() ? of_nothing : state_.copies;
  SavedStep& saved = *announcement_.mutable_saved() = std::move(state_.pages.told);
  saved.set_step(step());
  saved.set_agents(state_.agents);
  saved.set_digest(state_.manifest.digest.hex());
  saved.set_copies(copies.copies);
  saved.set_machines(copies.places());
  saved.set_storage(static_cast<Storage>(copies.medium));

  const RunRecord& run = *find_run(record);
  move_off_leavers(services, custodian, run, redundancy, changed);
  Announcements chapter;
  *chapter.mutable_entries() = run.history().recent();
  *chapter.add_entries() = announcement_;
  const size_t bytes = chapter.ByteSizeLong();
  // A chapter with no step in it could not be recomputed.
  const bool shares_room = is_last && bytes >= least_chapter_bytes && step() > run.definition().first_step();
  if (bytes + (shares_room ? earlier_history_bytes(record) : 0) <= max_recent_history_bytes) return;
  writer_.emplace(services, custodian, run.history(),
                  ChapterWriter::Order{state_.manifest.id, bytes_of(chapter.SerializeAsString()),
                                       std::move(holders), redundancy},
                  std::move(changed));
}

/// A drain may have begun since the save was planned. If no other machine takes those copies, they count as
/// the node's older ones do, and its drain waits.
void Announcer::move_off_leavers(const Services& services, Custodian& custodian, const RunRecord& run,
                                 Redundancy redundancy, std::function<void()> changed) {
  const HoldersPtr holders = custodian.holders();
  if (std::ranges::none_of(*holders, &Holder::leaving) || !custodian.room().meets(redundancy) ||
      state_.manifest.pieces.empty())
    return;
  std::vector<Piece> pieces = state_.manifest.pieces;
  for (Piece& piece : pieces) custodian.locate(piece);
  if (count_copies(pieces, *holders).meets(redundancy)) return;
  const RunFiles files = custodian.files_of(run);
  if (!files.saves.empty())
    redundancy.used_pairs = std::make_shared<HolderPairs>(pairs_in(files.saves.back().pieces, *holders));
  const auto moved = [this, &custodian, changed = std::move(changed),
                      ordered = services.loop.now()](RepairResult result) {
    custodian.credit(result.pieces, ordered);
    changed();
    moving_.reset();
  };
  moving_ = services.vault.repair(std::move(pieces), holders, redundancy, moved);
}

void Announcer::apply(RunRecord& run, bool keeps_previous) const {
  run.clear_previous_save();
  if (run.has_last_saved() && !keeps(run.definition(), run.last_saved().step())) {
    if (keeps_previous) run.set_previous_save(*run.saves().rbegin());
    run.mutable_saves()->RemoveLast();
  }
  run.add_saves(string_of(state_.manifest.serialise()));

  *run.mutable_history()->add_recent() = announcement_;
  if (writer_) list_chapter(run, writer_->result().value(), step());
  *run.mutable_last_saved() = announcement_.saved();
  run.mutable_last_saved()->clear_ledger();
  *run.mutable_ownership() = state_.ownership;
  add_costs(*run.mutable_costs(), state_.pages.costs);
  run.clear_unexplained_faults();
  excuse_deaths(run, state_.manifest.id.epoch - 1, step());
}

void announce_rollback(RunRecord& run, uint64_t from_step, const std::string& reason) {
  if (rollbacks_in_a_row(run.history()) >= most_rollbacks_in_a_row) return;
  Rollback& rollback = *run.mutable_history()->add_recent()->mutable_recovery();
  rollback.set_from_step(from_step);
  rollback.set_reason(fit_for_record(reason));
}

}  // namespace halo
