// Bytes that are aligned to a cache line, and that grow without a copy once they are many.
#pragma once

#include <cstddef>

namespace halo {

/// A large column is mapped by itself, on huge pages. Its bytes take memory only once they are used.
class MappedColumn {
 public:
  MappedColumn() = default;
  MappedColumn(const MappedColumn&) = delete;
  MappedColumn& operator=(const MappedColumn&) = delete;
  ~MappedColumn();

  std::byte* data() const { return data_; }
  /// Keeps the bytes, which may move. Throws std::bad_alloc.
  void grow_to(size_t bytes);
  /// These bytes are no longer of value, so the system may have their memory back.
  void discard(size_t first, size_t count);

 private:
  std::byte* data_ = nullptr;
  size_t bytes_ = 0;
  std::byte* mapping_ = nullptr;  ///< null while the column is small
  size_t mapped_bytes_ = 0;
};

}  // namespace halo
