#include "job/attempts.hpp"

#include <algorithm>
#include <utility>

namespace halo::job {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_pause = 1s;
constexpr Duration longest_pause = 16s;

Duration doubled(Duration time, int times) { return time * (1 << std::min(times, 10)); }

}  // namespace

void Attempts::begin_round(Duration now, Duration longest_stall) {
  now_ = now;
  for (const auto& [number, one] : std::map(running_)) {
    const Key key = key_of(one.task);
    const int hangs = failures_.contains(key) ? failures_[key].hangs : 0;
    if (!one.task.works_on_files() || now - one.progressed <= doubled(longest_stall, hangs)) continue;
    finish(number, {.failure = hung_text}, now);
    ++failures_[key].hangs;
  }
  for (auto& [key, failures] : failures_) failures.is_wanted = false;
}

bool Attempts::want(Task task, bool may_begin) {
  if (const auto failed = failures_.find(key_of(task)); failed != failures_.end()) {
    Failures& failures = failed->second;
    failures.is_wanted = true;
    if (now_ < failures.last + std::min(doubled(first_pause, failures.count - 1), longest_pause))
      return false;
  }
  if (last_failures_.contains(task.kind) && now_ < last_failures_[task.kind] + first_pause) return false;
  if (!may_begin || running(task.kind) != nullptr) return true;
  task.number = ++last_number_;
  running_[task.number] = {task, now_, now_};
  begun_.push_back(std::move(task));
  return true;
}

std::vector<Task> Attempts::end_round() {
  std::erase_if(failures_, [](const auto& entry) { return !entry.second.is_wanted; });
  return std::exchange(begun_, {});
}

void Attempts::note_progress(uint64_t number, Duration now) {
  if (is_running(number)) running_[number].progressed = now;
}

void Attempts::finish(uint64_t number, const Outcome& outcome, Duration now) {
  const Task task = std::move(running_.extract(number).mapped().task);
  if (outcome.failure.empty()) {
    failures_.erase(key_of(task));
    return;
  }
  Failures& failures =
      failures_.try_emplace(key_of(task), Failures{.task = task, .first = now}).first->second;
  failures.text = outcome.failure;
  failures.last = last_failures_[task.kind] = now;
  ++failures.count;
  failures.first_of_nodes = failures.first_of_nodes.value_or(now);
  failures.first_of_folder = failures.first_of_folder.value_or(now);
  (outcome.is_fault_of_nodes ? failures.first_of_folder : failures.first_of_nodes).reset();
}

bool Attempts::is_running(uint64_t number) const { return running_.contains(number); }

const Task* Attempts::running(Task::Kind kind) const {
  for (const auto& [number, one] : running_) {
    if (one.task.kind == kind) return &one.task;
  }
  return nullptr;
}

bool Attempts::has_hope() const {
  return std::ranges::any_of(running_, [this](const auto& entry) {
    return entry.second.task.works_on_files() && !has_failed(entry.second.task);
  });
}

Duration Attempts::began(uint64_t number) const { return running_.at(number).began; }

bool Attempts::is_refused(const Task& task) const {
  return has_failed(task) && !failures_.at(key_of(task)).first_of_nodes;
}

void Attempts::forget_failures() {
  failures_.clear();
  last_failures_.clear();
}

void Attempts::excuse_nodes() {
  for (auto& [key, failures] : failures_) failures.first_of_nodes.reset();
}

}  // namespace halo::job
