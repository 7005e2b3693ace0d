#include "base/attempt.hpp"

namespace halo {

sigjmp_buf*& way_out_of_attempt() {
  thread_local sigjmp_buf* way_out = nullptr;
  return way_out;
}

void abandon_attempt() {
  if (way_out_of_attempt() != nullptr) siglongjmp(*way_out_of_attempt(), 1);
}

}  // namespace halo
