// The frames that one stepper has made for another, as far as they are kept. It has no gap: only the oldest
// are dropped.
#pragma once

#include <deque>

#include "exchange/frame.hpp"

namespace halo {

/// It counts in fragments, as FrameHeader::part does.
class FrameLog {
 public:
  explicit FrameLog(uint64_t first_whole_state = 0) : first_whole_state_(first_whole_state) {}

  /// Takes a sealed fragment whose part is `end()`.
  void add(Bytes fragment) {
    last_state_ = std::max(last_state_, peek_frame(fragment).step);
    bytes_ += bytes_for(fragments_.emplace_back(std::move(fragment)));
  }
  /// Counts a fragment for `state` without keeping it, or any before it.
  void skip(uint64_t state) {
    drop(UINT64_MAX, end());
    last_state_ = std::max(last_state_, state);
    first_whole_state_ = last_state_ + 1;
    ++begin_;
  }
  /// Drops the oldest fragments, until one is for a later state than `state`, or is the part `end_part`.
  void drop(uint64_t state, uint64_t end_part) {
    for (; begin_ < end_part && oldest_state() <= state; ++begin_, fragments_.pop_front()) {
      first_whole_state_ = std::max(first_whole_state_, oldest_state() + 1);
      bytes_ -= bytes_for(fragments_.front());
    }
  }

  uint64_t begin() const { return begin_; }
  uint64_t end() const { return begin_ + fragments_.size(); }
  const Bytes& operator[](uint64_t part) const { return fragments_[part - begin_]; }
  /// The log must not be empty.
  uint64_t oldest_state() const { return peek_frame(fragments_.front()).step; }
  /// No fragment has been for a later state.
  uint64_t last_state() const { return last_state_; }
  /// No fragment for this state or a later one has been dropped.
  uint64_t first_whole_state() const { return first_whole_state_; }
  uint64_t bytes() const { return bytes_; }

 private:
  static uint64_t bytes_for(const Bytes& fragment) { return fragment.capacity() + sizeof(Bytes); }

  std::deque<Bytes> fragments_;
  uint64_t begin_ = 0, bytes_ = 0, last_state_ = 0, first_whole_state_ = 0;
};

}  // namespace halo
