#include "cli/memory_limit.hpp"

#include <spdlog/spdlog.h>

#include "base/memory_credit.hpp"
#include "cluster/memory.hpp"

namespace halo {
namespace {

// A sanitizer takes several times the memory of the program, which no limit allows for.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool has_shadow_memory = true;
#elif defined(__has_feature)
constexpr bool has_shadow_memory = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
#else
constexpr bool has_shadow_memory = false;
#endif

}  // namespace

void keep_within_memory_limit(NodeOptions& options) {
  const size_t threads = threads_within(options.memory_limit_bytes, options.threads);
  if (const size_t wanted = std::exchange(options.threads, threads); wanted != threads)
    spdlog::warn("the memory limit has room for {} threads, and not for {}", threads, wanted);
  if (options.memory_limit_bytes > program_bytes && !has_shadow_memory)
    MemoryCredit::set_limit(options.memory_limit_bytes);
}

}  // namespace halo
