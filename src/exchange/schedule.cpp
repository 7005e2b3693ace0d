// Taking news, and handing jobs to threads. What follows when a job ends is in schedule_stages.cpp.
#include "exchange/schedule.hpp"

#include <algorithm>
#include <cmath>

namespace halo {
namespace {

/// Of a step. A thread that has less to do costs the others more than it spares them.
constexpr double least_seconds_for_a_thread = 150e-6;

bool is_for_block(TaskType type) {
  return type == TaskType::step || type == TaskType::merge_arrivals || type == TaskType::retire;
}

}  // namespace

Schedule::Schedule(const StepRules& rules, LayoutPath layouts, Settings settings)
    : rules_(rules),
      settings_(settings),
      lock_step_(rules.is_lock_step()),
      queues_(rules.threads, rules.homes),
      times_(rules.threads),
      agenda_{std::move(layouts)},
      replays_through_(settings.is_heir ? std::optional(UINT64_MAX) : std::nullopt) {
  // Blocks may step before the first state has been counted. A node has this much beside a full state.
  rules.search.allow_keeping(settings.memory_budget / 8);
}

void Schedule::follow(const Plan& plan) {
  const std::scoped_lock lock(mutex_);
  agenda_.add(plan);
  open_next_stage();
}

uint64_t Schedule::withdraw_steps() {
  const std::scoped_lock lock(mutex_);
  if (!stages_.empty()) agenda_.through_step = stages_.back()->state;
  return agenda_.through_step;
}

void Schedule::end_replay_at(uint64_t state) {
  const std::scoped_lock lock(mutex_);
  replays_through_ = state;
  open_next_stage();
}

void Schedule::take_over() {
  const std::scoped_lock lock(mutex_);
  replays_through_.reset();
  // Taking in a whole region says nothing of what its steps cost.
  if (settings_.cast) exchange_seconds_ = 0, load_report_state_ = stages_.back()->state;
  open_next_stage();
}

const Stage& Schedule::last_stage() const {
  const std::scoped_lock lock(mutex_);
  return *stages_.back();
}

bool Schedule::receive(Bytes frame) {
  const FrameHeader header = peek_frame(frame);
  const std::scoped_lock lock(mutex_);
  if (header.round == Round::solve) {
    solver_frames_.emplace(std::pair(header.step, header.sender), std::move(frame));
  } else if (!stages_.empty() && header.step < next_report_) {
    throw Corrupt("a frame came for a state that is complete");
  } else if (Stage* stage = find_prepared(header.step)) {
    file(*stage, std::move(frame));
    report_finished_stages();
  } else {
    early_frames_.emplace(header.step, std::move(frame));
  }
  return !events_.empty();
}

void Schedule::expect_far(uint64_t state, uint32_t senders) {
  const std::scoped_lock lock(mutex_);
  Stage& stage = *find(state);
  stage.far->expected = senders;
  advance_far(stage);
  report_finished_stages();
}

void Schedule::free_snapshot_bytes(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  snapshot_bytes_ -= bytes;
  if (snapshot_bytes_ >= settings_.snapshot_bytes) return;
  for (const JobQueues::Ticket& ticket : std::exchange(parked_, {}))
    queue(*ticket.stage, ticket.task, ticket.deadline);
}

void Schedule::stop() {
  const std::scoped_lock lock(mutex_);
  stopped_ = true;
  queues_.pause();
}

bool Schedule::begin_burst(uint64_t most_jobs) {
  const std::scoped_lock lock(mutex_);
  if (bursting_ || stopped_ || (queues_.empty() && !solver_can_go())) return false;
  queues_.limit(most_jobs_ = most_jobs);
  return bursting_ = true;
}

size_t Schedule::useful_threads() const { return useful_threads_; }

void Schedule::choose_threads(const Stage& stage) {
  auto threads =
      static_cast<double>(std::min(rules_.threads, stage.transition->to->size() + stage.peers.size()));
  if (!stage.is_first) {
    double seconds = 0;
    for (const Tally& tally : stage.tallies) seconds += tally.compute_seconds + tally.codec_seconds;
    job_seconds_ = job_seconds_ == 0 ? seconds : std::lerp(job_seconds_, seconds, 0.25);
    if (rules_.block_agents == 0) threads = std::min(threads, job_seconds_ / least_seconds_for_a_thread);
  }
  const size_t wanted = std::max<size_t>(static_cast<size_t>(threads), 1);
  if (wanted <= useful_threads_ && 2 * wanted > useful_threads_) return;
  useful_threads_ = wanted;
  if (bursting_) queues_.pause();
}

bool Schedule::parks(const JobQueues::Ticket& ticket) {
  const TaskType type = ticket.task.type;
  const auto is_full = [&] { return snapshot_bytes_ >= settings_.snapshot_bytes; };
  if ((type != TaskType::merge_arrivals && type != TaskType::capture_solved) || !ticket.stage->snapshots ||
      !is_full())
    return false;
  const std::scoped_lock lock(mutex_);
  if (is_full()) parked_.push_back(ticket);
  return is_full();
}

std::optional<StepJob> Schedule::take(size_t thread) {
  while (const std::optional<JobQueues::Ticket> ticket = queues_.take(thread)) {
    if (ticket->state >= failed_state_ || parks(*ticket)) {
      queues_.end_job(false);
      continue;
    }
    StepJob job{ticket->task.type, ticket->stage, ticket->task.index};
    if (!is_for_block(job.type)) equip(job);
    return job;
  }
  return std::nullopt;
}

void Schedule::equip(StepJob& job) {
  const std::scoped_lock lock(mutex_);
  Stage& stage = *job.stage;
  if (job.type == TaskType::receive) {
    job.received[0] = std::move(stage.peers[job.index].incoming);
  } else if (job.type == TaskType::unpack) {
    job.parcels = {stage.parcels[job.index]};
  } else if (job.type == TaskType::receive_far) {
    job.received[0] = std::move(stage.far->incoming.front());
    stage.far->incoming.pop_front();
    ++stage.far->taken;
  } else if (job.type == TaskType::prepare) {
    job.last = find(stage.state - 1)->transition;
    job.counted_state = next_report_ - 1;
    job.counts = std::exchange(counts_, {});
  }
}

bool Schedule::solver_can_go() const {
  return solving_ != nullptr && solving_->state < failed_state_ &&
         std::ranges::all_of(solver_awaits_, [&](NodeIndex node) { return has_solver_frame(node); });
}

std::optional<StepJob> Schedule::take_exclusive() {
  const std::scoped_lock lock(mutex_);
  if (stopped_ || !solver_can_go()) return std::nullopt;
  StepJob job{TaskType::solve, std::exchange(solving_, nullptr)};
  for (const NodeIndex node : std::exchange(solver_awaits_, {})) {
    const auto oldest = solver_frames_.lower_bound({job.stage->state, node});
    job.received[node] = std::move(solver_frames_.extract(oldest).mapped());
  }
  return job;
}

bool Schedule::goes_on() {
  const std::scoped_lock lock(mutex_);
  if (!stopped_) queues_.resume();
  const uint64_t jobs_left = queues_.jobs_left();
  const bool is_stalled = jobs_left != 0 && !parked_.empty();
  jobs_of_stalled_burst_ = is_stalled ? std::optional(most_jobs_ - jobs_left) : std::nullopt;
  return bursting_ = !stopped_ && jobs_left != 0 && (!queues_.empty() || solver_can_go());
}

std::optional<uint64_t> Schedule::jobs_of_stalled_burst() const {
  const std::scoped_lock lock(mutex_);
  return jobs_of_stalled_burst_;
}

void Schedule::count_time(const StepJob& job, size_t thread) {
  const double share = job.type == TaskType::solve ? 1 : 1.0 / static_cast<double>(rules_.threads);
  if (job.type != TaskType::solve) {
    job.stage->tallies[thread].compute_seconds += job.times.compute;
    job.stage->tallies[thread].codec_seconds += job.times.codec;
  }
  const std::scoped_lock lock(times_[thread].mutex);
  for (const auto part : StepTimes::of_jobs) times_[thread].times.*part += share * job.times.*part;
}

bool Schedule::finish(StepJob job, size_t thread) {
  count_time(job, thread);
  try {
    if (is_for_block(job.type) && !job.failure) {
      complete_for_block(job);
    } else {
      const std::scoped_lock lock(mutex_);
      if (job.failure) {
        fail(job.stage->state, std::move(*job.failure));
      } else if (!stopped_) {
        complete(job);
      }
    }
    report_finished_stages();
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    fail(0, StepFailure::current());
  }
  if (job.type != TaskType::solve) queues_.end_job(true);
  return has_new_events_ && has_new_events_.exchange(false);
}

void Schedule::add_event(Event event) {
  if (events_.empty()) has_new_events_ = true;
  events_.push_back(std::move(event));
}

void Schedule::fail(uint64_t state, StepFailure failure) {
  if (failure.cause != StepFailure::Cause::model || state <= next_report_) {
    if (!stopped_) add_event(std::move(failure));
    stop();
  } else if (state < failed_state_) {
    failed_state_ = state;
    failure_ = std::move(failure);
  }
}

std::vector<Schedule::Event> Schedule::take_events() {
  const std::scoped_lock lock(mutex_);
  has_new_events_ = false;
  return std::exchange(events_, {});
}

bool Schedule::is_busy() const {
  const std::scoped_lock lock(mutex_);
  return bursting_ && !stopped_;
}

size_t Schedule::jobs_in_a_step() const {
  const std::scoped_lock lock(mutex_);
  return stages_.empty() ? 0
                         : 1 + 2 * (stages_.front()->transition->to->size() + stages_.front()->peers.size());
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
                           [&](NodeIndex node) { return !has_solver_frame(node); });
    }
  }
  return nodes;
}

}  // namespace halo
