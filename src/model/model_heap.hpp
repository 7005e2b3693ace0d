// The heap of what a model allocates as it is set up. It has pages of its own, so it can be made read-only.
//
// The engine and the C++ library free such blocks too, as when a World is destroyed. So this file also
// replaces the program's operator delete, which tells them by their address.
#pragma once

#include <atomic>
#include <cstddef>
#include <map>
#include <memory>
#include <memory_resource>
#include <mutex>
#include <span>
#include <vector>

namespace halo {

/// It lasts until its last block is freed, which may be as the process ends. Safe on any thread.
class ModelHeap : public std::enable_shared_from_this<ModelHeap> {
 public:
  /// The heap that has this address, if it is one that allocate() gave and that is not yet freed; or null.
  static ModelHeap* of_block(const void* block);
  static bool is_in_any(const void* address);
  static size_t size_of_block(const void* block);

  /// Gives zeros. Only while it is writable. Throws std::bad_alloc.
  void* allocate(size_t bytes, size_t alignment);
  /// A read-only heap keeps the block.
  void free(void* block);

  bool contains(const void* address);
  std::vector<std::span<std::byte>> mappings();
  bool is_writable();
  void set_writable(bool writable);

  /// Whether the model, as it filled this heap, has also mapped pages at an address of its own choice.
  std::atomic<bool> has_pages_elsewhere = false;

 private:
  /// Mappings that no other memory shares a granule with.
  struct Pages final : std::pmr::memory_resource {
    void* do_allocate(size_t bytes, size_t alignment) override;
    void do_deallocate(void* start, size_t bytes, size_t alignment) override;
    bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

    std::map<std::byte*, size_t> mapped;
  };
  static constexpr size_t most_pooled_bytes = size_t{1} << 20;

  std::pmr::memory_resource& source_of(size_t bytes);

  std::mutex mutex_;
  Pages pages_;
  std::pmr::monotonic_buffer_resource chunks_{most_pooled_bytes, &pages_};
  std::pmr::unsynchronized_pool_resource pool_{{.largest_required_pool_block = most_pooled_bytes}, &chunks_};
  size_t blocks_ = 0;
  std::shared_ptr<ModelHeap> self_;  ///< while it has blocks
  bool writable_ = true;
};

}  // namespace halo
