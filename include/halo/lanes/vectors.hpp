// A vector for each of 16 agents. It computes what halo/geometry.hpp does, in the same order, and plain
// vectors mix with it.
#pragma once

#include "halo/geometry.hpp"
#include "halo/lanes/functions.hpp"

namespace halo {

template <class T, class Target>
struct Vector<lanes::Lanes<T, Target>> {
  using Real = lanes::Lanes<T, Target>;
  Real x, y, z;

  Vector() = default;
  Vector(const Real& along_x, const Real& along_y, const Real& along_z)
      : x(along_x), y(along_y), z(along_z) {}
  Vector(const Vector<T>& all) : x(all.x), y(all.y), z(all.z) {}  // NOLINT(google-explicit-constructor)

  Real& operator[](size_t axis) & { return axis == 0 ? x : axis == 1 ? y : z; }
  const Real& operator[](size_t axis) const& { return axis == 0 ? x : axis == 1 ? y : z; }
  Real operator[](size_t axis) && { return (*this)[axis]; }

  friend Vector operator+(const Vector& a, const Vector& b) { return {a.x + b.x, a.y + b.y, a.z + b.z}; }
  friend Vector operator-(const Vector& a, const Vector& b) { return {a.x - b.x, a.y - b.y, a.z - b.z}; }
  friend Vector operator-(const Vector& a) { return {-a.x, -a.y, -a.z}; }
  friend Vector operator*(const Real& s, const Vector& a) { return {s * a.x, s * a.y, s * a.z}; }
  friend Vector operator*(const Vector& a, const Real& s) { return s * a; }
  friend Vector operator/(const Vector& a, const Real& s) { return {a.x / s, a.y / s, a.z / s}; }
  Vector& operator+=(const Vector& b) { return *this = *this + b; }
  Vector& operator-=(const Vector& b) { return *this = *this - b; }
  Vector& operator*=(const Real& s) { return *this = *this * s; }
  friend auto operator==(const Vector& a, const Vector& b) {
    return (a.x == b.x) & (a.y == b.y) & (a.z == b.z);
  }
  friend auto operator!=(const Vector& a, const Vector& b) { return !(a == b); }

  friend Real dot(const Vector& a, const Vector& b) { return a.x * b.x + a.y * b.y + a.z * b.z; }
  friend Vector cross(const Vector& a, const Vector& b) { return halo::cross<Real>(a, b); }
  friend Real length(const Vector& a) { return lanes::sqrt(dot(a, a)); }

  friend Vector where(const lanes::Lanes<bool, Target>& condition, const Vector& yes, const Vector& no) {
    using detail::lanes::selected;
    return {selected(condition, yes.x, no.x), selected(condition, yes.y, no.y),
            selected(condition, yes.z, no.z)};
  }

  friend Vector unit(const Vector& a) {
    using Scaling = detail::UnitScaling<T>;
    const Real square = dot(a, a);
    const Vector scaled =
        a * lanes::where(square < Scaling::least, Scaling::factor,
                         lanes::where(square > 1 / Scaling::least, 1 / Scaling::factor, T(1)));
    const Real size = length(scaled);
    return where(size > 0, scaled / size, Vector());
  }

  friend Vector at_most(const Vector& a, const Real& longest) {
    const auto is_longer = dot(a, a) > longest * longest;
    return detail::lanes::holds_for_any(is_longer) ? where(is_longer, a * (longest / length(a)), a) : a;
  }
};

namespace lanes {

template <class Target>
Vector<Lanes<double, Target>> widen(const Vector<Lanes<float, Target>>& a) {
  return {a.x, a.y, a.z};
}
template <class Target>
Vector<Lanes<float, Target>> narrow(const Vector<Lanes<double, Target>>& a) {
  return {a.x, a.y, a.z};
}

template <class T, class Target, std::floating_point Real>
auto operator*(const Lanes<T, Target>& s, const Vector<Real>& a) {
  return s * Vector<Lanes<Real, Target>>(a);
}
template <class T, class Target, std::floating_point Real>
auto operator*(const Vector<Real>& a, const Lanes<T, Target>& s) {
  return s * a;
}

template <std::floating_point Real>
Vector<Real> where(std::integral auto condition, const Vector<Real>& yes, const Vector<Real>& no) {
  return condition ? yes : no;
}
template <class Target, std::floating_point Real>
auto where(const Lanes<bool, Target>& condition, const Vector<Real>& yes, const Vector<Real>& no) {
  return where(condition, Vector<Lanes<Real, Target>>(yes), no);
}

}  // namespace lanes
}  // namespace halo
