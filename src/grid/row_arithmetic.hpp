// Arithmetic along a row of voxels, written once for four voxels at a time and for one:
//
//   along_row(width, [&](auto at) { at.set(to, where(at(from) < 0, 0, 2 * at(from))); });
//
// Each operation rounds every voxel as it would a double, so the bits do not depend on the instructions.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>

namespace halo {

class FourDoubles {
 public:
  using Doubles = double __attribute__((vector_size(32)));
  using Bits = decltype(Doubles{} < Doubles{});

  // A copy constructor of its own makes a class pass in memory, and so alike for every instruction set.
  // NOLINTBEGIN(modernize-use-equals-default)
  struct Mask {
    explicit Mask(const Bits& its_bits) : bits(its_bits) {}
    Mask(const Mask& other) : bits(other.bits) {}
    Bits bits;
  };
  FourDoubles(const FourDoubles& other) : all(other.all) {}
  // NOLINTEND(modernize-use-equals-default)
  explicit FourDoubles(const Doubles& four) : all(four) {}
  // By way of integers, since g++ would build a list of four doubles anew in each turn of a loop.
  // NOLINTNEXTLINE(google-explicit-constructor)
  FourDoubles(double each) : all(Doubles(Bits{} | std::bit_cast<int64_t>(each))) {}

  friend FourDoubles operator+(const FourDoubles& a, const FourDoubles& b) {
    return FourDoubles(a.all + b.all);
  }
  friend FourDoubles operator-(const FourDoubles& a, const FourDoubles& b) {
    return FourDoubles(a.all - b.all);
  }
  friend FourDoubles operator*(const FourDoubles& a, const FourDoubles& b) {
    return FourDoubles(a.all * b.all);
  }
  friend FourDoubles operator/(const FourDoubles& a, const FourDoubles& b) {
    return FourDoubles(a.all / b.all);
  }
  friend FourDoubles operator-(const FourDoubles& a) { return FourDoubles(-a.all); }
  friend Mask operator<(const FourDoubles& a, const FourDoubles& b) { return Mask(a.all < b.all); }
  friend Mask operator>(const FourDoubles& a, const FourDoubles& b) { return Mask(a.all > b.all); }
  friend Mask operator>=(const FourDoubles& a, const FourDoubles& b) { return Mask(a.all >= b.all); }

  Doubles all;
};

inline double where(bool condition, double yes, double no) { return condition ? yes : no; }
inline FourDoubles where(const FourDoubles::Mask& mask, const FourDoubles& yes, const FourDoubles& no) {
  using Bits = FourDoubles::Bits;
  return FourDoubles(FourDoubles::Doubles((mask.bits & Bits(yes.all)) | (~mask.bits & Bits(no.all))));
}

inline double magnitude(double value) { return std::abs(value); }
inline FourDoubles magnitude(const FourDoubles& values) {
  return FourDoubles(FourDoubles::Doubles(FourDoubles::Bits(values.all) & INT64_MAX));
}

/// A place in rows that begin together.
struct OneVoxel {
  size_t index;

  double operator()(const double* row) const { return row[index]; }
  void set(double* row, double value) const { row[index] = value; }
};

struct FourVoxels {
  using Unaligned [[gnu::aligned(8), gnu::may_alias]] = FourDoubles::Doubles;
  size_t first;

  FourDoubles operator()(const double* row) const {
    const FourDoubles::Doubles four = *reinterpret_cast<const Unaligned*>(row + first);
    return FourDoubles(four);
  }
  void set(double* row, const FourDoubles& values) const {
    *reinterpret_cast<Unaligned*>(row + first) = values.all;
  }
};

/// `visit` may not read what it has set for another voxel.
void along_row(size_t width, const auto& visit) {
  size_t done = 0;
  for (; done + 4 <= width; done += 4) visit(FourVoxels{done});
  for (; done < width; ++done) visit(OneVoxel{done});
}

}  // namespace halo
