#include "exchange/stepper.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>

#include "exchange/arrivals.hpp"
#include "exchange/halo.hpp"

namespace halo {

// The region and its halo are touched only by jobs on the compute thread, which run in the order given.
// All else belongs to the loop. Jobs keep this alive, so the Stepper can go at any time.
class Stepper::Rounds : public std::enable_shared_from_this<Rounds> {
 public:
  Rounds(Loop& loop, std::shared_ptr<Workers> workers, ModelPtr model, std::shared_ptr<const Layout> layout,
         const StepperSettings& settings, Hooks hooks)
      : loop_(loop),
        workers_(std::move(workers)),
        model_(std::move(model)),
        layout_(std::move(layout)),
        codec_(settings.codec),
        settings_{settings.seed,
                  settings.self,
                  settings.block_agents,
                  settings.simd,
                  [&loop, modelled = settings.modelled_seconds_per_agent != 0] {
                    return modelled ? 0 : seconds_of(loop.now());
                  },
                  settings.modelled_seconds_per_agent,
                  sizeof(FrameHeader)},
        hooks_(std::move(hooks)),
        links_({.sender = settings.self, .run = settings.run, .epoch = settings.epoch}, layout_->nodes,
               [this](NodeIndex to, Bytes frame) {
                 if (!stopped_) hooks_.send(to, std::move(frame));
               }),
        region_(model_, layout_, *workers_, settings_) {}

  void stop() {
    stopped_ = true;
    region_.abandon();
  }

  void generate(bool agents, uint64_t most_bytes) {
    run(&StepTimes::hand_over, [this, agents, most_bytes] {
      region_.grids().generate();
      region_.solver().generate();
      if (agents) region_.populate(most_bytes);
    });
  }

  /// The parcel begins `skip` bytes in.
  void load(Bytes bytes, size_t skip, std::function<void()> done) {
    auto held = std::make_shared<Bytes>(std::move(bytes));
    run(
        &StepTimes::hand_over,
        [this, held, skip] {
          const Bytes parcel = std::move(*held);
          const ParcelView view = unpack(model_->world, ByteView(parcel).subspan(skip));
          region_.load(view);
          if (!view.globals.empty()) loaded_globals_ = pack_globals(model_->world, view.globals);
        },
        std::move(done));
  }

  void start(uint64_t step) {
    step_ = step;
    introduce(Round::introduce);
  }

  void follow(const Plan& plan) {
    agenda_.add(plan);
    loop_.after({}, [self = shared_from_this()] { self->guarded([&] { self->advance(); }); });
  }

  void receive(Bytes frame) {
    guarded([&] {
      links_.receive(std::move(frame));
      advance();
    });
  }

  uint64_t working_on() const { return step_ + (stepping_ahead_ ? 1 : 0); }

  std::vector<NodeIndex> waiting_for() {
    if (solving_) return links_.missing_solver_frames(solving_->round.await);
    return arrivals_ ? arrivals_->waiting_for(links_) : std::vector<NodeIndex>();
  }

 private:
  using Frames = std::map<NodeIndex, Bytes>;

  /// From the arrival of a state's frames to its report.
  struct Settling {
    Links::Arrived frames, forwarded;
    Tally tally;
    uint64_t agents = 0, memory_bytes = 0, ghosts_sent = 0;
    Solver::Round round;  ///< its messages are frames
  };

  void guarded(const auto& action) {
    const auto alive = shared_from_this();
    try {
      if (!stopped_) action();
    } catch (const Corrupt&) {
      fail(Failure::current());
    }
  }

  void fail(const Failure& failure) {
    if (stopped_) return;
    stop();
    hooks_.failed(failure);
  }

  /// Runs `job` on the compute thread, adds its time to `account`, and calls `then` on the loop.
  void run(double StepTimes::*account, std::function<void()> job, std::function<void()> then = {}) {
    struct Outcome {
      double seconds = 0, codec_seconds = 0, processor_seconds = 0;
      std::optional<Failure> failure;
    };
    auto outcome = std::make_shared<Outcome>();
    const auto work = [this, alive = shared_from_this(), outcome, job = std::move(job)] {
      if (region_.abandoned()) return;
      const double began = settings_.clock_seconds();
      const Duration used = loop_.thread_time();
      try {
        job();
      } catch (...) {
        region_.abandon();
        outcome->failure = Failure::current();
      }
      outcome->processor_seconds = seconds_of(loop_.thread_time() - used);
      outcome->seconds = settings_.clock_seconds() - began;
      outcome->codec_seconds = halo_ ? halo_->take_codec_seconds() : 0;
    };
    loop_.compute(work, [this, alive = shared_from_this(), outcome, account, then = std::move(then)] {
      if (outcome->failure) fail(*outcome->failure);
      report_.times.*account += outcome->seconds - outcome->codec_seconds;
      report_.times.codec += outcome->codec_seconds;
      if (account == &StepTimes::compute && workers_->threads() == 1) {
        report_.times.interrupted += std::max(0.0, outcome->seconds - outcome->processor_seconds);
      }
      if (then) guarded(then);
    });
  }

  void advance() {
    if (resting_ && step_ < agenda_.through_step) take_step();
    if (solving_ && links_.missing_solver_frames(solving_->round.await).empty()) resume_solver();
    if (!arrivals_) return;
    if (round_ == Round::hand_over) {
      for (Bytes& piece : links_.take_pieces(step_)) load(std::move(piece), sizeof(FrameHeader), {});
    }
    report_.halo_bytes_sent += arrivals_->advance(links_);
    if (!arrivals_->complete(links_)) return;
    arrivals_.reset();
    frames_are_in_ = true;
    if (round_ == Round::hand_over) {
      links_.take(round_, step_);
      introduce(Round::reintroduce);
    } else {
      settle();
    }
  }

  void introduce(Round round) {
    round_ = round;
    peers_ = peers_of(*model_, *layout_, settings_.self);
    auto frames = std::make_shared<Frames>();
    run(
        &StepTimes::hand_over,
        [this, frames, step = step_.load()] {
          region_.begin_at(step);
          halo_.emplace(region_, *workers_, settings_, codec_);
          *frames = halo_->introduce();
        },
        [this, frames] { send_and_await(std::move(*frames), std::nullopt); });
  }

  void take_step() {
    resting_ = false;
    round_ = Round::step;
    frames_are_in_ = false;
    ++step_;
    struct Border {
      Frames frames;
      std::optional<Forwarder> forwarder;
    };
    auto border = std::make_shared<Border>();
    run(
        &StepTimes::compute,
        [this, border, layout = layout_, moment = agenda_.take_moment(step_ - 1)] {
          region_.set_moment(moment);
          border->frames = halo_->step_border();
          if (!model_->world.messages.empty()) {
            border->forwarder.emplace(model_->world, layout, settings_.self, region_.border_outboxes());
          }
        },
        [this, border] { send_and_await(std::move(border->frames), std::move(border->forwarder)); });
    run(&StepTimes::compute,
        [this, ahead = !peers_.empty() && !agenda_.needs_whole_state(step_)] { step_interior(ahead); });
    if (const auto next = agenda_.captures.lower_bound(step_); next != agenda_.captures.end()) {
      run(&StepTimes::capture, [this, steps = *next - step_ + 1] { region_.prepare_capture(steps); });
    }
  }

  /// On the compute thread.
  void step_interior(bool and_ahead) {
    region_.step_interior();
    stepping_ahead_ = and_ahead;
    if (and_ahead) region_.step_ahead([this] { return frames_are_in_.load(); });
    stepping_ahead_ = false;
  }

  void send_and_await(Frames frames, std::optional<Forwarder> forwarder) {
    std::vector<NodeIndex> far;
    for (auto& [node, frame] : frames) {
      if (!std::ranges::binary_search(peers_, node)) far.push_back(node);
      report_.halo_bytes_sent += links_.send(node, round_, step_, std::move(frame));
    }
    std::optional<FarTally> tally;
    if (round_ == Round::step && std::isinf(model_->domain.longest_move())) {
      tally.emplace(settings_.self, layout_->nodes, step_, far);
    } else {
      HALO_CHECK(far.empty());
    }
    arrivals_.emplace(model_->world, round_, step_, peers_, std::move(tally), std::move(forwarder));
    advance();
  }

  void settle() {
    auto held =
        std::make_shared<Settling>(Settling{links_.take(round_, step_), links_.take(Round::forward, step_)});
    run(
        round_ == Round::step ? &StepTimes::compute : &StepTimes::hand_over,
        [this, held, round = round_, step = step_.load()] {
          held->tally = halo_->settle(std::move(held->frames), held->forwarded);
          held->agents = region_.agents();
          held->ghosts_sent = halo_->take_ghosts_sent();
          call_solver(*held, [&](Solver& solver) -> Solver::Round {
            if (!solver.has_grids()) return {.last = true};
            if (round == Round::step) return region_.begin_solving();
            return round == Round::introduce ? solver.introduce(step) : solver.adopt(step, region_.layout());
          });
        },
        [this, held] { after_solver(held); });
  }

  /// On the compute thread.
  void call_solver(Settling& held, const std::function<Solver::Round(Solver&)>& call) {
    const double began = settings_.clock_seconds();
    held.round = call(region_.solver());
    if (region_.solver().has_grids()) region_.add_grid_seconds(settings_.clock_seconds() - began);
    if (!held.round.last) return;
    held.memory_bytes = region_.memory_bytes();
    region_.solver().record_uptakes(held.tally.observations);
  }

  void after_solver(const std::shared_ptr<Settling>& held) {
    for (auto& [node, frame] : held->round.send)
      report_.halo_bytes_sent += links_.send(node, Round::solve, step_, std::move(frame));
    if (!held->round.last) {
      solving_ = held;
      return advance();
    }
    report_.ghosts_sent += held->ghosts_sent;
    if (round_ != Round::reintroduce) report(held->agents, held->memory_bytes, std::move(held->tally));
    finish_state();
  }

  void resume_solver() {
    const std::shared_ptr<Settling> held = std::move(solving_);
    held->frames = links_.take_solver_frames(held->round.await);
    run(
        round_ == Round::step ? &StepTimes::compute : &StepTimes::hand_over,
        [this, held] {
          call_solver(*held, [&](Solver& solver) { return solver.resume(std::move(held->frames)); });
        },
        [this, held] { after_solver(held); });
  }

  void report(uint64_t agents, uint64_t memory_bytes, Tally tally) {
    StepReport made = std::exchange(report_, {});
    const double now = settings_.clock_seconds();
    made.times.compute += settings_.modelled_seconds_per_agent * static_cast<double>(agents) /
                          static_cast<double>(workers_->threads());
    made.times.close(now - std::exchange(reported_at_, now));
    if (round_ == Round::introduce) made = {.globals = std::move(loaded_globals_)};
    made.step = step_;
    made.agents = agents;
    made.memory_bytes = memory_bytes;
    made.births = tally.births;
    made.deaths = tally.deaths;
    made.letters_sent = tally.letters_sent;
    made.letters_dropped = tally.letters_dropped;
    made.observations = std::move(tally.observations);
    hooks_.stepped(std::move(made));
  }

  /// Does what the plans ask of the state that has been reached.
  void finish_state() {
    const uint64_t step = step_;
    if (agenda_.captures.erase(step) != 0) {
      auto parcels = std::make_shared<std::vector<Bytes>>();
      run(
          &StepTimes::capture, [this, parcels] { *parcels = region_.capture(); },
          [this, parcels, step] { hooks_.captured(step, std::move(*parcels)); });
    }
    if (agenda_.surveys.erase(step) != 0) {
      auto loads = std::make_shared<std::vector<BlockLoad>>();
      run(
          &StepTimes::hand_over, [this, loads] { *loads = region_.survey(); },
          [this, loads, step] { hooks_.surveyed(step, std::move(*loads)); });
    }
    if (auto change = agenda_.layouts.extract(step)) return hand_over(std::move(change.mapped()));
    resting_ = true;
    advance();
  }

  void hand_over(std::shared_ptr<const Layout> next) {
    round_ = Round::hand_over;
    const std::shared_ptr<const Layout> last = std::exchange(layout_, std::move(next));
    auto given = std::make_shared<std::map<NodeIndex, std::vector<Bytes>>>();
    run(
        &StepTimes::hand_over,
        [this, given, layout = layout_] {
          halo_.reset();
          *given = region_.adopt(layout);
        },
        [this, given, last] {
          for (const NodeIndex taker : overlapping(model_->domain, *last, *layout_, settings_.self)) {
            give(taker, std::move((*given)[taker]));
            given->erase(taker);
          }
          HALO_CHECK(given->empty());
          arrivals_.emplace(model_->world, round_, step_,
                            overlapping(model_->domain, *layout_, *last, settings_.self), std::nullopt,
                            std::nullopt);
          advance();
        });
  }

  void give(NodeIndex taker, std::vector<Bytes> parcels) {
    if (parcels.empty()) parcels.emplace_back();
    for (Bytes& parcel : parcels) {
      Bytes frame = new_frame();
      frame.append(std::exchange(parcel, {}));
      report_.hand_over_bytes_sent +=
          links_.send_piece(taker, round_, step_, std::move(frame), &parcel == &parcels.back());
    }
  }

  Loop& loop_;
  std::shared_ptr<Workers> workers_;
  ModelPtr model_;
  std::shared_ptr<const Layout> layout_;
  HaloCodec codec_;
  RegionSettings settings_;
  Hooks hooks_;
  Links links_;

  Region region_;
  std::optional<Halo> halo_;
  Bytes loaded_globals_;

  Agenda agenda_;
  bool stopped_ = false;
  bool resting_ = false;  ///< state step_ is whole, and nothing more is to be done with it
  std::atomic<uint64_t> step_ = 0;
  std::atomic<bool> frames_are_in_ = false, stepping_ahead_ = false;
  Round round_ = Round::introduce;
  std::vector<NodeIndex> peers_;
  std::optional<Arrivals> arrivals_;
  std::shared_ptr<Settling> solving_;  ///< while the solver waits for frames
  StepReport report_;
  double reported_at_ = 0;
};

Stepper::Stepper(Loop& loop, std::shared_ptr<Workers> workers, ModelPtr model,
                 std::shared_ptr<const Layout> layout, const StepperSettings& settings, Hooks hooks)
    : rounds_(std::make_shared<Rounds>(loop, std::move(workers), std::move(model), std::move(layout),
                                       settings, std::move(hooks))) {}

Stepper::~Stepper() { rounds_->stop(); }

void Stepper::generate(bool agents, uint64_t most_bytes) { rounds_->generate(agents, most_bytes); }
void Stepper::load(Bytes parcel, std::function<void()> done) {
  rounds_->load(std::move(parcel), 0, std::move(done));
}
void Stepper::start(uint64_t step) { rounds_->start(step); }
void Stepper::follow(const Plan& plan) { rounds_->follow(plan); }
void Stepper::receive(Bytes frame) { rounds_->receive(std::move(frame)); }
uint64_t Stepper::working_on() const { return rounds_->working_on(); }
std::vector<NodeIndex> Stepper::waiting_for() const { return rounds_->waiting_for(); }

}  // namespace halo
