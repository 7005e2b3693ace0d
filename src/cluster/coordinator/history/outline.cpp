#include "cluster/coordinator/history/outline.hpp"

namespace halo {

uint64_t step_before_chapter(const RunRecord& run, int chapter) {
  return chapter == 0 ? run.definition().first_step() : run.history().chapters(chapter - 1).latest_step();
}

void write_outline(History::Chapter& chapter, uint64_t step,
                   const google::protobuf::RepeatedPtrField<Announcement>& entries) {
  History::Passage* passage = nullptr;
  for (const Announcement& entry : entries) {
    if (entry.has_recovery()) {
      *chapter.add_outline()->mutable_recovery() = entry.recovery();
      passage = nullptr;
      continue;
    }
    const SavedStep& saved = entry.saved();
    const uint64_t interval = saved.step() - std::exchange(step, saved.step());
    if (!passage || passage->interval() != interval || passage->copies() != saved.copies() ||
        passage->machines() != saved.machines() || passage->storage() != saved.storage()) {
      passage = chapter.add_outline();
      passage->set_interval(interval);
      passage->set_copies(saved.copies());
      passage->set_machines(saved.machines());
      passage->set_storage(saved.storage());
    }
    passage->set_saves(passage->saves() + 1);
  }
}

Announcements read_outline(const History::Chapter& chapter, uint64_t step) {
  Announcements content;
  for (const History::Passage& passage : chapter.outline()) {
    if (passage.has_recovery()) *content.add_entries()->mutable_recovery() = passage.recovery();
    for (uint32_t save = 0; save < passage.saves(); ++save) {
      SavedStep& saved = *content.add_entries()->mutable_saved();
      saved.set_step(step += passage.interval());
      saved.set_copies(passage.copies());
      saved.set_machines(passage.machines());
      saved.set_storage(passage.storage());
    }
  }
  return content;
}

}  // namespace halo
