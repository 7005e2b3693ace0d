#include "base/allocator.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <map>
#include <mutex>
#include <new>
#include <thread>
#include <vector>

#include "base/arenas.hpp"
#include "base/bytes.hpp"
#include "base/memory_credit.hpp"
#include "base/size_classes.hpp"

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
constexpr size_t page_bytes = Arenas::page_bytes;
constexpr size_t least_bytes = SizeClasses::least_bytes;
/// Larger arrays would leave holes that nothing fits. Mapped alone, they also grow without a copy.
constexpr size_t most_bytes = size_t{4} << 20;
/// Frames come and go in each step, so malloc is not to return their pages each time.
constexpr size_t most_idle_bytes = size_t{16} << 20;
constexpr size_t most_arenas = 64, least_arena_bytes = size_t{256} << 20;

Arenas* huge_pages = nullptr;  // never destroyed: arrays in static and thread storage may outlive it
thread_local size_t own_arena = 0;
thread_local int sweep_credits = 0;

constinit thread_local SizeClasses own_parts;
/// Arrays in static and thread storage may still be freed after that.
constinit thread_local bool has_thread_ended = false;

void give_back_own_parts() {
  own_parts.empty_into([](void* start, size_t bytes) { huge_pages->give_back(start, bytes); });
}

struct ThreadEnd {
  ~ThreadEnd() {
    has_thread_ended = true;
    give_back_own_parts();
  }
};

/// Of the part of an arena that holds an array of `bytes`.
size_t part_bytes(size_t bytes) {
  return bytes <= SizeClasses::most_bytes ? SizeClasses::round_up(bytes) : round_up(bytes, line_bytes);
}

void* take_part(size_t bytes) {
  void* const kept = bytes <= SizeClasses::most_bytes ? own_parts.take(bytes) : nullptr;
  if (kept != nullptr) return kept;
  MemoryCredit::claim(bytes);
  return huge_pages->take(own_arena, bytes);
}

void give_back_part(void* start, size_t bytes) {
  if (bytes <= SizeClasses::most_bytes && !has_thread_ended) {
    thread_local const ThreadEnd thread_end;
    if (own_parts.keep(start, bytes)) return;
  }
  huge_pages->give_back(start, bytes);
}

/// A small part is sooner copied than a heap is searched.
bool resize_part(void* start, size_t bytes, size_t new_bytes) {
  if (new_bytes == bytes || new_bytes <= SizeClasses::most_bytes) return new_bytes == bytes;
  MemoryCredit::claim(new_bytes - std::min(bytes, new_bytes));
  return huge_pages->resize(start, bytes, new_bytes);
}

bool is_huge(const void* start) { return huge_pages != nullptr && huge_pages->holds(start); }

/// The arrays whose pages the system clears as they are first used. Until then they are not resident, so
/// credit alone would let a process have any number of them. Safe for threads.
class LazyArrays {
 public:
  static LazyArrays& all() {
    static auto* const arrays = new LazyArrays;  // never destroyed, as huge_pages is not
    return *arrays;
  }

  void add(const void* start, std::span<std::byte> pages) {
    const std::scoped_lock lock(mutex_);
    pages_[start] = pages;
  }

  /// Those that are yet to become resident.
  size_t absent_bytes() {
    const std::scoped_lock lock(mutex_);
    const auto small_page_bytes = static_cast<size_t>(sysconf(_SC_PAGESIZE));
    size_t absent = 0;
    std::vector<unsigned char> marks;
    for (const auto& [array, some] : pages_) {
      marks.assign(some.size() / small_page_bytes, 1);
      mincore(some.data(), some.size(), marks.data());
      absent += std::ranges::count_if(marks, [](unsigned char mark) { return (mark & 1) == 0; });
    }
    return absent * small_page_bytes;
  }

  void remove(const void* start) {
    const std::scoped_lock lock(mutex_);
    pages_.erase(start);
  }

 private:
  std::mutex mutex_;
  std::map<const void*, std::span<std::byte>> pages_;
};

/// The arenas count against `ulimit -v` and `-d` even where they are unused. So they get only what such a
/// limit allows beyond the machine's memory, and all of that memory can still be had from malloc.
size_t bytes_for_arenas() {
  const auto memory = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  size_t allowed = 2 * memory;
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0) allowed = std::min<size_t>(allowed, limit.rlim_cur);
  }
  return allowed - std::min(allowed, memory);
}

}  // namespace

// Where the system refuses any of this, arrays come from malloc.
void use_huge_pages() {
  mallopt(M_MMAP_THRESHOLD, most_bytes);
  mallopt(M_TRIM_THRESHOLD, most_idle_bytes);
  if (huge_pages != nullptr || sanitized) return;
  const size_t bytes = bytes_for_arenas();
  if (bytes < least_arena_bytes) return;
  void* const start =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return;
  madvise(start, bytes, MADV_HUGEPAGE);
  const size_t cores = std::min<size_t>(std::thread::hardware_concurrency(), most_arenas);
  huge_pages = new Arenas({static_cast<std::byte*>(start), bytes},
                          std::max<size_t>(std::min(cores, bytes / least_arena_bytes), 1));
}

void use_arena(size_t index) { own_arena = index; }

void* reallocate_array(void* start, size_t bytes, size_t kept_bytes, size_t new_bytes, size_t alignment) {
  const bool middling = huge_pages != nullptr && new_bytes >= least_bytes && new_bytes <= most_bytes;
  if (middling && is_huge(start) && resize_part(start, part_bytes(bytes), part_bytes(new_bytes)))
    return start;
  void* moved = middling ? take_part(part_bytes(new_bytes)) : nullptr;
  if (moved == nullptr && !is_huge(start) && alignment <= alignof(std::max_align_t)) {
    MemoryCredit::claim(new_bytes - std::min(bytes, new_bytes));
    moved = std::realloc(start, new_bytes);
    if (moved == nullptr) throw std::bad_alloc();
    return moved;
  }
  if (moved == nullptr) {
    MemoryCredit::claim(new_bytes);
    moved = std::aligned_alloc(alignment, new_bytes);
  }
  if (moved == nullptr) throw std::bad_alloc();
  if (kept_bytes != 0) std::memcpy(moved, start, kept_bytes);
  free_array(start, bytes);
  return moved;
}

void return_unused_memory() {
  malloc_trim(0);
  if (huge_pages == nullptr) return;
  give_back_own_parts();
  huge_pages->return_gaps();
}

void discard_pages(const void* start, size_t bytes) {
  const auto unit = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  const size_t head = std::min(-reinterpret_cast<uintptr_t>(start) % unit, bytes);
  madvise(static_cast<std::byte*>(const_cast<void*>(start)) + head, (bytes - head) / unit * unit,
          MADV_DONTNEED);
}

SweepCredit::SweepCredit() { ++sweep_credits; }
SweepCredit::~SweepCredit() { --sweep_credits; }

void clear_for_sweeps(void* start, size_t bytes) {
  auto* const first = static_cast<std::byte*>(start);
  const size_t head = std::min(-reinterpret_cast<uintptr_t>(start) % page_bytes, bytes);
  size_t pages_bytes = (bytes - head) / page_bytes * page_bytes;
  if (pages_bytes != 0) madvise(first + head, pages_bytes, MADV_HUGEPAGE);
  if (bytes <= most_bytes || madvise(first + head, pages_bytes, MADV_DONTNEED) != 0) pages_bytes = 0;
  if (pages_bytes != 0) LazyArrays::all().add(start, {first + head, pages_bytes});
  if (pages_bytes != 0 && sweep_credits != 0) {
    const MemoryCredit credit;
    MemoryCredit::claim(LazyArrays::all().absent_bytes());
  }
  std::memset(first, 0, head);
  std::memset(first + head + pages_bytes, 0, bytes - head - pages_bytes);
}

void free_array(void* start, size_t bytes) noexcept {
  if (bytes > most_bytes) LazyArrays::all().remove(start);
  is_huge(start) ? give_back_part(start, part_bytes(bytes)) : std::free(start);
}

}  // namespace halo
