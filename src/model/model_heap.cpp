#include "model/model_heap.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <new>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace halo {
namespace {

constexpr size_t granule_bytes = size_t{4} << 20;
constexpr size_t granules = (size_t{1} << 48) / granule_bytes;

/// A bit for each granule of the address space: whether a heap has it. Only the pages that are set take
/// memory.
std::array<std::atomic<uint64_t>, granules / 64> is_mapped;

void mark(const std::byte* start, size_t bytes, bool mapped) {
  const size_t first = reinterpret_cast<uintptr_t>(start) / granule_bytes;
  for (size_t granule = first; granule < first + bytes / granule_bytes; ++granule) {
    const uint64_t bit = uint64_t{1} << granule % 64;
    mapped ? is_mapped.at(granule / 64).fetch_or(bit) : is_mapped.at(granule / 64).fetch_and(~bit);
  }
}

/// It lies just before its block.
struct alignas(32) Header {
  ModelHeap* heap = nullptr;
  size_t bytes = 0;
  size_t alignment = 0;  ///< also the distance from the start of the allocation to the block
};

const Header& header_of(const void* block) { return static_cast<const Header*>(block)[-1]; }

}  // namespace

void* ModelHeap::Pages::do_allocate(size_t bytes, size_t /*alignment*/) {
  bytes = round_up(bytes, granule_bytes);
  void* const wider =
      mmap(nullptr, bytes + granule_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (wider == MAP_FAILED) throw std::bad_alloc();
  const size_t before = -reinterpret_cast<uintptr_t>(wider) % granule_bytes;
  std::byte* const start = static_cast<std::byte*>(wider) + before;
  if (before != 0) munmap(wider, before);
  munmap(start + bytes, granule_bytes - before);
  mapped[start] = bytes;
  mark(start, bytes, true);
  return start;
}

void ModelHeap::Pages::do_deallocate(void* start, size_t /*bytes*/, size_t /*alignment*/) {
  const auto mapping = mapped.extract(static_cast<std::byte*>(start));
  mark(mapping.key(), mapping.mapped(), false);
  munmap(start, mapping.mapped());
}

bool ModelHeap::is_in_any(const void* address) {
  const size_t granule = reinterpret_cast<uintptr_t>(address) / granule_bytes;
  return granule < granules &&
         (is_mapped[granule / 64].load(std::memory_order_relaxed) >> granule % 64 & 1) != 0;
}

ModelHeap* ModelHeap::of_block(const void* block) {
  return is_in_any(block) ? header_of(block).heap : nullptr;
}

size_t ModelHeap::size_of_block(const void* block) { return header_of(block).bytes; }

std::pmr::memory_resource& ModelHeap::source_of(size_t bytes) {
  if (bytes <= most_pooled_bytes / 2) return pool_;
  return pages_;
}

void* ModelHeap::allocate(size_t bytes, size_t alignment) {
  if (bytes > granules * granule_bytes || alignment > granule_bytes) throw std::bad_alloc();
  alignment = std::max(alignment, sizeof(Header));
  const size_t whole = alignment + round_up(std::max<size_t>(bytes, 1), alignment);
  const std::scoped_lock lock(mutex_);
  std::byte* const block = static_cast<std::byte*>(source_of(whole).allocate(whole, alignment)) + alignment;
  new (block - sizeof(Header)) Header{this, whole - alignment, alignment};
  if (&source_of(whole) == &pool_) std::memset(block, 0, whole - alignment);
  if (blocks_++ == 0) self_ = shared_from_this();
  return block;
}

void ModelHeap::free(void* block) {
  std::shared_ptr<ModelHeap> last_owner;  // outlives the lock
  const std::scoped_lock lock(mutex_);
  if (!writable_) return;
  const auto [heap, bytes, alignment] = header_of(block);
  source_of(alignment + bytes)
      .deallocate(static_cast<std::byte*>(block) - alignment, alignment + bytes, alignment);
  if (--blocks_ == 0) last_owner = std::move(self_);
}

bool ModelHeap::contains(const void* address) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(pages_.mapped, [&](const auto& mapping) {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(mapping.first) < mapping.second;
  });
}

std::vector<std::span<std::byte>> ModelHeap::mappings() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::span<std::byte>> all;
  for (const auto& [start, bytes] : pages_.mapped) all.emplace_back(start, bytes);
  return all;
}

bool ModelHeap::is_writable() {
  const std::scoped_lock lock(mutex_);
  return writable_;
}

void ModelHeap::set_writable(bool writable) {
  const std::scoped_lock lock(mutex_);
  writable_ = writable;
  for (const auto& [start, bytes] : pages_.mapped)
    HALO_CHECK(mprotect(start, bytes, writable ? PROT_READ | PROT_WRITE : PROT_READ) == 0);
}

}  // namespace halo

// A sanitizer has its own, and no model then gets such a heap. The C++ library's other forms call these.
#ifndef HALO_SANITIZED
// NOLINTBEGIN(misc-new-delete-overloads): the library's operator new calls malloc
[[gnu::noinline]] void operator delete(void* block) noexcept {
  halo::ModelHeap* const heap = halo::ModelHeap::of_block(block);
  heap != nullptr ? heap->free(block) : std::free(block);
}
void operator delete(void* block, size_t /*bytes*/) noexcept { operator delete(block); }
void operator delete(void* block, std::align_val_t /*alignment*/) noexcept { operator delete(block); }
// NOLINTEND(misc-new-delete-overloads)
#endif
