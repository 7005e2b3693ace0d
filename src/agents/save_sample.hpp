// What came of compressing some blocks as if for a save, from which a whole save's cost is forecast.
#pragma once

#include <cstdint>

namespace halo {

struct SaveSample {
  uint64_t memory_bytes = 0;  ///< that the blocks take
  uint64_t save_bytes = 0;
  double seconds = 0;  ///< of one thread

  SaveSample& operator+=(const SaveSample& other) {
    memory_bytes += other.memory_bytes;
    save_bytes += other.save_bytes;
    seconds += other.seconds;
    return *this;
  }
};

}  // namespace halo
