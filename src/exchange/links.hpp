// One node's frames in one epoch: numbers and seals those that go out, checks and files those that come in.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "exchange/frame.hpp"

namespace halo {

class Links {
 public:
  using Send = std::function<void(NodeIndex to, Bytes frame)>;
  /// What each sender sent in one round, as one frame, still with a header.
  using Arrived = std::map<NodeIndex, Bytes>;

  /// `own` gives the run, the epoch and this node.
  Links(const FrameHeader& own, uint32_t nodes, Send send);

  /// Sends all that `to` gets in a round. A very long frame travels in pieces. Returns the bytes sent.
  size_t send(NodeIndex to, Round round, uint64_t step, Bytes frame);
  /// Sends one piece that means something by itself.
  size_t send_piece(NodeIndex to, Round round, uint64_t step, Bytes frame, bool last);

  /// Ignores a frame of another run or epoch. Throws Corrupt if it is damaged, or one before it was lost.
  void receive(Bytes frame);

  /// Senders whose last piece has come.
  const Arrived& arrived(Round round, uint64_t step) { return rounds_[{step, round}].whole; }
  /// Forgets the round.
  Arrived take(Round round, uint64_t step);
  /// The pieces of a hand-over that have come so far. They are not joined, and not in arrived().
  std::vector<Bytes> take_pieces(uint64_t step) {
    return std::exchange(rounds_[{step, Round::hand_over}].pieces, {});
  }
  /// The solver's frames are not filed by step: each sender's wait in line. Take one only from nodes that
  /// are not missing.
  std::vector<NodeIndex> missing_solver_frames(std::vector<NodeIndex> senders) const;
  Arrived take_solver_frames(const std::vector<NodeIndex>& senders);

 private:
  struct Pending {
    Arrived whole, partial;
    std::vector<Bytes> pieces;
  };

  FrameHeader own_;
  uint32_t nodes_;
  Send send_;
  std::map<NodeIndex, uint64_t> sent_, received_;
  std::map<std::pair<uint64_t, Round>, Pending> rounds_;
  std::multimap<NodeIndex, Bytes> solver_frames_;  ///< oldest first
};

}  // namespace halo
