// How many steps the plans may run ahead of the last step that all nodes have reported.
//
// Too few, and healthy nodes wait for the tree. Too many, and a new layout, a stop or a lack of memory is
// acted on too late.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <deque>

#include "cluster/memory.hpp"
#include "cluster/timing.hpp"
#include "cluster/tree.hpp"
#include "cluster/wire.pb.h"

namespace halo {

class RunAheadWindow {
 public:
  /// No save can be put among the steps that are planned. So an epoch that `follows_fault`, and is to save
  /// soon, times one step before it plans another.
  explicit RunAheadWindow(uint32_t nodes, bool follows_fault = false)
      : nodes_(nodes), follows_fault_(follows_fault) {}

  /// Later sums are of so many nodes.
  void set_nodes(uint32_t nodes) { nodes_ = nodes; }

  /// Takes each step's sum. That of an epoch's first state has no times. The balancer is `pressed` if the
  /// load is far from even, or soon will be.
  void note(const wire::StepSum& sum, Duration now, bool pressed = false) {
    pressed_ = pressed;
    heard_.push_back(now);
    if (heard_.size() > steps_timed) heard_.pop_front();
    const double seconds = sum.seconds().total() / nodes_;
    // Waiting counts for little, or a run-ahead window that is too short would look like slow steps and stay
    // short.
    const double busy = std::max(seconds / 4, seconds - sum.seconds().waiting() / nodes_);
    if (step_seconds_ == 0) step_seconds_ = seconds, busy_seconds_ = busy;
    step_seconds_ += weight * (seconds - step_seconds_);
    busy_seconds_ += weight * (busy - busy_seconds_);
    if (fullness_ > 0) growth_ += weight * (sum.fullest() - fullness_ - growth_);
    fullness_ = sum.fullest();
    const double agents = static_cast<double>(sum.agents()) + few_agents;
    if (steps_heard_++ > 0) change_ += weight * (std::log(agents / agents_) - change_);
    agents_ = agents;
  }

  /// Lately, on the mean node. 0 until known.
  double step_seconds() const { return step_seconds_; }

  /// Lately, as the coordinator hears of them.
  Duration time_between_steps() const {
    return heard_.size() < 2 ? Duration()
                             : (heard_.back() - heard_.front()) / static_cast<int64_t>(heard_.size() - 1);
  }

  /// The same, but the step that is under way counts as if it had ended `now`.
  Duration least_time_of_step(Duration now) const {
    return heard_.empty() ? Duration() : (now - heard_.front()) / std::ssize(heard_);
  }

  /// How far the plans should go. They are extended by a good stride or not at all, which spares messages.
  uint64_t through_step(uint64_t reached_step, uint64_t planned_step) const {
    const uint64_t run_ahead_window = steps();
    return reached_step + run_ahead_window >= planned_step + run_ahead_window / 4
               ? reached_step + run_ahead_window
               : planned_step;
  }

 private:
  uint64_t steps() const {
    if (follows_fault_ && heard_.size() < 2) return 1;
    // In a larger cluster, nodes that are far apart drift further.
    const auto least = static_cast<double>(3 + std::bit_width(nodes_));
    // With no parent to hold them back, reports come as soon as in the smallest cluster: a node sends them
    // once it is half way through its plans.
    const bool hears_all_itself = nodes_ <= fan_out;
    const double run_ahead_window_seconds =
        run_ahead_periods * seconds_of(report_period(hears_all_itself ? 1 : nodes_));
    double steps = least;
    if (busy_seconds_ > 0) {
      const double slack = nodes_ > 1 ? std::min(slack_steps, slack_seconds / busy_seconds_) : 0;
      steps = std::clamp(run_ahead_window_seconds / busy_seconds_, least, most_steps) + slack;
    }
    // Steps that are quick now may be slow by the time that they are taken, and no cut can move until then.
    if (nodes_ > 1) {
      const double foreseeable = std::min(steps_heard_, most_change / (std::abs(change_) + 1e-9));
      steps = std::min(steps, std::max(least + slack_steps, foreseeable));
    }
    // All nodes then wait for one, so slack is of no use.
    if (pressed_ && step_seconds_ > 0) {
      const double period_steps = seconds_of(report_period(nodes_)) / step_seconds_;
      steps = std::min(steps, hears_all_itself ? 2 + period_steps
                                               : std::max(least, pressed_run_ahead_periods * period_steps));
    }
    // However quick the nodes find their steps, a save or a stop that is planned now must come soon.
    if (const double heard_seconds = seconds_of(time_between_steps()); heard_seconds > 0)
      steps = std::min(
          {steps, least + most_seconds / heard_seconds, std::max(2.0, most_unsaved_seconds / heard_seconds)});
    if (growth_ > 0) steps = std::clamp((fullness_to_stop - fullness_) / growth_ / 4, 2.0, steps);
    return static_cast<uint64_t>(steps);
  }

  static constexpr double run_ahead_periods = 5, pressed_run_ahead_periods = 3;
  /// A node reports a step when its inside has reached it, and the inside of another may be so far ahead.
  /// Where steps are slow, it matters more that a new layout or a stop comes soon.
  static constexpr double slack_steps = 16;
  static constexpr double slack_seconds = 2.5;
  static constexpr double most_steps = 256, most_seconds = 5, most_unsaved_seconds = 60;
  /// Of the logarithm of the population, within the run-ahead window.
  static constexpr double most_change = 0.25;
  static constexpr double few_agents = 10'000;
  static constexpr size_t steps_timed = 64;
  static constexpr double weight = 0.2;

  uint32_t nodes_;
  bool follows_fault_;
  bool pressed_ = false;
  std::deque<Duration> heard_;
  double step_seconds_ = 0;
  double busy_seconds_ = 0;
  double steps_heard_ = 0, agents_ = 0;
  double change_ = 0;  ///< of the logarithm of the population, in a step
  double fullness_ = 0;
  double growth_ = 0;  ///< of the fullness, in a step
};

}  // namespace halo
