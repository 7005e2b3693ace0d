// One node's frames in one epoch: numbers and seals those that go out, and checks those that come in.
#pragma once

#include <functional>
#include <map>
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
  size_t send_fragment(NodeIndex to, Round round, uint64_t step, Bytes frame, bool last);

  FrameHeader own_;
  Send send_;
  std::map<NodeIndex, uint64_t> sent_, received_;
  std::map<NodeIndex, Bytes> partial_;
};

}  // namespace halo
