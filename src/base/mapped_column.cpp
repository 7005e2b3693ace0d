#include "base/mapped_column.hpp"

#include <sys/mman.h>

#include <atomic>
#include <new>

#include "base/arenas.hpp"
#include "base/bytes.hpp"

namespace halo {
namespace {

constexpr size_t column_alignment = 64, small_page_bytes = 4096;
constexpr size_t least_mapped_bytes = size_t{1} << 20;

/// Columns that began alike in their pages would compete for the same sets of each cache.
size_t next_stagger() {
  static std::atomic<size_t> columns = 0;
  return columns++ % 16 * (small_page_bytes + 13 * column_alignment);
}

/// Huge pages can move only between addresses that are aligned to their size.
std::byte* map_aligned(size_t bytes) {
  constexpr size_t huge = Arenas::page_bytes;
  void* const start =
      mmap(nullptr, bytes + huge, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  const size_t head = -reinterpret_cast<uintptr_t>(start) % huge;
  std::byte* const aligned = static_cast<std::byte*>(start) + head;
  if (head != 0) munmap(start, head);
  munmap(aligned + bytes, huge - head);
  return aligned;
}

}  // namespace

MappedColumn::~MappedColumn() {
  if (mapping_ != nullptr) {
    munmap(mapping_, mapped_bytes_);
  } else {
    free_array(data_, bytes_);
  }
}

void MappedColumn::grow_to(size_t bytes) {
  bytes = round_up(bytes, column_alignment);
  if (bytes <= bytes_) return;
  if (bytes < least_mapped_bytes) {
    data_ = static_cast<std::byte*>(reallocate_array(data_, bytes_, bytes_, bytes, column_alignment));
    bytes_ = bytes;
    return;
  }
  const size_t stagger = mapping_ != nullptr ? data_ - mapping_ : next_stagger();
  // A last, partial huge page would be filled with small ones, and keep those as the column grows past it.
  const size_t mapped_bytes = round_up(stagger + bytes, Arenas::page_bytes);
  std::byte* const mapping = map_aligned(mapped_bytes);
  if (mapping_ == nullptr) {
    madvise(mapping, mapped_bytes, MADV_HUGEPAGE);
    if (bytes_ != 0) std::memcpy(mapping + stagger, data_, bytes_);
    free_array(data_, bytes_);
  } else if (mremap(mapping_, mapped_bytes_, mapped_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, mapping) ==
             MAP_FAILED) {
    munmap(mapping, mapped_bytes);
    throw std::bad_alloc();
  }
  mapping_ = mapping;
  mapped_bytes_ = mapped_bytes;
  data_ = mapping + stagger;
  bytes_ = bytes;
}

void MappedColumn::discard(size_t first, size_t count) {
  if (mapping_ == nullptr) return;
  const size_t offset = data_ - mapping_ + first;
  const size_t begin = round_up(offset, small_page_bytes);
  const size_t end = (offset + count) / small_page_bytes * small_page_bytes;
  if (begin < end) madvise(mapping_ + begin, end - begin, MADV_DONTNEED);
}

}  // namespace halo
