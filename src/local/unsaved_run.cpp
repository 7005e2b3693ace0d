#include "local/unsaved_run.hpp"

#include <fmt/format.h>

#include "cluster/coordinator/epochs/ledger.hpp"
#include "cluster/memory.hpp"
#include "exchange/stepper.hpp"
#include "host/machine.hpp"
#include "platform/real/real_loop.hpp"

namespace halo {
namespace {

/// How far the stepper may be ahead of the ledger.
constexpr uint64_t unsaved_stride = 256;

/// Does its work on the loop's own thread. There is no network to answer meanwhile, and to wake another
/// thread twice a step would cost a small run as much as its rules.
class InlineLoop final : public Loop {
 public:
  Duration now() const override { return loop_.now(); }
  Duration thread_time() const override { return loop_.thread_time(); }
  void after(Duration delay, Task task) override { loop_.after(delay, std::move(task)); }
  void post(Task task) override { loop_.post(std::move(task)); }
  void compute(Task work, Task done) override {
    post([this, work = std::move(work), done = std::move(done)]() mutable {
      work();
      post(std::move(done));  // after whatever the work has posted
    });
  }
  void background(Task work, Task done) override { compute(std::move(work), std::move(done)); }

  void run() { loop_.run(); }
  void stop() { loop_.stop(); }

 private:
  RealLoop loop_;
};

}  // namespace

class UnsavedRun::Parts {
 public:
  explicit Parts(Order order)
      : order_(std::move(order)),
        world_(order_.model->world),
        planned_step_(order_.first_step),
        ledger_({.step = order_.first_step}),
        stepper_(loop_, std::make_shared<Workers>(order_.threads), order_.model,
                 std::make_shared<const Layout>(Layout{BoxTree(order_.model->domain.box())}),
                 {.seed = order_.seed, .meter_reach = order_.meter_reach},
                 {.stepped = [this](StepReport report) { enter(std::move(report)); },
                  .captured = std::bind_front(&Parts::capture, this),
                  .snapshot_ended = [this](uint64_t) { loop_.stop(); },
                  .failed = [](const StepFailure& failure) { fail(failure.text, failure.cause); }}) {}

  /// Or to the model's ending, unless that state is captured.
  void run_to(uint64_t step) {
    last_step_ = step;
    if (feedback_) {
      plan_through(planned_step_ + unsaved_stride);
    } else {
      stepper_.generate(/*agents=*/!order_.next_chunk, order_.most_bytes);
      load_next_chunk();
    }
    loop_.run();
  }

 private:
  friend UnsavedRun;

  [[noreturn]] static void fail(const std::string& reason,
                                StepFailure::Cause cause = StepFailure::Cause::model) {
    using enum StepFailure::Cause;
    const std::string text =
        "the run has failed: " +
        (cause == credit ? "a step needs more memory than --memory-limit allows" : reason);
    if (cause == model || cause == frame) throw std::runtime_error(text);
    throw ShortOfMemory(text);
  }

  void load_next_chunk() {
    Bytes chunk = order_.next_chunk ? order_.next_chunk() : Bytes();
    if (chunk.empty()) return stepper_.start(order_.first_step);
    stepper_.load(
        std::move(chunk), [this] { load_next_chunk(); }, order_.most_bytes);
  }

  void enter(StepReport report) {
    if (report.memory_bytes > order_.most_bytes) {
      fail(fmt::format("step {} takes more than the {} of memory that the state may have", report.step,
                       bytes_text(static_cast<double>(order_.most_bytes))),
           StepFailure::Cause::room);
    }
    StepTotal total{.observations = Observations(world_)};
    total.observations.merge(report.observations);
    total.sum.set_step(report.step);
    total.sum.set_agents(report.agents);
    total.sum.set_births(report.births);
    total.sum.set_deaths(report.deaths);
    if (const auto problem = ledger_.enter(total)) fail(*problem);
    if (feedback_) {
      feedback_->observe(total.observations.numbers());
    } else {
      feedback_.emplace(world_, order_.first_step,
                        (report.globals.empty() ? ChunkView() : unpack(world_, report.globals)).globals);
    }
    if (planned_step_ <= report.step + unsaved_stride / 2) plan_through(report.step + unsaved_stride);
    if (report.step == last_step_ || report.step % order_.steps_at_a_time == 0)
      order_.take(ledger_.tear_off().told);
    if (report.step == last_step_ && !captured_) loop_.stop();
  }

  /// Or as far as the readings allow, and the model wants.
  void plan_through(uint64_t step) {
    Plan plan;
    while (planned_step_ < std::min({step, feedback_->horizon(), last_step_})) {
      Moment moment = feedback_->next_moment();
      plan.through_step = ++planned_step_;
      has_met_ending_ |= moment.ends_run(world_);
      if (has_met_ending_ && !captured_) last_step_ = planned_step_;
      if (captured_ && planned_step_ == last_step_) plan.snapshots = {last_step_};
      if (!world_.readings.empty()) plan.moments.push_back(std::move(moment));
    }
    if (plan.through_step != 0) stepper_.follow(plan);
  }

  void capture(uint64_t /*step*/, CompressedChunk chunk, const std::function<void()>& freed) {
    *captured_ += chunk.digest;
    if (visit_) visit_(unpack(world_, decompress_chunk(std::move(chunk.bytes), chunk.plain_bytes)));
    freed();
  }

  Order order_;
  const World& world_;
  uint64_t planned_step_, last_step_ = 0;
  bool has_met_ending_ = false;
  std::optional<Digest> captured_;  ///< so far, if the last state is to be captured
  Visit visit_;
  Ledger ledger_;
  std::optional<Feedback> feedback_;  ///< from the first state's report on
  InlineLoop loop_;
  Stepper stepper_;
};

UnsavedRun::UnsavedRun(Order order) : parts_(std::make_unique<Parts>(std::move(order))) {}
UnsavedRun::~UnsavedRun() = default;

Digest UnsavedRun::step_to(uint64_t step, const Visit& visit) {
  HALO_CHECK(step > parts_->planned_step_);
  parts_->captured_.emplace();
  parts_->visit_ = visit;
  parts_->run_to(step);
  return *parts_->captured_;
}

std::vector<GlobalValue> UnsavedRun::globals() const { return parts_->feedback_->values(); }
bool UnsavedRun::has_met_ending() const { return parts_->has_met_ending_; }

void run_unsaved(const Submission& scenario, const NodeOptions& node,
                 const std::function<void(const SavedStep&)>& take) {
  const RunDefinition& run = scenario.definition;
  UnsavedRun::Parts({.model = scenario.model,
                     .seed = seed_of(run),
                     .first_step = run.first_step(),
                     .meter_reach = run.meter_reach(),
                     .next_chunk = scenario.next_chunk,
                     .threads = node.threads,
                     .most_bytes = memory_budget(node.memory_limit_bytes),
                     .take = take})
      .run_to(run.steps());
}

}  // namespace halo
