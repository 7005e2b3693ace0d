#include "base/allocator.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <new>

#include "base/bytes.hpp"
#include "base/heap.hpp"

namespace halo {
namespace {

#if defined(__SANITIZE_ADDRESS__)
constexpr bool sanitized = true;
#elif defined(__has_feature)
constexpr bool sanitized = __has_feature(address_sanitizer);
#else
constexpr bool sanitized = false;
#endif

constexpr size_t line_bytes = 64;
constexpr size_t page_bytes = size_t{2} << 20;
constexpr size_t least_bytes = 1024;
/// Larger arrays would leave holes that nothing fits. Mapped alone, they also grow without a copy.
constexpr size_t most_bytes = size_t{256} << 10;
/// Frames come and go in each step, so their pages are not returned each time.
constexpr size_t most_idle_bytes = size_t{16} << 20;

class HugePages {
 public:
  explicit HugePages(std::span<std::byte> range) : range_(range), heap_(range) {}

  bool holds(const void* start) const {
    return start >= range_.data() && start < range_.data() + range_.size();
  }

  void* take(size_t bytes) {
    const std::scoped_lock lock(mutex_);
    return heap_.take(round_up(bytes, line_bytes));
  }

  bool resize(void* start, size_t bytes, size_t new_bytes) {
    auto* const first = static_cast<std::byte*>(start);
    const size_t has = round_up(bytes, line_bytes), needs = round_up(new_bytes, line_bytes);
    if (needs < has) give_back(first + needs, has - needs);
    const std::scoped_lock lock(mutex_);
    return needs <= has || heap_.take_at(first + has, needs - has);
  }

  void give_back(void* start, size_t bytes) {
    const std::scoped_lock lock(mutex_);
    most_taken_ = std::max(most_taken_, heap_.taken_bytes());
    heap_.give_back(static_cast<std::byte*>(start), round_up(bytes, line_bytes));
    if (most_taken_ - heap_.taken_bytes() > most_idle_bytes) return_empty_pages();
  }

 private:
  void return_empty_pages() {
    most_taken_ = 0;
    for (const auto& [start, bytes] : heap_.holes()) {
      const size_t skipped = -reinterpret_cast<uintptr_t>(start) % page_bytes;
      if (bytes >= skipped + page_bytes)
        madvise(start + skipped, (bytes - skipped) / page_bytes * page_bytes, MADV_DONTNEED);
    }
  }

  std::span<std::byte> range_;
  std::mutex mutex_;
  Heap heap_;
  size_t most_taken_ = 0;  ///< since pages were last returned
};

HugePages* huge_pages = nullptr;  // never destroyed: arrays in static and thread storage may outlive it

bool is_huge(const void* start) { return huge_pages != nullptr && huge_pages->holds(start); }

}  // namespace

// Where the system refuses any of this, arrays come from malloc.
void use_huge_pages() {
  mallopt(M_MMAP_THRESHOLD, most_bytes);
  mallopt(M_TRIM_THRESHOLD, most_idle_bytes);
  if (huge_pages != nullptr || sanitized) return;
  const auto bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  void* const start =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return;
  madvise(start, bytes, MADV_HUGEPAGE);
  huge_pages = new HugePages({static_cast<std::byte*>(start), bytes});
}

void* reallocate_array(void* start, size_t bytes, size_t kept_bytes, size_t new_bytes, size_t alignment) {
  const bool middling = huge_pages != nullptr && new_bytes >= least_bytes && new_bytes <= most_bytes;
  if (middling && is_huge(start) && huge_pages->resize(start, bytes, new_bytes)) return start;
  void* moved = middling ? huge_pages->take(new_bytes) : nullptr;
  if (moved == nullptr && !is_huge(start) && alignment <= alignof(std::max_align_t)) {
    moved = std::realloc(start, new_bytes);
    if (moved == nullptr) throw std::bad_alloc();
    return moved;
  }
  if (moved == nullptr) moved = std::aligned_alloc(alignment, new_bytes);
  if (moved == nullptr) throw std::bad_alloc();
  if (kept_bytes != 0) std::memcpy(moved, start, kept_bytes);
  free_array(start, bytes);
  return moved;
}

void prefer_huge_pages(void* start, size_t bytes) {
  const size_t skipped = -reinterpret_cast<uintptr_t>(start) % page_bytes;
  if (bytes >= skipped + page_bytes)
    madvise(static_cast<std::byte*>(start) + skipped, (bytes - skipped) / page_bytes * page_bytes,
            MADV_HUGEPAGE);
}

void free_array(void* start, size_t bytes) noexcept {
  is_huge(start) ? huge_pages->give_back(start, bytes) : std::free(start);
}

}  // namespace halo
