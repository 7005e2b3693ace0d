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

}  // namespace halo
