// Sends on the letters whose recipients left this region in the step in which they were written.
//
// It holds its own copy of all that it needs, so it can work on the loop while the interior is stepped.
#pragma once

#include <map>
#include <memory>

#include "exchange/links.hpp"
#include "step/post.hpp"

namespace halo {

class Forwarder {
 public:
  /// `outboxes` are those of the border, which alone has agents that can leave or write to one who does.
  Forwarder(const World& world, std::shared_ptr<const Layout> layout, NodeIndex self,
            const std::vector<Outbox>& outboxes);

  /// Given all of a step's frames, returns a frame for each node that was sent migrants. Throws Corrupt.
  std::map<NodeIndex, Bytes> finish(const Links::Arrived& frames) &&;

  /// The nodes that owe this one such a frame. Throws Corrupt.
  static std::vector<NodeIndex> senders_of_migrants(const World& world, const Links::Arrived& frames);

 private:
  void sift(ByteView letters);

  size_t kinds_, letter_bytes_;
  std::shared_ptr<const Layout> layout_;
  AddressBook emigrants_;
  std::map<NodeIndex, Bytes> letters_;
};

}  // namespace halo
