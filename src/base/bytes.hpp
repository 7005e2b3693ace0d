// Buffers of plain data, and bounds-checked writing and reading of them. All formats are little-endian.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/array.hpp"
#include "base/error.hpp"

namespace halo {

static_assert(std::endian::native == std::endian::little);

using Bytes = Array<std::byte>;
using ByteView = std::span<const std::byte>;

constexpr size_t round_up(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

inline ByteView view_of(std::string_view text) { return std::as_bytes(std::span(text)); }
inline Bytes bytes_of(std::string_view text) { return Bytes(view_of(text)); }
inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
inline std::string string_of(ByteView bytes) { return std::string(text_of(bytes)); }

/// Reads a value from memory of any alignment.
template <class T>
T load(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(std::byte* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

/// Appends a value, which must have no padding.
template <class T>
void put(Bytes& out, const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  store(out.extend(sizeof value), value);
}

/// Appends zeros until the size is a multiple of eight.
inline void pad_to_word(Bytes& out) { out.resize(round_up(out.size(), 8), std::byte{}); }

/// Reads untrusted bytes from front to back. Throws Corrupt instead of reading past the end.
class Reader {
 public:
  explicit Reader(ByteView bytes) : bytes_(bytes) {}

  ByteView take(size_t count, size_t item_bytes = 1) {
    if (item_bytes != 0 && count > left() / item_bytes) throw Corrupt("the data ends too early");
    const ByteView taken = bytes_.subspan(at_, count * item_bytes);
    at_ += taken.size();
    return taken;
  }

  template <class T>
  T get() {
    return load<T>(take(sizeof(T)).data());
  }

  void skip_padding() { take(round_up(at_, 8) - at_); }
  size_t left() const { return bytes_.size() - at_; }

 private:
  ByteView bytes_;
  size_t at_ = 0;
};

}  // namespace halo
