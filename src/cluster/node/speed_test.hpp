// Times a fixed piece of work when the coordinator asks, and notes how much this process is stopped and how
// slow its link is: see coordinator/suspects/slow_nodes.hpp.
#pragma once

#include <array>

#include "cluster/services.hpp"
#include "cluster/timing.hpp"

namespace halo {

class SpeedTest {
 public:
  /// A processor that `is_simulated` takes its time without the work.
  SpeedTest(Loop& loop, bool is_simulated, std::function<void()> finished)
      : loop_(loop), rounds_(is_simulated ? 0 : 40'000'000), finished_(std::move(finished)) {}

  /// Does nothing if that test has begun already.
  void begin(uint64_t id) {
    if (std::exchange(begun_, id) == id) return;
    const Duration began = loop_.now();
    const auto slices_done = std::make_shared<int>(0);
    // Each round needs the last, so all processors take about four cycles for it: 50 ms at 3.2 GHz.
    const auto work = [&loop = loop_, id, began, slices_done, rounds = rounds_] {
      uint64_t value = id;
      do {
        for (uint64_t round = 0; round < rounds / slices; ++round) value = value * value + round;
        [[maybe_unused]] const volatile uint64_t result = value;
      } while (++*slices_done < slices && (rounds == 0 || loop.now() - began < longest_test));
    };
    loop_.background(work, lifetime_.guard([this, id, began, slices_done] {
      if (id != begun_) return;
      ended_ = id;
      seconds_ = seconds_of(loop_.now() - began) * slices / *slices_done;
      finished_();
    }));
  }

  void describe(wire::Heartbeat& heartbeat) const {
    heartbeat.set_speed_test(ended_);
    heartbeat.set_speed_test_seconds(seconds_);
    heartbeat.set_stopped_share(std::min(last_share_, share_before_));
    heartbeat.set_sent_at(loop_.now().count());
    heartbeat.set_round_trip_seconds(round_trip_seconds());
  }

  double round_trip_seconds() const { return seconds_of(std::ranges::min(past_round_trips_)); }
  void note_round_trip(Duration time) { longest_round_trip_ = std::max(longest_round_trip_, time); }

 private:
  /// The whole run waits for a slow node, so its time is judged from the slices that it has done by then.
  static constexpr Duration longest_test = std::chrono::milliseconds(350);
  static constexpr int slices = 50;
  /// Stops count only if they fill two such periods in a row, so a single one never does.
  static constexpr Duration period_of_stops = 6s;

  void note_stop() {
    const Duration gap = loop_.now() - std::exchange(ticked_, loop_.now());
    if (gap > 2 * tick_period) stopped_ += gap - tick_period / 2;
    lateness_ = std::max(lateness_, gap - tick_period);
    if ((period_ += gap) < period_of_stops) return;
    share_before_ = std::exchange(last_share_, seconds_of(stopped_) / seconds_of(period_));
    if (longest_round_trip_ != Duration()) {
      std::shift_left(past_round_trips_.begin(), past_round_trips_.end(), 1);
      past_round_trips_.back() = longest_round_trip_ > 8 * lateness_ ? longest_round_trip_ : Duration();
    }
    stopped_ = period_ = longest_round_trip_ = lateness_ = {};
  }

  Loop& loop_;
  uint64_t rounds_;
  std::function<void()> finished_;
  uint64_t begun_ = 0, ended_ = 0;
  double seconds_ = 0;
  Duration ticked_ = loop_.now(), period_{}, stopped_{};
  double last_share_ = 0, share_before_ = 0;
  Duration longest_round_trip_{}, lateness_{};
  /// The longest of each period, unless this process was itself late enough to explain it.
  std::array<Duration, 3> past_round_trips_{};
  Ticker ticker_{loop_, tick_period, [this] { note_stop(); }};
  Lifetime lifetime_;
};

}  // namespace halo
