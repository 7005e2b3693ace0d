// One stepper's frames: addresses, numbers and seals those that go out, and checks those that come in.
// Any thread may call it. Frames of different peers, and of the two directions, do not wait for each other.
//
// A frame for a node goes to the stepper that makes that state of its region, and to the node's heir
// (heirs.hpp). Each pair of steppers counts its own frames, so an heir notices a gap as any node does.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "exchange/heirs.hpp"

namespace halo {

class Links {
 public:
  using Send = std::function<void(StepperId to, Bytes frame)>;

  /// `own` gives the run, the epoch, this node and this stepper.
  Links(const FrameHeader& own, Send send);

  /// A very long frame travels in fragments. Returns the frame's bytes, also if it is dropped.
  size_t send(NodeIndex to, Round round, uint64_t step, Bytes frame);
  void send_to_stepper(StepperId to, Round round, uint64_t step, Bytes frame);
  /// Frames for earlier states are dropped.
  void send_from(uint64_t state) { first_sent_state_ = state; }

  /// Returns the frame, with its header, unless it is for another run, epoch or stepper, or more of it is to
  /// come. Throws Corrupt if it is damaged, or one before it was lost.
  std::optional<Bytes> receive(Bytes frame);

  /// Call the next two before any frame is sent that they concern, and on one thread.
  void add(const TakeOver& take_over);
  /// Begins a log for each new heir, sends those of heirs that now listen, and drops those of all others.
  void set_heirs(const std::vector<Heir>& heirs);
  StepperId stepper_of(NodeIndex node, uint64_t state) const;

  /// A log that takes all of them together past this is dropped, and its heir abandoned.
  void limit_logs(uint64_t bytes) { most_logged_bytes_ = bytes; }
  uint64_t most_logged_bytes() const { return most_logged_bytes_; }
  uint64_t logged_bytes() const { return logged_bytes_; }
  /// The heir gets no more frames.
  void abandon(StepperId heir);
  std::vector<StepperId> abandoned_heirs();

 private:
  struct Outlet {
    enum class State : uint8_t { open, logged, abandoned };

    std::mutex mutex;
    State state = State::open;
    uint64_t fragments = 0;
    std::vector<Bytes> log;
  };
  struct Inlet {
    std::mutex mutex;
    uint64_t fragments = 0;
    std::optional<Bytes> partial;  ///< the fragments so far of a frame that is coming in
  };
  struct Link {
    Outlet out;
    Inlet in;
  };

  Link& link_to(StepperId peer);
  std::optional<StepperId> heir_of(NodeIndex node, uint64_t state) const;
  /// These two need the outlet's lock.
  void pass(StepperId to, Outlet& out, Bytes fragment);
  std::vector<Bytes> end_log(Outlet& out, Outlet::State next);

  FrameHeader own_;
  Send send_;
  std::atomic<uint64_t> first_sent_state_ = 0;
  std::atomic<uint64_t> logged_bytes_ = 0, most_logged_bytes_ = UINT64_MAX;

  mutable std::mutex mutex_;  ///< guards the rest
  std::map<StepperId, Link> links_;
  std::multimap<NodeIndex, TakeOver> take_overs_;  ///< oldest first
  std::vector<Heir> heirs_;
};

}  // namespace halo
