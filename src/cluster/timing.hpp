// The times by which nodes judge each other. A wrong judgement costs time, and never an answer.
#pragma once

#include <algorithm>
#include <utility>

#include "platform/loop.hpp"
#include "platform/stop_meter.hpp"

namespace halo {

using namespace std::chrono_literals;

/// Grows with the cluster, so that up to 1,000 nodes the coordinator hears 250 heartbeats a second at most.
constexpr Duration heartbeat_interval(size_t nodes) {
  return std::clamp<Duration>(static_cast<int64_t>(nodes) * 4ms, 1s, 4s);
}

/// A node that has not been heard for this long is dropped.
constexpr Duration longest_silence(size_t nodes) { return heartbeat_interval(nodes) + 3500ms; }

/// A node reports its steps this often. A parent in the tree steps too, and each message takes its time.
constexpr Duration report_period(size_t nodes) {
  return std::clamp<Duration>(static_cast<int64_t>(nodes) * 5ms, 40ms, 160ms);
}

/// How often time-outs are looked at.
constexpr Duration tick_period = 250ms;

/// A request that cannot be granted yet is answered after this long, to show that it was heard.
constexpr Duration longest_hold = 1s;
constexpr uint32_t longest_profile_seconds = 3600;
/// A busy process may take this long to answer over a sound link.
constexpr double least_slow_round_trip_seconds = 0.05;

/// Calls `task` every `period` for as long as it lives. The task may destroy it.
class Ticker {
 public:
  Ticker(Loop& loop, Duration period, Loop::Task task) : loop_(loop), period_(period) {
    arm(std::move(task));
  }

 private:
  void arm(Loop::Task task) {
    loop_.after(period_, lifetime_.guard([this, task = std::move(task)] {
      arm(task);
      task();
    }));
  }

  Loop& loop_;
  Duration period_;
  Lifetime lifetime_;
};

/// Time during which this process was running. Its own pause must not look like the silence of others.
/// While it keeps being stopped the clock runs slow, since an answer then waits for the others' stops too.
class AwakeClock {
 public:
  explicit AwakeClock(Loop& loop) : loop_(loop), last_(loop.now()), stops_(last_) {}

  /// Must be asked at every tick.
  Duration now() const {
    const Duration time = loop_.now();
    stops_.tick(time);
    awake_ += std::min(time - std::exchange(last_, time), 2 * tick_period) / (1 + stops_.slack() / 5s);
    return awake_;
  }

  /// For a time that another process measures.
  Duration slack() const { return stops_.slack(); }

 private:
  Loop& loop_;
  mutable Duration last_;
  mutable Duration awake_{};
  mutable StopMeter stops_;
};

}  // namespace halo
