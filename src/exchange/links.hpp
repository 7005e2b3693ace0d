// One node's frames in one epoch: numbers and seals those that go out, and checks those that come in.
// Any thread may call it. Frames of different peers, and of the two directions, do not wait for each other.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "exchange/frame.hpp"

namespace halo {

class Links {
 public:
  using Send = std::function<void(NodeIndex to, Bytes frame)>;

  /// `own` gives the run, the epoch and this node.
  Links(const FrameHeader& own, Send send);

  /// A very long frame travels in fragments. Returns the bytes sent.
  size_t send(NodeIndex to, Round round, uint64_t step, Bytes frame);

  /// Returns the frame, with its header, unless it is of another run or epoch or more of it is to come.
  /// Throws Corrupt if it is damaged, or one before it was lost.
  std::optional<Bytes> receive(Bytes frame);

 private:
  struct Direction {
    std::mutex mutex;
    uint64_t fragments = 0;
  };
  struct Link {
    Direction out, in;
    std::optional<Bytes> partial;  ///< the fragments so far of a frame that is coming in
  };

  Link& link_to(NodeIndex peer);

  FrameHeader own_;
  Send send_;
  std::mutex mutex_;
  std::map<NodeIndex, Link> links_;
};

}  // namespace halo
