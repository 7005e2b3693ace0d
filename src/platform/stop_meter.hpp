// Notes how long this process keeps being stopped. Its peers may be as short of a processor, so their silence
// means that much less.
#pragma once

#include <algorithm>
#include <utility>

#include "platform/loop.hpp"

namespace halo {

class StopMeter {
 public:
  explicit StopMeter(Duration now) : ticked_(now) {}

  /// Call it several times a second.
  void tick(Duration now) {
    const Duration gap = now - std::exchange(ticked_, now);
    if (now - gap - stopped_at_ > time_to_forget) last_stop_ = repeated_stop_ = {};
    if (gap < shortest_stop) return;
    repeated_stop_ = std::max(repeated_stop_, std::min(gap, std::exchange(last_stop_, gap)));
    stopped_at_ = now;
  }

  /// What to add to a time-out. A question and its answer may each meet a stop. A single stop gives none.
  Duration slack() const { return std::min(2 * repeated_stop_, most_slack); }

 private:
  static constexpr Duration shortest_stop = std::chrono::seconds(1);
  static constexpr Duration time_to_forget = std::chrono::seconds(5);
  static constexpr Duration most_slack = std::chrono::seconds(30);

  Duration ticked_, stopped_at_{}, last_stop_{}, repeated_stop_{};
};

}  // namespace halo
