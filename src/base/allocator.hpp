// Where arrays get their memory.
#pragma once

#include <cstddef>

namespace halo {

/// From now on, arrays of middling size lie side by side in huge pages, and larger ones are mapped one by
/// one. It is for a process that steps agents: see journal/memory.md. Call it before starting any thread.
void use_huge_pages();

/// As realloc, keeping the first `kept_bytes`, but it throws std::bad_alloc. `bytes` is what was last asked
/// for.
void* reallocate_array(void* start, size_t bytes, size_t kept_bytes, size_t new_bytes, size_t alignment);
void free_array(void* start, size_t bytes) noexcept;

/// Asks for huge pages under a large array that is not yet touched, and is to be swept from end to end often.
void prefer_huge_pages(void* start, size_t bytes);

}  // namespace halo
