// Numbers of any width, side by side, lowest bit first.
#pragma once

#include <array>

#include "base/bytes.hpp"

namespace halo::compression {

/// The most 32-bit words in any processor's vector. Kernels may touch so many past the end of an array.
inline constexpr size_t most_lanes = 16;

/// Numbers that wait to be written, and how many bits each takes.
template <size_t capacity>
struct LongFields {
  alignas(64) std::array<uint64_t, capacity + most_lanes> bits, lengths;
};

class BitWriter {
 public:
  /// Writing may touch so many bytes past the last that it fills.
  static constexpr size_t margin_bytes = 8;

  /// Goes on in other memory, to which the bytes so far have been moved.
  void move_to(std::byte* next) { next_ = next; }
  /// The first byte that is not yet full.
  std::byte* next() const { return next_; }
  /// Past the last byte, whether that is full or not.
  std::byte* finish() {
    *next_ = static_cast<std::byte>(pending_);
    return next_ + (count_ != 0 ? 1 : 0);
  }

  /// `bits` must be below 2^count, and `count` at most 64.
  void put(uint64_t bits, uint64_t count) {
    const uint64_t overflow = bits >> 1 >> (63 - count_);
    pending_ |= bits << count_;
    count_ += count;
    store(next_, pending_);
    next_ += count_ / 8;
    pending_ = (pending_ >> (count_ & 56) & (count_ / 64 - 1)) | overflow;
    count_ %= 8;
  }

 private:
  std::byte* next_ = nullptr;
  uint64_t pending_ = 0;
  uint64_t count_ = 0;
};

/// Reads zeros past the end. Ask `bytes_read` afterwards.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  /// At least the next 56 bits.
  uint64_t peek() const {
    const size_t at = position_ / 8;
    if (at + 8 <= bytes_.size()) [[likely]]
      return load<uint64_t>(bytes_.data() + at) >> position_ % 8;
    uint64_t last = 0;
    if (at < bytes_.size()) std::memcpy(&last, bytes_.data() + at, bytes_.size() - at);
    return last >> position_ % 8;
  }

  void skip(uint32_t count) { position_ += count; }
  size_t bytes_read() const { return (position_ + 7) / 8; }

 private:
  ByteView bytes_;
  size_t position_ = 0;
};

}  // namespace halo::compression
