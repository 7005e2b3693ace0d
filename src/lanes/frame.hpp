// Each thread's Frames, with the cells that follow them. They nest, since a rule's question may evaluate
// terms.
#pragma once

#include "lanes/transfer.hpp"

namespace halo::on_lanes {

/// Gives the calling thread a Frame with room for so many cells, while it lives.
class FrameInUse {
 public:
  explicit FrameInUse(size_t cells);
  FrameInUse(const FrameInUse&) = delete;
  ~FrameInUse();

  Frame& frame;

 private:
  Frame* outer_;
};

/// The thread's innermost. Plug-ins call it.
Frame* current_frame() noexcept;

}  // namespace halo::on_lanes
