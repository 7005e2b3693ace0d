// Handing jobs to threads. What makes a job ready is in schedule_stages.cpp.
#include "exchange/schedule.hpp"

#include <algorithm>
#include <cmath>

namespace halo {
namespace {

/// Waking a thread takes as long as a small block's step, so an idle one looks so many times before it
/// sleeps.
constexpr int looks_before_sleep = 4000;
constexpr uint64_t steps_between_replans = 16;
/// Of a step. A thread that has less to do costs the others more than it spares them.
constexpr double least_seconds_for_a_thread = 150e-6;

}  // namespace

Schedule::Schedule(const StepRules& rules, std::shared_ptr<const Layout> layout, Settings settings)
    : rules_(rules),
      settings_(settings),
      lock_step_(rules.is_lock_step()),
      agenda_{LayoutPath(0, std::move(layout))} {}

void Schedule::follow(const Plan& plan) {
  const std::scoped_lock lock(mutex_);
  agenda_.add(plan);
  open_next_stage();
  wake();
}

void Schedule::receive(Bytes frame) {
  const FrameHeader header = peek_frame(frame);
  const std::scoped_lock lock(mutex_);
  if (header.round == Round::solve) {
    solver_frames_.emplace(header.sender, std::move(frame));
  } else if (!stages_.empty() && header.step < next_report_) {
    throw Corrupt("a frame came for a state that is complete");
  } else if (Stage* stage = find_prepared(header.step)) {
    file(*stage, std::move(frame));
    report_finished_stages();
  } else {
    early_frames_.emplace(header.step, std::move(frame));
  }
  wake();
}

void Schedule::expect_far(uint64_t state, uint32_t senders) {
  const std::scoped_lock lock(mutex_);
  Stage& stage = *find(state);
  stage.far->expected = senders;
  advance_far(stage);
  report_finished_stages();
  wake();
}

void Schedule::free_snapshot_bytes(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  snapshot_bytes_ -= bytes;
  if (snapshot_bytes_ >= settings_.snapshot_bytes) return;
  for (const Ticket& ticket : std::exchange(parked_, {})) ready_.push(ticket);
  wake();
}

void Schedule::stop() {
  const std::scoped_lock lock(mutex_);
  stopped_ = true;
  wake();
}

void Schedule::wake() {
  changes_.fetch_add(1, std::memory_order_relaxed);
  if (sleepers_ == 0) return;
  if (stopped_ || pausing_ || ready_.size() >= sleepers_) return changed_.notify_all();
  for (size_t i = 0; i < ready_.size(); ++i) changed_.notify_one();
}

bool Schedule::begin_burst(uint64_t most_jobs) {
  const std::scoped_lock lock(mutex_);
  if (bursting_ || stopped_ || (ready_.empty() && !solver_can_go())) return false;
  jobs_left_ = most_jobs_ = most_jobs;
  return bursting_ = true;
}

size_t Schedule::useful_threads() const {
  const std::scoped_lock lock(mutex_);
  return useful_threads_;
}

void Schedule::choose_threads(const Stage& stage) {
  auto threads = static_cast<double>(std::min(rules_.threads, stage.merged.size() + stage.peers.size()));
  if (!stage.is_first) {
    job_seconds_ = job_seconds_ == 0 ? stage.job_seconds : std::lerp(job_seconds_, stage.job_seconds, 0.25);
    if (rules_.block_agents == 0) threads = std::min(threads, job_seconds_ / least_seconds_for_a_thread);
  }
  const size_t wanted = std::max<size_t>(static_cast<size_t>(threads), 1);
  if (wanted <= useful_threads_ && 2 * wanted > useful_threads_) return;
  useful_threads_ = wanted;
  pausing_ = true;
}

std::optional<StepJob> Schedule::take() {
  std::unique_lock lock(mutex_);
  while (!stopped_ && !pausing_) {
    if (!ready_.empty() && jobs_left_ != 0) {
      const Ticket ticket = ready_.top();
      ready_.pop();
      if (ticket.state >= failed_state_) continue;
      StepJob job{ticket.type, find(ticket.state), ticket.index};
      const bool may_capture =
          job.type == StepJob::Type::merge_arrivals || job.type == StepJob::Type::capture_solved;
      if (may_capture && job.stage->snapshots && snapshot_bytes_ >= settings_.snapshot_bytes) {
        parked_.push_back(ticket);
        continue;
      }
      --jobs_left_;
      ++running_;
      equip(job);
      return job;
    }
    if (running_ == 0) {
      pausing_ = true;
      wake();
      break;
    }
    const uint64_t seen = changes_.load(std::memory_order_relaxed);
    lock.unlock();
    for (int look = 0; look < looks_before_sleep && changes_.load(std::memory_order_relaxed) == seen; ++look)
      __builtin_ia32_pause();
    lock.lock();
    if (changes_.load(std::memory_order_relaxed) != seen) continue;
    ++sleepers_;
    changed_.wait(lock);
    --sleepers_;
  }
  return std::nullopt;
}

void Schedule::equip(StepJob& job) {
  Stage& stage = *job.stage;
  if (job.type == StepJob::Type::step && stage.far) {
    // Arrivals for this state take the place of those for two before, which a block reads as it steps.
    job.all_blocks_are_open = find(stage.state - 1)->unstepped == 0;
  } else if (job.type == StepJob::Type::receive) {
    job.received[0] = std::move(stage.peers[job.index].incoming);
  } else if (job.type == StepJob::Type::receive_far) {
    job.received[0] = std::move(stage.far->incoming.front());
    stage.far->incoming.pop_front();
    ++stage.far->taken;
  } else if (job.type == StepJob::Type::prepare) {
    job.last = find(stage.state - 1)->transition;
    const bool due = stage.state >= next_replan_;
    job.replans = due || (std::exchange(overfull_, false) && may_hasten_replan_);
    if (due) next_replan_ = stage.state + steps_between_replans;
    if (!job.replans && stage.layout == job.last->after) return;
    job.census.emplace();
    for (const BlockSet::Entry& entry : *job.last->to) job.census->push_back(entry.block->census);
  }
}

bool Schedule::solver_can_go() const {
  return solving_ != nullptr && solving_->state < failed_state_ &&
         std::ranges::all_of(solver_awaits_, [&](NodeIndex node) { return solver_frames_.contains(node); });
}

std::optional<StepJob> Schedule::take_exclusive() {
  const std::scoped_lock lock(mutex_);
  if (stopped_ || !solver_can_go()) return std::nullopt;
  StepJob job{StepJob::Type::solve, std::exchange(solving_, nullptr)};
  for (const NodeIndex node : std::exchange(solver_awaits_, {}))
    job.received.insert(solver_frames_.extract(solver_frames_.lower_bound(node)));
  ++running_;
  return job;
}

bool Schedule::goes_on() {
  const std::scoped_lock lock(mutex_);
  pausing_ = false;
  const bool is_stalled = jobs_left_ != 0 && !parked_.empty();
  jobs_of_stalled_burst_ = is_stalled ? std::optional(most_jobs_ - jobs_left_) : std::nullopt;
  return bursting_ = !stopped_ && jobs_left_ != 0 && (!ready_.empty() || solver_can_go());
}

std::optional<uint64_t> Schedule::jobs_of_stalled_burst() const {
  const std::scoped_lock lock(mutex_);
  return jobs_of_stalled_burst_;
}

bool Schedule::finish(StepJob job) {
  const std::scoped_lock lock(mutex_);
  --running_;
  const bool had_events = !events_.empty();
  try {
    if (job.failure) {
      fail(job.stage->state, std::move(*job.failure));
    } else if (!stopped_) {
      complete(job);
    }
    report_finished_stages();
  } catch (...) {
    fail(0, StepFailure::current());
  }
  wake();
  return !had_events && !events_.empty();
}

void Schedule::fail(uint64_t state, StepFailure failure) {
  if (failure.cause != StepFailure::Cause::model || state <= next_report_) {
    if (!std::exchange(stopped_, true)) events_.emplace_back(std::move(failure));
  } else if (state < failed_state_) {
    failed_state_ = state;
    failure_ = std::move(failure);
  }
}

std::vector<Schedule::Event> Schedule::take_events() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(events_, {});
}

bool Schedule::is_busy() const {
  const std::scoped_lock lock(mutex_);
  return bursting_ && !stopped_;
}

size_t Schedule::jobs_in_a_step() const {
  const std::scoped_lock lock(mutex_);
  return stages_.empty() ? 0 : 1 + 2 * (stages_.front()->merged.size() + stages_.front()->peers.size());
}

std::vector<NodeIndex> Schedule::waiting_for() const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeIndex> nodes;
  for (const auto& stage : stages_) {
    if (!nodes.empty() || !stage->prepared || stopped_) break;
    for (size_t place = 0; place < stage->peers.size(); ++place) {
      if (stage->peers[place].sent && !stage->peers[place].arrived)
        nodes.push_back(stage->transition->peers[place].node);
    }
    if (stage->far && stage->far->closed) {
      std::ranges::copy_if(stage->far->nodes, std::back_inserter(nodes),
                           [&](NodeIndex node) { return !stage->far->ended.contains(node); });
    }
    if (stage.get() == solving_) {
      std::ranges::copy_if(solver_awaits_, std::back_inserter(nodes),
                           [&](NodeIndex node) { return !solver_frames_.contains(node); });
    }
  }
  return nodes;
}

}  // namespace halo
