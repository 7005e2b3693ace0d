#include "cluster/coordinator/history/outline.hpp"

namespace halo {

uint64_t step_before_log_segment(const RunMetadata& run, int log_segment) {
  return log_segment == 0 ? run.definition().first_step()
                          : run.history().log_segments(log_segment - 1).latest_step();
}

void write_outline(History::LogSegment& log_segment, uint64_t step,
                   const google::protobuf::RepeatedPtrField<RunEvent>& events) {
  History::Passage* passage = nullptr;
  for (const RunEvent& event : events) {
    if (event.has_recovery()) {
      *log_segment.add_outline()->mutable_recovery() = event.recovery();
      passage = nullptr;
      continue;
    }
    const SavedStep& saved = event.saved();
    const uint64_t interval = saved.step() - std::exchange(step, saved.step());
    if (!passage || passage->interval() != interval || passage->copies() != saved.copies() ||
        passage->machines() != saved.machines() || passage->storage() != saved.storage()) {
      passage = log_segment.add_outline();
      passage->set_interval(interval);
      passage->set_copies(saved.copies());
      passage->set_machines(saved.machines());
      passage->set_storage(saved.storage());
    }
    passage->set_saves(passage->saves() + 1);
  }
}

RunEvents read_outline(const History::LogSegment& log_segment, uint64_t step) {
  RunEvents content;
  for (const History::Passage& passage : log_segment.outline()) {
    if (passage.has_recovery()) *content.add_events()->mutable_recovery() = passage.recovery();
    for (uint32_t save = 0; save < passage.saves(); ++save) {
      SavedStep& saved = *content.add_events()->mutable_saved();
      saved.set_step(step += passage.interval());
      saved.set_copies(passage.copies());
      saved.set_machines(passage.machines());
      saved.set_storage(passage.storage());
    }
  }
  return content;
}

void list_log_segment(RunMetadata& run, const Shard& blob, uint64_t plain_bytes, int merged, uint64_t step) {
  History& history = *run.mutable_history();
  const int first = history.log_segments_size() - merged;
  RunEvents content;
  for (int old = first; old < history.log_segments_size(); ++old)
    content.MergeFrom(read_outline(history.log_segments(old), step_before_log_segment(run, old)));
  content.mutable_events()->MergeFrom(history.recent());

  History::LogSegment log_segment;
  log_segment.set_blob(string_of(serialise(blob)));
  log_segment.set_plain_bytes(plain_bytes);
  log_segment.set_end(events_in(history));
  log_segment.set_latest_step(step);
  write_outline(log_segment, step_before_log_segment(run, first), content.events());
  history.mutable_log_segments()->DeleteSubrange(first, merged);
  *history.add_log_segments() = std::move(log_segment);
  history.clear_recent();
}

uint32_t told_places(const History::LogSegment& log_segment) {
  uint32_t places = 0;
  for (const History::Passage& passage : log_segment.outline()) {
    if (!passage.has_recovery()) places = passage.storage() == STORAGE_MEMORY ? 0 : passage.machines();
  }
  return places;
}

uint32_t told_places_at(const RunMetadata& run, uint64_t step) {
  const auto& listed = run.history().log_segments();
  const auto found = std::ranges::lower_bound(listed, step, {}, &History::LogSegment::latest_step);
  RunEvents older;
  if (found != listed.end())
    older = read_outline(*found, step_before_log_segment(run, static_cast<int>(found - listed.begin())));
  for (const RunEvent& event : found != listed.end() ? older.events() : run.history().recent()) {
    if (event.has_saved() && event.saved().step() >= step) return told_places(event.saved());
  }
  return told_places(run.last_saved());
}

}  // namespace halo
