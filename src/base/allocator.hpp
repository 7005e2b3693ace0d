// Where arrays get their memory.
#pragma once

#include <cstddef>

namespace halo {

/// From now on, arrays of middling size lie side by side in huge pages, and larger ones are mapped one by
/// one. It is for a process that steps agents: see journal/memory.md. Call it before starting any thread.
void use_huge_pages();
/// Threads that work side by side should each give another index: see arenas.hpp. It is 0 at first.
void use_arena(size_t index);

/// As realloc, keeping the first `kept_bytes`, but it throws std::bad_alloc. `bytes` is what was last asked
/// for.
void* reallocate_array(void* start, size_t bytes, size_t kept_bytes, size_t new_bytes, size_t alignment);
void free_array(void* start, size_t bytes) noexcept;

/// Fills a new array with zeros, and asks for huge pages under it, since it is to be swept from end to end
/// often. The system clears the pages of a large one only as they are first used, so threads share that work.
void clear_for_sweeps(void* start, size_t bytes);

}  // namespace halo
