// One stepper's frames: addresses, numbers, seals and logs those that go out, and checks those that come in.
// Any thread may call it. Frames of different peers, and of the two directions, do not wait for each other.
//
// A frame for a node goes to the stepper that makes that state of its region, and to the node's heir
// (heirs.hpp). Each pair of steppers counts its own frames, so an heir notices a gap as any node does.
//
// The counts outlive an epoch if the next one adopts the steppers:
//   1. `hold` pauses every outlet. What is made from then on is only logged.
//   2. `resume` *asks* each peer that may lack a frame how many it has. All frames now name the new epoch, so
//      none that was on its way can count.
//   3. At the peer's *answer*, the outlet sends the rest of its log, and is open again.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>

#include "exchange/frame_log.hpp"
#include "exchange/heirs.hpp"

namespace halo {

class Links {
 public:
  using Send = std::function<void(StepperId to, Bytes frame)>;

  /// `own` gives the run, the first epoch, this node and this stepper.
  Links(const FrameHeader& own, Send send);

  /// A very long frame travels in fragments. Returns the frame's bytes, also if it is dropped.
  size_t send(NodeIndex to, Round round, uint64_t step, Bytes frame);
  void send_to_stepper(StepperId to, Round round, uint64_t step, Bytes frame);
  /// Frames for earlier states are dropped.
  void send_from(uint64_t state) { first_sent_state_ = state; }

  /// Returns the frame, with its header, unless it is for another run, epoch or stepper, or more of it is to
  /// come. Throws Corrupt if it is damaged, or one before it was lost, and then takes no note of it.
  std::optional<Bytes> receive(Bytes frame);

  /// Call the rest on one thread, and the next two before any frame is sent that they concern.
  void add(const TakeOver& take_over);
  /// Begins a log for each new heir, sends those of heirs that now listen, and drops those of all others.
  void set_heirs(const std::vector<Heir>& heirs);
  StepperId stepper_of(NodeIndex node, uint64_t state) const;

  /// No thread is in `Send` once this returns, and none will be until `resume`.
  void hold();
  /// While it is held: the node is lost, and that heir gets its frames for `first_state` and all later ones.
  /// Throws Corrupt.
  void redirect(NodeIndex node, StepperId heir, uint64_t first_state);
  /// Outlets to others than `steppers` stay paused. Throws Corrupt if a log has been lost.
  void resume(uint64_t epoch, const std::set<StepperId>& steppers);
  /// Takes an ask or an answer that `receive` has returned. Throws Corrupt if the peer lacks a fragment that
  /// is no longer logged.
  void mend(ByteView frame);

  /// All nodes have reached that state, so none lacks a frame for it.
  void note_delivered(uint64_t state) { delivered_state_ = state; }
  std::optional<uint64_t> delivered_state() const { return delivered_state_; }
  /// Drops the frames up to that state that have been sent.
  void trim_logs(uint64_t state);
  /// No frame for this state or a later one has been dropped from a log for one of `steppers`.
  uint64_t first_logged_state(const std::set<StepperId>& steppers);

  /// Past this, the oldest frames that have been sent are dropped. If none is left, the longest log that
  /// waits to be sent is, and its outlet is abandoned.
  void limit_logs(uint64_t bytes);
  uint64_t most_logged_bytes() const { return most_logged_bytes_; }
  uint64_t logged_bytes() const { return logged_bytes_; }
  /// The heir gets no more frames.
  void abandon(StepperId heir);
  std::vector<StepperId> abandoned_heirs();

 private:
  struct Outlet {
    enum class State : uint8_t { open, paused, asking, abandoned };

    std::mutex mutex;
    State state = State::open;
    FrameLog log;
    uint64_t sent = 0;  ///< fragments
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
  /// Calls `visit(peer, outlet)` with each outlet's lock.
  void for_each_outlet(const auto& visit);
  std::optional<StepperId> heir_of(NodeIndex node, uint64_t state) const;
  FrameHeader header_for(StepperId to, Round round) const;
  void send_count(StepperId to, Round round, uint64_t fragments);
  void shed_logs();
  /// These need the outlet's lock.
  void change_log(Outlet& out, const auto& change);
  void pass(StepperId to, Outlet& out, Bytes fragment);
  void open(StepperId to, Outlet& out, uint64_t first_part);

  const FrameHeader own_;
  Send send_;
  std::atomic<uint64_t> epoch_, first_sent_state_ = 0;
  std::atomic<uint64_t> logged_bytes_ = 0, most_logged_bytes_ = UINT64_MAX;
  std::optional<uint64_t> delivered_state_;

  std::shared_mutex redirecting_;  ///< so that no frame is logged for a stepper whose log has been moved
  mutable std::mutex mutex_;       ///< guards the rest
  bool is_held_ = false;
  std::map<StepperId, Link> links_;
  std::multimap<NodeIndex, TakeOver> take_overs_;  ///< oldest first
  std::vector<Heir> heirs_;
};

}  // namespace halo
