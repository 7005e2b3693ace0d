#include "cli/local/unsaved_run.hpp"

#include <fmt/format.h>

#include "cli/local/machine.hpp"
#include "cluster/coordinator/epochs/ledger.hpp"
#include "cluster/memory.hpp"
#include "exchange/stepper.hpp"
#include "platform/real/real_loop.hpp"

namespace halo::cli {
namespace {

/// How far the stepper may be ahead of the ledger, and how many rows are passed on at once.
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

class UnsavedRun {
 public:
  UnsavedRun(const Submission& scenario, const NodeOptions& node, std::function<void(const SavedStep&)> take)
      : scenario_(scenario),
        world_(scenario.model->world),
        take_(std::move(take)),
        most_bytes_(memory_budget(node.memory_limit_bytes)),
        first_step_(scenario.definition.first_step()),
        planned_step_(first_step_),
        last_step_(scenario.definition.steps()),
        ledger_({.step = first_step_}),
        stepper_(loop_, std::make_shared<Workers>(node.threads), scenario.model,
                 std::make_shared<const Layout>(Layout{BoxTree(scenario.model->domain.box())}),
                 {.seed = seed_of(scenario.definition), .meter_reach = scenario.definition.meter_reach()},
                 {.stepped = [this](StepReport report) { enter(std::move(report)); },
                  .failed = [](const StepFailure& failure) { fail(failure.text); }}) {}

  void run() {
    stepper_.generate(/*agents=*/!scenario_.next_chunk, most_bytes_);
    load_next_chunk();
    loop_.run();
  }

 private:
  [[noreturn]] static void fail(const std::string& reason) {
    throw std::runtime_error("the run has failed: " + reason);
  }

  void load_next_chunk() {
    Bytes chunk = scenario_.next_chunk ? scenario_.next_chunk() : Bytes();
    if (chunk.empty()) return stepper_.start(first_step_);
    stepper_.load(
        std::move(chunk), [this] { load_next_chunk(); }, most_bytes_);
  }

  void enter(StepReport report) {
    if (report.memory_bytes > most_bytes_) {
      fail(fmt::format("step {} takes more than the {} of memory that the state may have", report.step,
                       bytes_text(static_cast<double>(most_bytes_))));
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
      feedback_.emplace(world_, first_step_,
                        (report.globals.empty() ? ChunkView() : unpack(world_, report.globals)).globals);
    }
    if (planned_step_ <= report.step + unsaved_stride / 2) plan_through(report.step + unsaved_stride);
    if (report.step == last_step_ || report.step % unsaved_stride == 0) take_(ledger_.tear_off().told);
    if (report.step == last_step_) loop_.stop();
  }

  /// Or as far as the readings allow, and the model wants.
  void plan_through(uint64_t step) {
    Plan plan;
    while (planned_step_ < std::min({step, feedback_->horizon(), last_step_})) {
      Moment moment = feedback_->next_moment();
      plan.through_step = ++planned_step_;
      if (moment.ends_run(world_)) last_step_ = planned_step_;
      if (!world_.readings.empty()) plan.moments.push_back(std::move(moment));
    }
    if (plan.through_step != 0) stepper_.follow(plan);
  }

  const Submission& scenario_;
  const World& world_;
  std::function<void(const SavedStep&)> take_;
  uint64_t most_bytes_;
  uint64_t first_step_, planned_step_, last_step_;
  Ledger ledger_;
  std::optional<Feedback> feedback_;  ///< from the first state's report on
  InlineLoop loop_;
  Stepper stepper_;
};

}  // namespace

void run_unsaved(const Submission& scenario, const NodeOptions& node,
                 const std::function<void(const SavedStep&)>& take) {
  UnsavedRun(scenario, node, take).run();
}

}  // namespace halo::cli
