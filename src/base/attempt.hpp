// Work that may crash, or be given up half way, without ending the process.
#pragma once

#include <csetjmp>

namespace halo {

/// Where this thread's innermost attempt goes on if it is abandoned; null outside any.
sigjmp_buf*& way_out_of_attempt();

/// Does not return if this thread is inside attempt(). Each handler of crashes must begin with it.
void abandon_attempt();

/// Returns false if `work` was abandoned. Its destructors have not run then, so it should hold no lock.
/// Safe in a signal handler.
bool attempt(const auto& work) {
  sigjmp_buf here;
  struct Restore {
    sigjmp_buf* const volatile outer = way_out_of_attempt();
    ~Restore() { way_out_of_attempt() = outer; }
  } const restore;
  if (sigsetjmp(here, /*savemask=*/1) != 0) return false;
  way_out_of_attempt() = &here;
  work();
  return true;
}

}  // namespace halo
