// Learns what a byte of a move costs, from how much longer the steps of past moves took.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <optional>
#include <utility>

namespace halo {

class MovePrice {
 public:
  /// Between machines, and between the nodes of one machine. They only serve until a move has been timed.
  static constexpr double over_network = 12e-9, over_loopback = 2e-9;
  /// Threads share the packing and the unpacking, and the network's part stays.
  static double over_network_for(double threads) {
    return over_loopback + (over_network - over_loopback) / threads;
  }

  struct Planned {
    uint64_t first_step = 0, steps = 0;
    double bytes = 0;     ///< that the busiest node sends and receives
    double speed_up = 1;  ///< of a step, as expected
  };

  explicit MovePrice(double seconds_per_byte) : seconds_per_byte_(seconds_per_byte) {}

  double seconds_per_byte() const { return seconds_per_byte_; }

  /// A move is timed only if there are some quiet steps before it, and after it.
  void expect(const Planned& move) {
    const uint64_t quiet_from = std::exchange(quiet_from_, move.first_step + move.steps + echo_steps);
    if (timed_ && move.first_step < quiet_from) timed_.reset();
    if (timed_ || move.first_step < quiet_from + echo_steps) return;
    timed_ = move;
    seconds_in_move_ = 0;
  }

  /// Takes each step's wall time, in order.
  void note_step(uint64_t step, double seconds) {
    if (!timed_ || step < timed_->first_step) {
      last_seconds_[step % echo_steps] = seconds;
      return;
    }
    const double before = std::reduce(last_seconds_.begin(), last_seconds_.end()) / echo_steps;
    seconds_in_move_ += seconds;
    if (step + 1 < end_step()) return;
    const auto moving_steps = static_cast<double>(timed_->steps), after = before / timed_->speed_up;
    const double usual = moving_steps * (before + after) / 2 + echo_steps * after;
    const double expected = seconds_per_byte_ * timed_->bytes;
    // A move that is small beside the steps' own noise, or beside its gain, says little.
    const double error = 0.1 * usual + 0.5 * (moving_steps + echo_steps) * std::abs(before - after);
    const double trust = 0.8 * expected / (expected + error + least_telling_seconds);
    if (expected > 0)
      seconds_per_byte_ *= std::pow(std::clamp((seconds_in_move_ - usual) / expected, 0.125, 4.0), trust);
    seconds_per_byte_ = std::clamp(seconds_per_byte_, 0.1e-9, 100e-9);
    timed_.reset();
  }

 private:
  /// A delay takes some steps to reach the nodes that are far from its cause.
  static constexpr uint64_t echo_steps = 4;
  static constexpr double least_telling_seconds = 0.02;

  uint64_t end_step() const { return timed_->first_step + timed_->steps + echo_steps; }

  double seconds_per_byte_;
  std::array<double, echo_steps> last_seconds_{};
  double seconds_in_move_ = 0;
  uint64_t quiet_from_ = 0;
  std::optional<Planned> timed_;
};

}  // namespace halo
