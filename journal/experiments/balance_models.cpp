// Runs a real model on real steppers, all on one thread, with a clock for each node that advances by the
// processor time of that node's work. So a busy machine can tell how long 27 idle ones would have taken.
// See ../balancing.md. Link it with the layers exchange, balance and model, and all below them.
//
//   balance_models PLUGIN NODES STEPS off|shift|afresh|hand_out|all [KEY=VALUE]...
#include <fmt/core.h>

#include <ctime>
#include <map>

#include "balance/balancer.hpp"
#include "balance/first_layout.hpp"
#include "exchange/stepper.hpp"
#include "model/load.hpp"

using namespace halo;
using namespace std::chrono_literals;

namespace {

constexpr uint64_t lead_steps = 6, window_steps = 20;

Duration processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return Duration(time.tv_sec * 1'000'000'000 + time.tv_nsec);
}

std::multimap<Duration, Loop::Task> events;
Duration present{};

class Machine final : public Loop {
 public:
  Duration now() const override { return working_ ? free_at_ + processor_time() : present; }
  void after(Duration delay, Task task) override { events.emplace(present + delay, std::move(task)); }
  void background(Task work, Task done) override { compute(work, done); }
  void compute(Task work, Task done) override {
    free_at_ = std::max(free_at_, present) - processor_time();
    working_ = true;
    work();
    working_ = false;
    free_at_ += processor_time();
    events.emplace(free_at_, std::move(done));
  }

  /// A frame costs each end 10 us and half a nanosecond a byte, about as on loopback. Returns the end.
  Duration carry(size_t bytes) {
    const Duration cost = 10us + Duration(bytes / 2);
    free_at_ = std::max(free_at_, present) + cost;
    return link_free_at_ = std::max(link_free_at_, present) + cost;
  }

 private:
  Duration free_at_{}, link_free_at_{};
  bool working_ = false;
};

class Cluster {
 public:
  Cluster(ModelPtr model, uint32_t nodes, uint64_t steps, const std::vector<Planner>& planners)
      : steps_(steps),
        machines_(nodes),
        balancer_(model->domain, std::vector<Capacity>(nodes), true, planners),
        layout_(std::make_shared<Layout>(
            planners.empty()
                ? equal_boxes(model->domain, nodes)
                : first_layout(model->domain, model->world.populated, std::vector<Capacity>(nodes)))),
        windows_(steps / window_steps + 1, std::vector<double>(nodes)) {
    for (NodeIndex node = 0; node < nodes; ++node) {
      steppers_.push_back(std::make_unique<Stepper>(machines_[node], std::make_shared<Workers>(1), model,
                                                    layout_, StepperSettings{.seed = 1, .self = node},
                                                    hooks(node)));
      steppers_[node]->generate();
      steppers_[node]->start(0);
    }
    ask({}, Balancer::steps_to_first_survey);
  }

  void print() const {
    std::vector<double> imbalances;
    for (const std::vector<double>& window : std::span(windows_).first(steps_ / window_steps)) {
      double sum = 0;
      for (const double seconds : window) sum += seconds;
      imbalances.push_back(std::ranges::max(window) * window.size() / sum);
      if (getenv("VERBOSE")) fmt::print("{:.2f} ", imbalances.back());
    }
    std::ranges::sort(imbalances);
    const double wall = seconds_of(present);
    fmt::print(
        "wall {:.2f} s, compute {:.2f} s, imbalance {:.3f} median {:.2f} worst, {} moves, hand-overs "
        "{:.1f}%, "
        "moved {:.2f} GB, ghosts {:.1f}%, {} boxes\n",
        wall, compute_ / machines_.size(), imbalances[imbalances.size() / 2], imbalances.back(), moves_,
        100 * hand_over_ / machines_.size() / wall, moved_ / 1e9, 100 * ghosts_ / updates_,
        layout_->tree.branches().size() / 2 + 1);
  }

 private:
  Stepper::Hooks hooks(NodeIndex node) {
    return {.send =
                [=, this](NodeIndex to, Bytes frame) {
                  const Duration sent = machines_[node].carry(frame.size());
                  events.emplace(sent, [this, to, frame = std::move(frame)]() mutable {
                    machines_[to].carry(frame.size());
                    steppers_[to]->receive(std::move(frame));
                  });
                },
            .stepped = [=, this](const StepReport& report) { note(node, report); },
            .surveyed =
                [=, this](uint64_t step, const std::vector<BlockLoad>& blocks) {
                  loads_.resize(machines_.size());
                  loads_[node] = summarise(layout_->region(node), blocks);
                  if (++surveyed_ % machines_.size() == 0) decide(step);
                },
            .failed = [](const Stepper::Failure& failure) { throw std::runtime_error(failure.text); }};
  }

  void note(NodeIndex node, const StepReport& report) {
    if (report.step == 0) return;
    windows_[(report.step - 1) / window_steps][node] += report.times.compute;
    compute_ += report.times.compute;
    hand_over_ += report.times.hand_over;
    moved_ += report.hand_over_bytes_sent;
    ghosts_ += report.ghosts_sent;
    updates_ += report.agents;
    if (report.step == move_step_ + 1)
      longest_hand_over_ = std::max(longest_hand_over_, report.times.hand_over);
  }

  void decide(uint64_t step) {
    balancer_.handed_over(std::exchange(longest_hand_over_, 0));
    Advice advice = balancer_.advise(*layout_, {step, steps_ - step, lead_steps, loads_});
    if (!advice.layout) return ask({}, step + std::max(advice.steps_to_next_survey, lead_steps + 1));
    ++moves_;
    move_step_ = step + lead_steps;
    layout_ = std::make_shared<Layout>(*advice.layout);
    if (getenv("VERBOSE")) fmt::print("{}:{} ", move_step_, layout_->tree.branches().size() / 2 + 1);
    ask({.layouts{{move_step_, layout_}}}, move_step_ + advice.steps_to_next_survey);
  }

  void ask(Plan plan, uint64_t survey_step) {
    plan.through_step = std::min(steps_, survey_step + lead_steps - 1);
    if (survey_step < steps_) plan.surveys = {survey_step};
    for (const auto& stepper : steppers_) stepper->follow(plan);
  }

  uint64_t steps_;
  std::vector<Machine> machines_;
  Balancer balancer_;
  std::shared_ptr<const Layout> layout_;
  std::vector<std::vector<double>> windows_;
  std::vector<std::unique_ptr<Stepper>> steppers_;
  std::vector<LoadSummary> loads_;
  uint64_t surveyed_ = 0, moves_ = 0, move_step_ = 1e18;
  double compute_ = 0, hand_over_ = 0, longest_hand_over_ = 0, moved_ = 0, ghosts_ = 0, updates_ = 0;
};

}  // namespace

int main(int count, char** arguments) {
  HALO_CHECK(count >= 5);
  const std::map<std::string, std::vector<Planner>> planners{
      {"off", {}},
      {"shift", {shift_cuts}},
      {"afresh", {cut_afresh}},
      {"hand_out", {hand_out_boxes}},
      {"all", {shift_cuts, cut_afresh, hand_out_boxes}}};
  Settings settings;
  for (const std::string setting : std::span(arguments + 5, count - 5)) {
    settings[setting.substr(0, setting.find('='))] = setting.substr(setting.find('=') + 1);
  }
  Cluster cluster(load_model(std::filesystem::path(arguments[1]), settings), std::stoi(arguments[2]),
                  std::stoi(arguments[3]), planners.at(arguments[4]));
  while (!events.empty()) {
    auto event = events.extract(events.begin());
    present = event.key();
    event.mapped()();
  }
  cluster.print();
}
