// What a plug-in is given in place of the C and C++ libraries' functions that allocate. All give zeros, so
// that no result can depend on what was there before.
#pragma once

#include <string_view>

#include "model/model_heap.hpp"

namespace halo {

/// What takes the allocations of this thread's model, if it is in a setup or an initialiser, or was started
/// by one. Otherwise null.
extern constinit thread_local ModelHeap* filling_heap;

/// Null if the symbol is no such function.
const void* allocator_for(std::string_view symbol);

}  // namespace halo
