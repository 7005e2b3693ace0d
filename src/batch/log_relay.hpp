// Passes a node's log on to a shared folder, so that the node does not wait when that folder hangs.
#pragma once

#include <filesystem>
#include <thread>

#include "base/descriptor.hpp"

namespace halo::batch {

class LogRelay {
 public:
  /// Appends to `log`. What that file refuses is dropped. Destruction waits until all has been passed on.
  explicit LogRelay(const std::filesystem::path& log);

  /// A file in memory, to which the node appends.
  std::filesystem::path entrance() const;

 private:
  Descriptor buffer_;
  std::jthread thread_;
};

}  // namespace halo::batch
