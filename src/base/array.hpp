// A vector of plain data that leaves new items uninitialised and grows without copying where it can.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <span>
#include <type_traits>
#include <utility>

#include "base/allocator.hpp"

namespace halo {

template <class T>
class Array {
  static_assert(std::is_trivially_copyable_v<T> && alignof(T) <= 64);

 public:
  using value_type = T;
  using iterator = T*;
  using const_iterator = const T*;

  Array() = default;
  explicit Array(size_t size) { resize(size); }
  Array(size_t size, T value) { resize(size, value); }
  explicit Array(std::span<const T> items) { append(items); }
  Array(const Array& other) { append(other); }
  Array(Array&& other) noexcept { swap(other); }
  Array& operator=(Array other) noexcept {
    swap(other);
    return *this;
  }
  ~Array() { free_array(items_, capacity_ * sizeof(T)); }

  T* data() { return items_; }
  const T* data() const { return items_; }
  T* begin() { return items_; }
  const T* begin() const { return items_; }
  T* end() { return items_ + size_; }
  const T* end() const { return items_ + size_; }
  T& operator[](size_t index) { return items_[index]; }
  const T& operator[](size_t index) const { return items_[index]; }
  T& back() { return items_[size_ - 1]; }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }

  void reserve(size_t capacity) {
    if (capacity > capacity_) reallocate(capacity);
  }

  /// Grows by an eighth at a time: these arrays hold nearly all of a node's memory.
  void resize(size_t size) {
    if (size > capacity_) reallocate(std::max(size, capacity_ + capacity_ / 8 + 16));
    size_ = size;
  }

  void resize(size_t size, T value) {
    const size_t old_size = size_;
    resize(size);
    if (size > old_size) std::fill(items_ + old_size, items_ + size, value);
  }

  void assign(size_t size, T value) {
    clear();
    resize(size, value);
  }

  /// Adds `count` uninitialised items, and returns the first.
  T* extend(size_t count) {
    resize(size_ + count);
    return end() - count;
  }

  void push_back(T item) { *extend(1) = item; }

  /// `items` must not lie in this array.
  void append(std::span<const T> items) {
    if (!items.empty()) std::memcpy(extend(items.size()), items.data(), items.size_bytes());
  }

  void clear() { size_ = 0; }

  /// Gives memory back once more than a quarter of it is unused.
  void trim() {
    if (size_ == 0) {
      *this = Array();
    } else if (capacity_ > size_ + size_ / 3 + 16) {
      reallocate(size_ + size_ / 16);
    }
  }

  void swap(Array& other) noexcept {
    std::swap(items_, other.items_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

  friend bool operator==(const Array& a, const Array& b) { return std::ranges::equal(a, b); }

 private:
  void reallocate(size_t capacity) {
    items_ = static_cast<T*>(
        reallocate_array(items_, capacity_ * sizeof(T), size_ * sizeof(T), capacity * sizeof(T), alignof(T)));
    capacity_ = capacity;
  }

  T* items_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace halo
