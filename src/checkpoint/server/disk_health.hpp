// What the reads and writes of shards have shown of a node's disk. The node's saves ask it, and its
// heartbeats tell the coordinator, which makes a bad disk a last resort. See
// journal/bugs/unreadable-disk-keeps-rolling-large-run-back.md.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "platform/loop.hpp"

namespace halo {

struct DiskHealth {
  bool fails = false;  ///< it hangs, or its last read of a shard met an input/output error
  /// That a window of slices took to write: the quicker of the last two, or 0 if there have not been two.
  double window_seconds = 0;
  bool is_lately_timed = false;
};

/// Times the writes of whole slices. Those that overlap count once.
class WriteTimer {
 public:
  explicit WriteTimer(size_t window_slices) : window_slices_(window_slices) {}

  void note(Duration began, Duration ended) {
    busy_ += ended - std::max(began, ended_);
    ended_ = ended;
    if (++slices_ % window_slices_ != 0) return;
    windows_ = {windows_[1], std::exchange(busy_, {})};
    timed_ = ended;
  }

  /// A disk that is avoided gets no writes, so its time is held against it only for a while.
  DiskHealth health(Duration now) const {
    return {.window_seconds = std::chrono::duration<double>(std::min(windows_[0], windows_[1])).count(),
            .is_lately_timed = now - timed_ < std::chrono::minutes(3)};
  }

 private:
  size_t window_slices_, slices_ = 0;
  Duration busy_{}, ended_{}, timed_{};
  std::array<Duration, 2> windows_{};
};

}  // namespace halo
