// Times a fixed piece of work when the coordinator asks: see coordinator/suspects/slow_nodes.hpp.
#pragma once

#include "cluster/services.hpp"

namespace halo {

class SpeedTest {
 public:
  /// A processor that `is_simulated` takes its time without the work.
  SpeedTest(Loop& loop, bool is_simulated, std::function<void()> finished)
      : loop_(loop), rounds_(is_simulated ? 0 : 40'000'000), finished_(std::move(finished)) {}

  /// Does nothing if that test has begun already.
  void begin(uint64_t id) {
    if (std::exchange(begun_, id) == id) return;
    // Each round needs the last, so all processors take about four cycles for it: 50 ms at 3.2 GHz.
    const auto work = [id, rounds = rounds_] {
      uint64_t value = id;
      for (uint64_t round = 0; round < rounds; ++round) value = value * value + round;
      [[maybe_unused]] const volatile uint64_t result = value;
    };
    loop_.background(work, lifetime_.guard([this, id, began = loop_.now()] {
      if (id != begun_) return;
      ended_ = id;
      seconds_ = seconds_of(loop_.now() - began);
      finished_();
    }));
  }

  void describe(wire::Heartbeat& heartbeat) const {
    heartbeat.set_speed_test(ended_);
    heartbeat.set_speed_test_seconds(seconds_);
  }

 private:
  Loop& loop_;
  uint64_t rounds_;
  std::function<void()> finished_;
  uint64_t begun_ = 0, ended_ = 0;
  double seconds_ = 0;
  Lifetime lifetime_;
};

}  // namespace halo
