// A job's policy with a model of its cluster and its folders. It fails the test whenever the policy would
// lose a step, or delete an archive that is needed.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <list>
#include <random>

#include "job/policy.hpp"

namespace halo::job {

using namespace std::chrono_literals;

class SimulatedJob {
 public:
  static constexpr Duration tick = 500ms;
  static constexpr uint64_t save_every = 10, keep_every = 70;

  struct Run {
    bool is_of_chain = false;
    uint64_t step = 0, last_step = 0;
    bool is_active = true;
    bool is_cut_off = false;  ///< it is on machines that the job cannot reach
    std::optional<uint64_t> saved;
    std::set<uint64_t> kept, lost;
    bool lacks_state = false;
  };
  struct Archive {
    bool is_sound = true, was_read = false;
  };
  struct Folder {
    std::map<uint64_t, Archive> archives;
    std::optional<uint64_t> latest;
    std::set<uint64_t> ever_written, staying, spares;
  };

  SimulatedJob(uint64_t seed, const Policy::Settings& settings)
      : policy(settings), random_(seed), start_(settings.start) {
    folders[own_series].latest = start_;
    if (start_) folders[own_series].archives[*start_] = {.was_read = true};
  }

  uint64_t draw(uint64_t count) { return random_() % count; }

  void submit_own(uint64_t last_step) {
    last_step_ = last_step;
    policy.note_submitted(own_run = submit({true, start_.value_or(0), last_step}));
  }
  uint64_t submit(const Run& run) {
    runs[++last_run_] = run;
    first_steps_[last_run_] = run.step;
    return last_run_;
  }

  void advance() {
    now += tick;
    for (auto& [id, run] : runs) {
      if (!run.is_active || is_silent || lacks_machines || run.lacks_state || lacks_room(run)) continue;
      run.step = std::min(run.step + 1, run.last_step);
      run.is_active = run.step < run.last_step;
      if (!run.is_active || run.step % save_every == 0) save(id, run);
    }
    pending_.remove_if([this](Pending& pending) {
      if (!policy.awaits(pending.task) && !pending.task.writes()) return true;
      if (shows_progress && pending.due != Duration::max()) policy.note_progress(pending.task, now);
      if (now < pending.due) return false;
      if (pending.outcome.failure.empty()) complete(pending.task, pending.outcome);
      policy.note_outcome(pending.task, pending.outcome, now);
      return true;
    });
    for (const Task& task : policy.decide(now)) {
      const bool hangs = task.works_on_files() && hanging_tasks > 0 && hanging_tasks-- > 0;
      const Duration time = static_cast<int>(draw(6)) * tick + (task.writes() ? time_to_write : Duration{}) +
                            (task.kind == Task::check ? time_to_check : Duration{});
      pending_.push_back({task, begin(task), hangs ? Duration::max() : now + time});
    }
  }

  bool advance_until(const std::function<bool()>& is_reached, Duration patience = 1h) {
    for (const Duration deadline = now + patience; !is_reached() && !policy.verdict() && now < deadline;)
      advance();
    return is_reached();
  }

  /// Gives the job's failure, or "".
  std::string finish() {
    advance_until([] { return false; });
    const Policy::Verdict verdict = policy.verdict().value_or(Policy::Verdict{.failure = "it has not ended"});
    EXPECT_TRUE(policy.verdict());
    if (verdict.failure.empty()) require_all_archived(verdict.coverage);
    return verdict.failure;
  }

  std::optional<uint64_t> reached_by_successors(uint64_t run) {
    std::optional<uint64_t> reached;
    while (successors.contains(run)) reached = std::max(reached, folders[run = successors[run]].latest);
    return reached;
  }

  Policy policy;
  Duration now{}, time_to_write{}, time_to_check{};
  std::map<uint64_t, Run> runs;
  std::map<uint64_t, Folder> folders;
  uint64_t own_run = 0;
  bool is_silent = false, is_folder_full = false, lacks_machines = false, shows_progress = true;
  bool is_mending = false;
  bool is_crowded = false;                   ///< a last archive fits only in place of another
  int hanging_tasks = 0, spoilt_writes = 0;  ///< the next so many
  size_t room_for_kept_steps = SIZE_MAX;     ///< on the nodes' disks
  int fallbacks = 0;
  std::map<uint64_t, uint64_t> successors;  ///< of clients' runs

 private:
  struct Pending {
    Task task;
    Outcome outcome;
    Duration due;
  };

  void save(uint64_t id, Run& run) {
    run.saved = run.step;
    last_steps_[id] = run.last_step;
    if (run.step % keep_every == 0) run.kept.insert(run.step);
    if (id == own_run && !run.is_cut_off) policy.note_saved(run.step);
  }

  bool lacks_room(const Run& run) const { return run.is_active && run.kept.size() >= room_for_kept_steps; }

  RunView view_of(uint64_t id) const {
    const Run& run = runs.at(id);
    return {.id = id,
            .is_of_chain = run.is_of_chain,
            .is_active = run.is_active,
            .is_done = run.step == run.last_step,
            .is_whole = run.lost.empty(),
            .is_being_mended = is_mending,
            .lacks_state = run.is_active && run.lacks_state,
            .lacks_machines = lacks_machines,
            .lacks_room = lacks_room(run),
            .saved_step = run.saved,
            .kept_steps = {run.kept.begin(), run.kept.end()}};
  }

  bool is_listed(uint64_t id) const { return runs.contains(id) && !runs.at(id).is_cut_off; }

  /// A task reads at its beginning, so its outcome is out of date when it comes.
  Outcome begin(const Task& task) {
    Outcome outcome;
    if (task.kind == Task::look) {
      if (is_silent) return {.failure = "silence"};
      outcome.view.machines = {"near", "far"};
      for (const auto& [id, run] : runs) {
        if (run.is_cut_off) outcome.view.machines.erase("far");
        if (!run.is_cut_off) outcome.view.runs.push_back(view_of(id));
      }
    } else if (task.writes() || task.kind == Task::write_spare) {
      if (is_silent || !is_listed(task.run)) return {.failure = "no such run", .is_fault_of_nodes = true};
      const Run& run = runs[task.run];
      outcome = {.view = {.runs = {view_of(task.run)}}, .step = task.step.value_or(run.saved.value_or(0))};
      if (run.lost.contains(outcome.step) || (outcome.step != run.saved && !run.kept.contains(outcome.step)))
        return {.failure = "no such step", .is_fault_of_nodes = true};
    } else if (task.kind == Task::check) {
      for (const uint64_t step : task.steps) {
        if (!is_sound(task.series, step)) outcome.damaged.push_back(step);
      }
    }
    if (is_crowded && task.kind == Task::write_last)
      return {.failure = "no room", .is_crowded_out = !task.steps.empty()};
    if (is_folder_full && (task.writes() || task.kind == Task::link)) return {.failure = "no room"};
    return outcome;
  }

  void complete(const Task& task, Outcome& outcome) {
    Folder& folder = folders[task.series];
    if (task.kind == Task::recover) {
      is_silent = false;
    } else if (task.kind == Task::stop || task.kind == Task::stop_at_once) {
      stop(task, outcome);
    } else if (task.kind == Task::fall_back) {
      fall_back(task, outcome);
    } else if (task.writes()) {
      folder.archives.try_emplace(outcome.step, Archive{.is_sound = spoilt_writes == 0});
      spoilt_writes = std::max(spoilt_writes - 1, 0);
      folder.ever_written.insert(outcome.step);
    } else if (task.kind == Task::check) {
      for (const uint64_t step : task.steps) {
        if (folder.archives.contains(step)) folder.archives[step].was_read = true;
      }
    } else if (task.kind == Task::write_spare) {
      folder.spares.insert(outcome.step);
    } else if (task.kind == Task::link) {
      link(task, folder);
    } else if (task.kind == Task::keep) {
      folder.staying.insert(task.step.value_or(0));
    } else if (task.kind == Task::make_way) {
      EXPECT_TRUE(std::exchange(is_crowded, false) && task.step.value_or(0) % keep_every != 0);
      EXPECT_NE(task.step, folder.latest);
      folder.archives.erase(task.step.value_or(0));
    } else if (task.kind == Task::remove) {
      remove(task, folder, outcome);
    }
    for (const uint64_t step : outcome.damaged) folder.archives.erase(step);
  }

  void stop(const Task& task, Outcome& outcome) {
    if (is_silent || !is_listed(task.run) || (lacks_machines && task.kind == Task::stop)) {
      outcome.failure = "cannot stop";
    } else if (std::exchange(runs[task.run].is_active, false) && task.kind == Task::stop) {
      save(task.run, runs[task.run]);
    }
  }

  void fall_back(const Task& task, Outcome& outcome) {
    ++fallbacks;
    if (task.step && !is_sound(task.series, *task.step)) {
      outcome.failure = "the archive is damaged";
      return;
    }
    EXPECT_TRUE(task.step == start_ || folders[task.series].staying.contains(task.step.value_or(0)));
    if (is_listed(task.run)) runs[task.run].is_active = false;
    if (task.series != own_series) {
      outcome.run = successors[task.run] = submit({false, task.step.value_or(0), last_steps_.at(task.run)});
      return;
    }
    if (task.makes_room && is_listed(task.run)) {
      EXPECT_LE(runs[task.run].saved, task.step);
      for (const uint64_t step : runs[task.run].kept) {
        const auto& archives = folders[own_series].archives;
        EXPECT_TRUE(archives.contains(step) && archives.at(step).was_read) << "step " << step;
      }
      runs.erase(task.run);
    }
    if (task.forgets_run && runs.contains(task.run)) {
      EXPECT_FALSE(runs[task.run].lost.empty()) << "a whole run is deleted";
      runs.erase(task.run);
    }
    outcome.run = own_run = submit({true, task.step.value_or(0), last_step_});
  }

  void link(const Task& task, Folder& folder) const {
    const uint64_t first = task.series == own_series ? start_.value_or(0) : first_steps_.at(task.series);
    for (uint64_t kept = keep_every; kept <= task.step; kept += keep_every)
      EXPECT_TRUE(kept <= first || folder.ever_written.contains(kept)) << "`latest` passes step " << kept;
    folder.latest = task.step;
  }

  void remove(const Task& task, Folder& folder, Outcome& outcome) {
    const uint64_t heir = task.step.value_or(0);
    EXPECT_TRUE(folder.archives.contains(heir) && folder.archives[heir].was_read);
    if (!is_sound(task.series, heir)) return outcome.damaged.push_back(heir);
    for (const uint64_t step : task.steps) {
      EXPECT_TRUE(step < heir && step % keep_every != 0 && step != folder.latest &&
                  !folder.staying.contains(step))
          << "the archive of step " << step << " is deleted";
      folder.archives.erase(step);
    }
  }

  bool is_sound(uint64_t series, uint64_t step) {
    return folders[series].archives.contains(step) && folders[series].archives[step].is_sound;
  }

  void require_all_archived(const Coverage& coverage) {
    for (const auto& [id, run] : runs) {
      const bool is_covered = !run.saved || covers(coverage, {id, run.is_of_chain, *run.saved});
      // Its nodes then keep their data.
      if (run.is_cut_off && !is_covered) continue;
      EXPECT_TRUE(is_covered && (run.is_cut_off || !run.is_active)) << "run " << id;
      if (!run.saved) continue;
      const uint64_t series = run.is_of_chain ? own_series : id;
      const Folder& folder = folders[series];
      const bool is_recomputed =
          (run.is_of_chain && !run.lost.empty() && !run.is_cut_off) || reached_by_successors(id) >= run.saved;
      EXPECT_TRUE(folder.latest >= run.saved || is_recomputed) << "run " << id;
      std::set<uint64_t> needed(run.kept.begin(), run.kept.upper_bound(folder.latest.value_or(0)));
      if (folder.latest) needed.insert(*folder.latest);
      for (const uint64_t step : needed)
        EXPECT_TRUE(is_sound(series, step) && folder.archives.at(step).was_read) << "step " << step;
    }
  }

  std::mt19937_64 random_;
  const std::optional<uint64_t> start_;
  uint64_t last_run_ = 0, last_step_ = 0;
  std::map<uint64_t, uint64_t> first_steps_, last_steps_;  ///< also of runs that are gone
  std::list<Pending> pending_;
};

}  // namespace halo::job
