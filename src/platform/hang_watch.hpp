// Notices a disk that has stopped answering, so that its node can treat it as one that fails.
#pragma once

#include "platform/loop.hpp"

namespace halo {

class HangWatch {
 public:
  explicit HangWatch(Loop& loop) : loop_(loop) {}

  /// To be told of an operation, and of its end.
  void began() {
    if (awaited_++ == 0) count_seconds();
  }
  void ended() {
    progressed();
    if (--awaited_ == 0) counting_.cancel();
  }
  /// Some other operation has ended, so the disk is only slow.
  void progressed() { silent_seconds_ = 0; }

  bool hangs() const { return silent_seconds_ >= most_silent_seconds; }
  /// For which an operation has been awaited, and none has ended.
  int silent_seconds() const { return silent_seconds_; }

  static constexpr int most_silent_seconds = 30;

 private:
  /// One by one, so that a pause of this process is not held against the disk.
  void count_seconds() {
    loop_.after(std::chrono::seconds(1), counting_.guard([this] {
      ++silent_seconds_;
      count_seconds();
    }));
  }

  Loop& loop_;
  size_t awaited_ = 0;
  int silent_seconds_ = 0;
  Lifetime counting_;
};

}  // namespace halo
