#include "base/allocator.hpp"

#include <malloc.h>

namespace halo {

void map_large_arrays() {
  mallopt(M_MMAP_THRESHOLD, 256 << 10);
  mallopt(M_TRIM_THRESHOLD, 16 << 20);  // frames come and go each step; do not return their pages each time
}

}  // namespace halo
