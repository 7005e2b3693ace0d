#include "cluster/coordinator/history/draft.hpp"

#include "cluster/coordinator/history/outline.hpp"

namespace halo {

Draft::Draft(const RunMetadata& run, Gap gap) : run_(run.id()), gap_(std::move(gap)), step_(gap_.step) {
  if (gap_.log_segment) {
    step_ = step_before_log_segment(run, *gap_.log_segment);
    content_ = read_outline(run.history().log_segments(*gap_.log_segment), step_);
  } else {
    content_.add_events()->mutable_saved()->set_step(step_);
    if (gap_.recorded_from) step_ = std::max(*gap_.recorded_from, run.definition().first_step() + 1) - 1;
  }
  skip_recoveries();
}

Draft::Draft(Gap gap, const TrialSteps& trial)
    : run_(trial.run), gap_(std::move(gap)), trial_(trial), step_(trial.from) {
  content_.add_events()->mutable_saved()->set_step(trial.to);
}

void Draft::skip_recoveries() {
  while (!is_complete() && content_.events(next_).has_recovery()) ++next_;
}

bool Draft::can_follow(uint64_t step) const {
  return step <= step_ && !is_complete() && step < content_.events(next_).saved().step();
}

RunMetadata Draft::as_run(const RunMetadata& run) const {
  RunMetadata replay;
  replay.set_id(run.id());
  replay.set_model(run.model());
  if (run.has_imported()) *replay.mutable_imported() = run.imported();
  std::vector<SaveId> saves = saves_of(run);
  // It is later than any other save that a replay can start from.
  if (run.has_previous_save()) saves.push_back(*previous_save_of(run));
  std::erase_if(saves, [this](const SaveId& save) { return !can_follow(save.step); });
  set_saves(replay, saves);
  RunDefinition& definition = *replay.mutable_definition() = run.definition();
  definition.set_steps(trial_ ? trial_->to : gap_.step);
  definition.set_save_every(0);
  definition.clear_keep_every();
  definition.clear_keep_steps();
  definition.clear_wait_for_nodes();
  for (int event = next_; event < content_.events_size(); ++event) {
    if (content_.events(event).has_saved()) definition.add_keep_steps(content_.events(event).saved().step());
  }
  return replay;
}

void Draft::take(StoredState& state) {
  const SavedStep told = std::exchange(state.pages, {}).told;
  const uint64_t step = state.manifest.id.step;
  SavedStep& saved = *content_.mutable_events(next_)->mutable_saved();
  for (const LedgerRow& row : told.ledger()) {
    if (row.step() <= step_) continue;
    if (saved.ledger().empty()) *saved.mutable_observables() = told.observables();
    *saved.add_ledger() = row;
  }
  step_ = std::max(step_, step);
  if (step != saved.step()) return;
  saved.set_agents(state.agents);
  saved.set_digest(state.manifest.digest.hex());
  ++next_;
  skip_recoveries();
}

Bytes Draft::bytes() const { return bytes_of(content_.SerializeAsString()); }

bool Draft::has_lost_checksum() const {
  const std::string name = parse_shard(view_of(gap_.listing)).name;
  return blob_name(id_in_name(name).value_or(SaveId{}), bytes()) == name;
}

}  // namespace halo
