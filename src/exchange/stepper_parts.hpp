// The inside of a Stepper. What it does with frames that come in, with logs and with heirs is in stepper.cpp,
// and its part in a replay in stepper_replay.cpp.
#pragma once

#include <atomic>
#include <mutex>

#include "exchange/far_tally.hpp"
#include "exchange/introducer.hpp"
#include "exchange/job_runner.hpp"
#include "exchange/replay.hpp"
#include "exchange/stepper.hpp"
#include "platform/task_joiner.hpp"
#include "step/first_state.hpp"

namespace halo {

// The first state and the job runner are touched only on the compute thread and its helpers, and the schedule
// is safe for threads. All else belongs to the loop. Work keeps this alive, so the Stepper can go at any
// time.
class Stepper::Parts : public std::enable_shared_from_this<Parts> {
 public:
  Parts(Loop& loop, std::shared_ptr<Workers> workers, ModelPtr model, std::shared_ptr<const Layout> layout,
        const StepperSettings& settings, Hooks hooks)
      : loop_(loop),
        workers_(std::move(workers)),
        layout_(std::move(layout)),
        settings_(settings),
        hooks_(std::move(hooks)),
        rules_(model, settings.seed, settings.self, workers_->threads(), settings.block_agents, settings.simd,
               testing_for(settings), settings.recording, workers_->homes()),
        links_(own_header(), sender()),
        witness_(rules_.formats.size()),
        replay_(make_replay()),
        solver_(model, *layout_, settings.self, {*workers_, rules_.kernels.simd},
                {.header_bytes = sizeof(FrameHeader), .meter_reach = settings.meter_reach}),
        first_state_(rules_, *workers_, layout_->region(settings.self), stopped_),
        runner_(rules_, solver_,
                {[this] { return clock_seconds(); }, settings.modelled_seconds_per_agent, settings.codec,
                 settings.cast, replay_ ? &replay_->check() : nullptr}),
        schedule_(rules_,
                  settings.cast          ? settings.cast->layouts()
                  : settings.inheritance ? settings.inheritance->layouts
                                         : LayoutPath(0, layout_),
                  {settings.snapshot_bytes, settings.memory_budget, settings.inheritance.has_value(),
                   settings.cast}) {
    limit_logs(settings.memory_budget);
    if (settings.inheritance) {
      role_ = Role::heir;
      introducer_.emplace(rules_, layout_);
      solver_.load_margins();
      links_.send_from(UINT64_MAX);
    }
    if (replay_) begin_replay();
    first_state_.take_rest = [this](const ChunkView& chunk) {
      if (introducer_) introducer_->add(chunk);
      for (const GridPart& part : chunk.grids) solver_.load(part);
      if (!chunk.globals.empty()) globals_ = pack_globals(rules_.model->world, chunk.globals);
    };
  }

  void stop() {
    stopped_ = true;
    schedule_.stop();
  }

  void map_only(uint64_t grain_bytes) {
    map_.emplace(*rules_.model, layout_->region(settings_.self), grain_bytes);
  }

  void map_next_state(uint64_t state, uint64_t grain_bytes) {
    dry_state_ = state;
    runner_.divert_to(dry_map_.emplace(*rules_.model, everywhere, grain_bytes));
  }

  void expect(uint64_t agents) {
    if (!map_) fill([this, agents] { first_state_.expect(agents); });
  }

  void generate(bool agents, uint64_t most_bytes) {
    fill([this, agents, most_bytes] {
      if (map_) {
        if (agents) share_mapped_ = first_state_.map_population(*map_, most_bytes);
        return;
      }
      if (agents) first_state_.populate(most_bytes);
      first_state_.generate_grids();
      solver_.generate();
    });
  }

  std::vector<Box> space_to_load() const {
    const Box region = layout_->region(settings_.self);
    if (region.empty()) return {};
    if (!introducer_) return {region};
    const Domain& domain = rules_.model->domain;
    return parts_in_sight(domain, domain.box(), region, std::max(rules_.reach, solver_.margin_reach()));
  }

  void load(Bytes bytes, std::function<void()> done, uint64_t most_bytes) {
    const size_t size = bytes.size();
    loads_.add(
        size,
        [this, most_bytes, held = std::make_shared<Bytes>(std::move(bytes))] {
          Bytes chunk = std::move(*held);
          if (map_) return map_->add(unpack(rules_.model->world, chunk));
          first_state_.load(std::move(chunk), most_bytes);
        },
        std::move(done));
  }

  void start(uint64_t step) {
    if (map_) return finish_map(step);
    first_step_ = step;
    fill(
        [this, step] {
          const std::shared_ptr<const BlockSet> blocks = std::move(first_state_).finish(step);
          const auto first = std::make_shared<Transition>(
              rules_, blocks, blocks, layout_, layout_, runner_.planner().survivors_near(step, rules_.reach));
          for (size_t place = 0; introducer_ && place < first->peers.size(); ++place)
            schedule_.receive(introducer_->take_frame(first->peers[place].node, step));
          schedule_.start(step, first);
        },
        [this] { advance(); });
  }

  void follow(Plan plan) {
    if (dry_state_) {
      plan = {.through_step = std::min(plan.through_step, *dry_state_),
              .load_reports = {*dry_state_},
              .moments = std::move(plan.moments)};
    }
    if (replay_ && replay_->is_stand_in())
      plan.through_step = std::min(plan.through_step, settings_.cast->script().last_state);
    for (const TakeOver& take_over : plan.take_overs) follow(take_over);
    if (plan.heirs) links_.set_heirs(*plan.heirs);
    trim_logs(plan);
    schedule_.follow(plan);
    loop_.after({}, [self = shared_from_this()] { self->guarded([&] { self->advance(); }); });
  }

  void receive(Bytes fragment, const std::string& sender);

  bool is_busy() const { return !stopped_ && (filling_ != 0 || schedule_.is_busy()); }

  std::vector<StepperId> waiting_for() const {
    if (role_ == Role::heir && own_digest_) return {links_.stepper_of(settings_.self, *reached_step_)};
    std::vector<NodeIndex> nodes = schedule_.waiting_for();
    if (nodes.empty() && !tallies_.empty()) nodes = tallies_.begin()->second.waiting_for();
    const uint64_t state = reached_step_ ? *reached_step_ + 1 : first_step_;
    if (nodes.empty() && replay_) nodes = replay_->waiting_for();
    for (NodeIndex& node : nodes) node = sender_for(node, state);
    return nodes;
  }

 private:
  enum class Role : uint8_t { node, heir };

  FrameHeader own_header() const;
  Links::Send sender();
  void limit_logs(uint64_t spare_bytes);
  void trim_logs(Plan& plan);
  std::optional<Bytes> take_in(Bytes fragment, const std::string& sender);
  void follow(const TakeOver& take_over);
  void digest_last_state();
  void take_over_if_equal();
  StepperId sender_for(NodeIndex node, uint64_t state) const;
  std::unique_ptr<Replay> make_replay();
  void begin_replay();
  void replay(Schedule::Reached reached);
  void report_whole_states();

  /// The size of cells orders the agents, and so sizes frames and saves. Modelled time must not vary with the
  /// processor.
  static StepTesting testing_for(const StepperSettings& settings) {
    StepTesting testing = settings.testing;
    if (settings.modelled_seconds_per_agent != 0) testing.has_large_cells = settings.seed.value % 2 == 1;
    return testing;
  }
  bool is_modelled() const { return settings_.modelled_seconds_per_agent != 0; }
  double clock_seconds() const { return is_modelled() ? 0 : seconds_of(loop_.now()); }

  void finish_map(uint64_t step) {
    auto boxes = std::make_shared<std::vector<BlockLoad>>();
    fill([this, boxes] { *boxes = map_->boxes(1 / share_mapped_); },
         [this, boxes, step] { hooks_.loads_reported(step, std::move(*boxes)); });
  }

  void guarded(const auto& action) {
    const auto alive = shared_from_this();
    try {
      if (!stopped_) action();
    } catch (const Corrupt&) {
      fail(Failure::current());
    }
  }

  void fail(const Failure& failure) {
    if (std::exchange(failed_, true) || dropped_) return;
    stop();
    hooks_.failed(failure);
  }

  /// Runs `work` on the compute thread, and then `then` on the loop.
  void fill(std::function<void()> work, std::function<void()> then = {}) {
    auto failure = std::make_shared<std::optional<Failure>>();
    ++filling_;
    loop_.compute(
        [this, alive = shared_from_this(), failure, work = std::move(work)] {
          try {
            if (!stopped_) work();
          } catch (...) {
            stopped_ = true;
            *failure = Failure::current();
          }
        },
        [this, alive = shared_from_this(), failure, then = std::move(then)] {
          --filling_;
          if (*failure) fail(**failure);
          if (then) guarded(then);
        });
  }

  void advance_on_loop(auto first) {
    loop_.post([this, alive = weak_from_this(), first = std::move(first)] {
      if (const auto self = alive.lock()) guarded([&] { first(), advance(); });
    });
  }

  /// Passes on what has happened, and sets the threads to work if they have any.
  void advance() {
    for (Schedule::Event& event : schedule_.take_events()) {
      if (!stopped_) std::visit([this](auto& what) { handle(what); }, event);
    }
    set_to_work();
  }

  void set_to_work() {
    // In a simulation no frame can come while work runs, so bursts are of all lengths up to half a step.
    const uint64_t most_jobs =
        is_modelled() ? 1 + (bursts_ * 0x9e3779b97f4a7c15 >> 32) % (schedule_.jobs_in_a_step() / 2 + 1)
                      : UINT64_MAX;
    if (!schedule_.begin_burst(most_jobs)) return;
    ++bursts_;
    loop_.compute_share(
        share_of_burst(), [this, alive = shared_from_this()] { burst(); },
        [this, alive = shared_from_this()] { guarded([&] { advance(); }); });
  }

  /// A simulated burst is charged before it runs, as if it were of the mean length, a quarter of a step. If
  /// a save cuts it short, the next is charged only for the jobs that it ran.
  double share_of_burst() const {
    const std::optional<uint64_t> jobs = is_modelled() ? schedule_.jobs_of_stalled_burst() : std::nullopt;
    if (!jobs) return 1;
    const size_t usual_jobs = schedule_.jobs_in_a_step() / 4 + 1;
    return std::min(1.0, static_cast<double>(*jobs) / static_cast<double>(usual_jobs));
  }

  void burst() {
    std::pair clocks{loop_.now(), loop_.thread_time()};
    const auto count_interruptions = [&] {
      if (workers_->threads() > 1 || is_modelled()) return;
      const auto [wall, used] = std::exchange(clocks, {loop_.now(), loop_.thread_time()});
      interrupted_seconds_ += std::max(0.0, seconds_of((clocks.first - wall) - (clocks.second - used)));
    };
    const auto run = [&](StepJob& job, size_t thread) {
      runner_.run(job, thread);
      if (!job.failure) send_frames(job);
      loop_.serve_sockets();
      if (!schedule_.finish(std::move(job), thread)) return;
      count_interruptions();
      advance_on_loop([] {});
    };
    do {
      workers_->for_each(schedule_.useful_threads(), [&](size_t, size_t thread) {
        while (std::optional<StepJob> job = schedule_.take(thread)) run(*job, thread);
      });
      while (std::optional<StepJob> job = schedule_.take_exclusive()) run(*job, 0);
    } while (schedule_.goes_on());
    count_interruptions();
  }

  FarTally& tally_of(uint64_t state) {
    return tallies_.try_emplace(state, settings_.self, state).first->second;
  }

  void advance_tally(uint64_t state) {
    FarTally& tally = tally_of(state);
    count_sent(state, tally.advance(links_));
    if (const std::optional<uint32_t> senders = tally.expected()) {
      tallies_.erase(state);
      schedule_.expect_far(state, *senders);
      loop_.after({}, [self = shared_from_this()] { self->guarded([&] { self->advance(); }); });
    }
  }

  /// Before the job counts as finished, so that the frames of a job that depends on it cannot overtake these.
  void send_frames(StepJob& job) try {
    for (OutgoingFrame& outgoing : job.frames) {
      if (outgoing.to == settings_.self && outgoing.round != Round::solve) continue;
      if (replay_ && replay_->takes(outgoing)) continue;
      outgoing.sent_bytes =
          links_.send(outgoing.to, outgoing.round, outgoing.state, std::move(outgoing.frame));
      count_sent(outgoing.state, outgoing.sent_bytes);
    }
  } catch (...) {
    job.failure = Failure::current();
  }

  void count_sent(uint64_t state, uint64_t bytes) {
    const std::scoped_lock lock(bytes_sent_mutex_);
    bytes_sent_[state] += bytes;
  }

  uint64_t take_bytes_sent(uint64_t state) {
    const std::scoped_lock lock(bytes_sent_mutex_);
    const uint64_t bytes = bytes_sent_[state];
    bytes_sent_.erase(bytes_sent_.begin(), bytes_sent_.upper_bound(state));
    return bytes;
  }

  void handle(Schedule::FarClosed& closed) {
    tally_of(closed.state).close(std::move(closed.members), closed.sent_to);
    advance_tally(closed.state);
  }

  void handle(Schedule::SnapshotChunk& captured) {
    const size_t bytes = captured.chunk.bytes.size();
    if (replay_ && replay_->is_stand_in()) {
      schedule_.free_snapshot_bytes(bytes);
      return replay_->add_captured(captured.state, std::move(captured.chunk));
    }
    hooks_.captured(captured.state, std::move(captured.chunk), [alive = weak_from_this(), bytes] {
      const auto self = alive.lock();
      if (!self) return;
      self->schedule_.free_snapshot_bytes(bytes);
      self->loop_.after({}, [self] { self->guarded([&] { self->advance(); }); });
    });
  }

  void handle(Schedule::Reached& reached) {
    StepReport& report = reached.report;
    const uint64_t step = report.step;
    if (step == dry_state_) {
      std::ranges::copy(dry_map_->boxes(), std::back_inserter(*reached.loads));
      return hooks_.loads_reported(step, std::move(*reached.loads));
    }
    const double now = clock_seconds();
    const double modelled = settings_.modelled_seconds_per_agent * static_cast<double>(report.agents) /
                            static_cast<double>(workers_->threads());
    report.halo_bytes_sent = take_bytes_sent(step);
    report.compute_seconds += modelled;
    report.times.compute += modelled;
    report.times.interrupted = interrupted_seconds_.exchange(0);
    report.times.close(now - std::exchange(reported_at_, now));
    if (step == first_step_) {
      report = {.step = step,
                .agents = report.agents,
                .memory_bytes = report.memory_bytes,
                .recorded = std::move(report.recorded),
                .globals = std::move(globals_)};
    }
    replay_ ? replay(std::move(reached)) : tell(reached);
  }

  void tell(Schedule::Reached& reached) {
    const uint64_t step = reached.report.step;
    reached_step_ = step;
    limit_logs(reached.spare_bytes);
    reached.report.logs_are_half_full =
        !solver_.has_grids() && links_.logged_bytes() > links_.most_logged_bytes() / 2;
    digest_last_state();
    hooks_.stepped(std::move(reached.report));
    if (reached.captured && !stopped_) hooks_.snapshot_ended(step);
    if (reached.loads && !stopped_) hooks_.loads_reported(step, std::move(*reached.loads));
  }

  void handle(const Failure& failure) { fail(failure); }

  friend class Stepper;

  Loop& loop_;
  std::shared_ptr<Workers> workers_;
  std::shared_ptr<const Layout> layout_;  ///< of the first state
  StepperSettings settings_;
  Hooks hooks_;
  std::atomic<bool> stopped_ = false;
  bool failed_ = false, dropped_ = false;

  StepRules rules_;
  Links links_;
  Witness witness_;
  const std::unique_ptr<Replay> replay_;  ///< null unless it began in one
  Solver solver_;
  FirstState first_state_;
  std::optional<Introducer> introducer_;
  std::optional<MemoryMap> map_;
  double share_mapped_ = 1;
  std::optional<uint64_t> dry_state_;
  std::optional<MemoryMap> dry_map_;
  JobRunner runner_;
  Schedule schedule_;
  std::map<uint64_t, FarTally> tallies_;

  Role role_ = Role::node;
  std::optional<TakeOver> take_over_;  ///< of this node
  std::optional<Digest> own_digest_;   ///< these two only at an heir
  std::optional<std::pair<uint64_t, Digest>> nodes_digest_;

  uint64_t first_step_ = 0, trimmed_step_ = 0;
  std::optional<uint64_t> reached_step_;
  Bytes globals_;
  uint32_t filling_ = 0;
  TaskJoiner loads_{[this](Loop::Task work, Loop::Task done) { fill(std::move(work), std::move(done)); }};
  std::atomic<uint64_t> bursts_ = 0;
  std::mutex bytes_sent_mutex_;
  std::map<uint64_t, uint64_t> bytes_sent_;  ///< by state
  std::atomic<double> interrupted_seconds_ = 0;
  double reported_at_ = 0;
};

}  // namespace halo
