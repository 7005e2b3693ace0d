#include "cluster/coordinator/epochs/crew_chooser.hpp"

#include "cluster/memory.hpp"

namespace halo {
namespace {

double budget_of(const Member* member) {
  return static_cast<double>(memory_budget(member->status().memory_limit_bytes()));
}

struct Cut {
  double least_budget = 0;  ///< smaller nodes are left out
  double room = 0;
};

/// Leaves out as few as gives the room that is needed, or else as gives the most.
Cut cut_for(const Crew& crew, double room_needed) {
  std::vector<double> budgets(crew.nodes.size());
  std::ranges::transform(crew.nodes, budgets.begin(), budget_of);
  std::ranges::sort(budgets, std::greater());
  Cut best;
  for (size_t nodes = budgets.size(); nodes >= crew.redundancy.copies; --nodes) {
    const double room = static_cast<double>(nodes) * budgets[nodes - 1];
    if (room > best.room) best = {budgets[nodes - 1], room};
    if (best.room >= room_needed) break;
  }
  return best;
}

double room_of(const Crew& crew) { return cut_for(crew, 0).room; }

}  // namespace

Crew CrewChooser::choose(const RunDefinition& definition) {
  left_out_.clear();
  Crew everyone = choose_crew(roster_, definition);
  if (everyone_at_ == roster_.version() || !everyone.lack.empty()) return everyone;

  for (const Member* member : everyone.nodes) {
    const auto term = probation_.term_of(member->name(), member->joined, services_.loop.now());
    if (!term) continue;
    left_out_[member->name()] = fmt::format(
        "it or its links keep failing; it gets work again once it has lasted {:.0f} s", seconds_of(*term));
  }
  const auto is_left_out = [this](const std::string& node) { return left_out_.contains(node); };
  const Crew sound = choose_crew(roster_, definition, is_left_out);
  Cut cut = cut_for(sound, room_needed_);
  const Cut of_everyone = cut_for(everyone, room_needed_);
  const bool sound_have_room = cut.room >= std::min(room_needed_, of_everyone.room);
  if (!sound_have_room) cut = of_everyone;
  if (!sound_have_room || sound.nodes.size() == everyone.nodes.size()) left_out_.clear();

  for (const Member* member : everyone.nodes) {
    if (budget_of(member) < cut.least_budget)
      left_out_.try_emplace(member->name(), "it has too little memory for its share of this run");
  }
  Crew crew = choose_crew(roster_, definition, is_left_out);
  if (crew.nodes.size() == everyone.nodes.size()) left_out_.clear();
  return crew;
}

std::string CrewChooser::why_left_out(const std::string& node) const {
  const auto found = left_out_.find(node);
  return found == left_out_.end() ? "" : found->second;
}

void CrewChooser::expect_equal_boxes(const Ownership& old) {
  for (const uint64_t bytes : old.memory_bytes())
    room_needed_ = std::max(room_needed_, static_cast<double>(bytes) * old.memory_bytes_size());
}

void CrewChooser::note_launch(const Crew& crew) {
  room_launched_ = room_of(crew);
  for (const Member* member : crew.nodes)
    probation_.note_work(member->name(), member->joined, services_.loop.now());
}

bool CrewChooser::note_shortage(const RunDefinition& definition) {
  constexpr double least_gain = 1.1;
  room_needed_ = std::max(room_needed_, least_gain * room_launched_);
  return room_of(choose(definition)) > room_launched_;
}

void CrewChooser::forget_run() {
  room_needed_ = 0;
  everyone_at_.reset();
  left_out_.clear();
}

}  // namespace halo
