// What holds a folder's files, and so what those files outlive.
#pragma once

#include <cstdint>

namespace halo {

enum class Medium : uint8_t {
  disk,    ///< the machine's own: files outlive a power cut, and are lost with the machine
  memory,  ///< such as tmpfs: files use the machine's memory, and are lost in a power cut
  shared,  ///< a network file system: files outlive the machine, and other machines can read them
};

}  // namespace halo
