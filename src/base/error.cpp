#include "base/error.hpp"

#include <cstdio>
#include <cstdlib>

namespace halo {

void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "halo: internal error at %s:%d: expected %s\n", file, line, condition);
  std::abort();
}

}  // namespace halo
