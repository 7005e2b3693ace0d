// One line on standard error that shows how far a run is, how fast it goes, and the time left.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <string>

namespace halo {

/// Draws nothing unless standard error is a terminal.
class ProgressBar {
 public:
  ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { erase(); }

  /// `step` may go back.
  void draw(uint64_t step, uint64_t last_step);
  /// Call before printing anything else.
  void erase();

 private:
  struct Sample {
    std::chrono::steady_clock::time_point time;
    uint64_t step = 0;
  };

  /// Over the last ten seconds or so, since a growing model slows down. 0 if not known yet.
  double steps_per_second(uint64_t step);

  bool on_terminal_;
  bool drawn_ = false;
  std::deque<Sample> samples_;
};

/// Such as "4.2 s", "3 min 20 s" or "2 h 5 min".
std::string duration_text(double seconds);

}  // namespace halo
