// A sum of doubles that is rounded once, at the end, and so depends on no order.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/bytes.hpp"

namespace halo {

/// One long fixed-point number that spans every double. Only the digits in use are ever visited.
class ExactTotal {
 public:
  void add(double term);
  void add(const ExactTotal& other);

  /// The nearest double, ties to even. A total of zero is +0. NaN if a term was, or if both infinities were.
  double rounded() const;

  /// Equal totals give equal bytes.
  void write(Bytes& out) const;
  /// Throws Corrupt.
  static ExactTotal read(Reader& in);

 private:
  enum Special : uint8_t { plus_infinity = 1, minus_infinity = 2, not_a_number = 3 };

  /// Enough for 2^64 terms of any size. Two more take what merging damaged input could carry out.
  static constexpr int written_digits = 68;
  static constexpr int all_digits = written_digits + 2;

  void note_additions(uint32_t count, int first, int end);
  /// Brings every digit into [-2^31, 2^31), which is a unique form, and drops zeros at both ends.
  void carry();

  std::array<int64_t, all_digits> digits_{};  ///< digit i counts units of 2^(32 i - 1074)
  int first_ = all_digits, end_ = 0;          ///< digits outside are 0
  uint32_t additions_ = 0;                    ///< no digit is beyond 2^32 times this
  uint8_t special_ = 0;
};

/// The exact sum, rounded once.
double exact_sum(std::span<const double> terms);

}  // namespace halo
