#include "job/series.hpp"

#include <algorithm>

namespace halo::job {

std::optional<uint64_t> Series::head() const {
  const auto is_unproven = [&](uint64_t step) {
    return step > start && (lacks_kept(step) || !archives.at(step));
  };
  const auto gap = std::find_if(kept.lower_bound(linked.value_or(0)), kept.end(), is_unproven);
  const auto beyond = gap == kept.end() ? archives.end() : archives.upper_bound(*gap);
  return beyond == archives.begin() ? linked
                                    : std::max<std::optional<uint64_t>>(linked, std::prev(beyond)->first);
}

Task Series::removal() const {
  Task task{.kind = Task::remove};
  const std::optional<uint64_t> next_linked = head();
  for (const auto& [step, is_checked] : archives) {
    const uint64_t heir = linked && step <= *linked ? *linked : archives.rbegin()->first;
    if (step == heir || step == next_linked || kept.contains(step) || results.contains(step)) continue;
    if (!archives.at(heir) || task.step.value_or(heir) != heir) continue;
    task.step = heir;
    task.steps.push_back(step);
  }
  return task;
}

void Series::note_gone(uint64_t step) {
  archives.erase(step);
  staying.erase(step);
  if (step == linked) link_before(step);
}

std::optional<uint64_t> Series::periodic() const {
  if (archives.empty()) return std::nullopt;
  const uint64_t step = archives.rbegin()->first;
  return kept.contains(step) || results.contains(step) ? std::nullopt : std::optional(step);
}

void Series::link_before(uint64_t step) {
  const auto later = archives.lower_bound(step);
  linked = later == archives.begin() ? start : std::prev(later)->first;
  must_link = true;
}

}  // namespace halo::job
