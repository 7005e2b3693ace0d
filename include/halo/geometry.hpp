// Vectors and boxes.
#pragma once

#include <cmath>
#include <cstddef>
#include <type_traits>

namespace halo {

template <class Real>
struct Vector {
  Real x = 0, y = 0, z = 0;

  constexpr Real& operator[](size_t axis) { return axis == 0 ? x : axis == 1 ? y : z; }
  constexpr Real operator[](size_t axis) const { return axis == 0 ? x : axis == 1 ? y : z; }

  friend constexpr Vector operator+(Vector a, Vector b) { return {a.x + b.x, a.y + b.y, a.z + b.z}; }
  friend constexpr Vector operator-(Vector a, Vector b) { return {a.x - b.x, a.y - b.y, a.z - b.z}; }
  friend constexpr Vector operator-(Vector a) { return {-a.x, -a.y, -a.z}; }
  friend constexpr Vector operator*(Real s, Vector a) { return {s * a.x, s * a.y, s * a.z}; }
  friend constexpr Vector operator*(Vector a, Real s) { return s * a; }
  friend constexpr Vector operator/(Vector a, Real s) { return {a.x / s, a.y / s, a.z / s}; }
  constexpr Vector& operator+=(Vector b) { return *this = *this + b; }
  constexpr Vector& operator-=(Vector b) { return *this = *this - b; }
  constexpr Vector& operator*=(Real s) { return *this = *this * s; }
  friend constexpr bool operator==(const Vector&, const Vector&) = default;
};

using Vec3 = Vector<double>;
using Vec3f = Vector<float>;

constexpr Vec3 widen(Vec3f a) { return {a.x, a.y, a.z}; }
constexpr Vec3f narrow(Vec3 a) {
  return {static_cast<float>(a.x), static_cast<float>(a.y), static_cast<float>(a.z)};
}

template <class Real>
constexpr Real dot(Vector<Real> a, Vector<Real> b) {
  return a.x * b.x + a.y * b.y + a.z * b.z;
}

template <class Real>
constexpr Vector<Real> cross(Vector<Real> a, Vector<Real> b) {
  return {a.y * b.z - a.z * b.y, a.z * b.x - a.x * b.z, a.x * b.y - a.y * b.x};
}

template <class Real>
Real length(Vector<Real> a) {
  return std::sqrt(dot(a, a));
}

namespace detail {
/// A power of two brings a vector to where its square neither loses digits nor overflows.
template <class Real>
struct UnitScaling {
  static constexpr bool is_float = std::is_same_v<Real, float>;
  static constexpr auto least = Real(is_float ? 0x1p-100 : 0x1p-960),
                        factor = Real(is_float ? 0x1p90 : 0x1p600);
};
}  // namespace detail

/// The same direction with length 1, or zero for zero.
template <class Real>
Vector<Real> unit(Vector<Real> a) {
  using Scaling = detail::UnitScaling<Real>;
  const Real square = dot(a, a);
  a *= square < Scaling::least ? Scaling::factor : square > 1 / Scaling::least ? 1 / Scaling::factor : 1;
  const Real size = length(a);
  return size > 0 ? a / size : Vector<Real>{};
}

/// `a`, shortened if need be to the length `longest`.
template <class Real>
Vector<Real> at_most(Vector<Real> a, std::type_identity_t<Real> longest) {
  return dot(a, a) > longest * longest ? a * (longest / length(a)) : a;
}

/// A radius or a range that also takes in agents exactly `range` away, as on a lattice. It is longer by one
/// part in 2^30, so that a rounding error in their positions does not leave them out either.
constexpr double inclusive(double range) { return range + range * 0x1p-30; }

/// The shortest difference that is the same round a periodic wall. `period` may be infinite.
constexpr double nearest_image(double difference, double period) {
  const double half = 0.5 * period;
  return difference > half ? difference - period : difference < -half ? difference + period : difference;
}

constexpr Vec3 nearest_image(Vec3 difference, Vec3 period) {
  return {nearest_image(difference.x, period.x), nearest_image(difference.y, period.y),
          nearest_image(difference.z, period.z)};
}

/// The points with low <= p < high on every axis.
struct Box {
  Vec3 low, high;

  constexpr Vec3 size() const { return high - low; }
  constexpr Vec3 centre() const { return 0.5 * (low + high); }
  constexpr bool empty() const { return !(low.x < high.x && low.y < high.y && low.z < high.z); }
  constexpr bool contains(Vec3 p) const {
    return low.x <= p.x && p.x < high.x && low.y <= p.y && p.y < high.y && low.z <= p.z && p.z < high.z;
  }
  friend constexpr bool operator==(const Box&, const Box&) = default;
};

}  // namespace halo
