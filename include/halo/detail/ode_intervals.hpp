// What a formula gives for all the states of a box at once, and whether it is smooth there.
//
// A formula can change abruptly only where a divisor, or the argument of a root or a logarithm, is near 0;
// where a condition turns; where the argument of exp, tanh or a wave sweeps a wide range; or where a product
// of many factors does. Each operation
// tests that of its own operands, so no width of a pole or a dip is too small. The ends hold every value
// that is not NaN, also where the formula is rough. They are rounded as those values are, and not outwards.
#pragma once

#include <algorithm>

#include "halo/lanes.hpp"

namespace halo::detail {

/// `Real` is double, or doubles on lanes.
template <class Real>
using ConditionOf = decltype(Real() < 0);

template <class Real>
struct Interval {
  Real low, high;
  ConditionOf<Real> is_smooth;
  int factors = 1;  ///< at most so many untested ranges have been multiplied to give it

  Interval(const Real& low, const Real& high, const ConditionOf<Real>& is_smooth, int factors = 1)
      : low(low), high(high), is_smooth(is_smooth), factors(factors) {}
  template <lanes::Number Value = double>
  Interval(const Value& value = 0)
      : low(value), high(low), is_smooth(true) {}  // NOLINT(google-explicit-constructor)

  static Interval between(const Real& one, const Real& other, const ConditionOf<Real>& is_smooth,
                          int factors = 1) {
    const auto number = [](const Real& end) -> Real {
      return halo::lanes::where(end == end, end, 0.0);
    };  // 0 * inf
    const Real first = number(one), second = number(other);
    return {halo::lanes::min(first, second), halo::lanes::max(first, second), is_smooth, factors};
  }

  /// A product of a few factors is smooth at 0 too. One of many, such as (1 - x * x)^500, can be a pulse.
  Interval as_product_of(int count) const {
    return count <= 32 ? Interval(low, high, is_smooth, count) : Interval(low, high, is_steady());
  }

  /// Whether 0 is at least half of the width away.
  ConditionOf<Real> is_clear_of_zero() const {
    return is_smooth & (((low > 0) & (high <= 3 * low)) | ((high < 0) & (low >= 3 * high)));
  }
  /// Whether a root or a quotient of it is smooth. That of a constant is, as for a substance that is absent.
  ConditionOf<Real> is_steady() const { return is_clear_of_zero() | (is_smooth & (low == high)); }
  ConditionOf<Real> is_narrower_than(double width) const {
    return is_smooth & ((high - low <= width) | (low == high));
  }

  /// This, or all numbers where it has a pole.
  Interval or_all_if(const ConditionOf<Real>& has_pole) const {
    return {halo::lanes::where(has_pole, -infinity, low), halo::lanes::where(has_pole, infinity, high),
            is_smooth, factors};
  }
  ConditionOf<Real> passes_zero() const { return (low <= 0) & (high >= 0) & (low < high); }

  operator double() const {  // NOLINT(google-explicit-constructor): it exists for its message
    static_assert(
        lanes::never<Real>,
        "in a formula, a variable may stand for a whole range: for a function use that of halo::lanes, "
        "and for a local variable `auto`; or let the rates take only the state, and return an array");
    return 0;
  }
};

/// A comparison of intervals.
template <class Real>
struct Verdict {
  ConditionOf<Real> holds, is_sure;

  Verdict(const ConditionOf<Real>& holds,
          const ConditionOf<Real>& is_sure = true)  // NOLINT(google-explicit-constructor)
      : holds(holds), is_sure(is_sure) {}

  friend Verdict operator!(const Verdict& a) { return Verdict(!a.holds, a.is_sure); }
  friend Verdict operator&(const Verdict& a, const Verdict& b) {
    return Verdict(a.holds & b.holds,
                   (a.is_sure & b.is_sure) | (a.is_sure & !a.holds) | (b.is_sure & !b.holds));
  }
  friend Verdict operator|(const Verdict& a, const Verdict& b) { return !((!a) & (!b)); }

  explicit operator bool() const {
    static_assert(lanes::never<Real>,
                  "in a formula, a comparison may stand for a whole range: for `if` and `?:` use "
                  "halo::lanes::where, and for && and || write (a) & (b), or (a) | (b)");
    return false;
  }
};

template <class T>
struct RealIn {
  using type = void;
};
template <class Real>
struct RealIn<Interval<Real>> {
  using type = Real;
};
template <class T>
concept IsInterval = !std::is_void_v<typename RealIn<T>::type>;
template <class T>
concept Quantity = IsInterval<T> || lanes::Number<T>;
template <class A, class B>
concept WithInterval = Quantity<A> && Quantity<B> &&(IsInterval<A> || IsInterval<B>);
template <class A, class B>
using IntervalFor = std::conditional_t<IsInterval<A>, A, B>;

template <class Real>
Interval<Real> operator-(const Interval<Real>& a) {
  return {-a.high, -a.low, a.is_smooth, a.factors};
}

template <class A, class B>
requires WithInterval<A, B> IntervalFor<A, B>
operator+(const A& first, const B& second) {
  const IntervalFor<A, B> a(first), b(second);
  return IntervalFor<A, B>(a.low + b.low, a.high + b.high, a.is_smooth & b.is_smooth,
                           std::max(a.factors, b.factors));
}

template <class A, class B>
requires WithInterval<A, B> IntervalFor<A, B>
operator-(const A& a, const B& b) { return a + -IntervalFor<A, B>(b); }

template <class A, class B>
requires WithInterval<A, B> IntervalFor<A, B>
operator*(const A& a, const B& b) {
  if constexpr (!IsInterval<A>) {
    return b * a;
  } else if constexpr (!IsInterval<B>) {
    return A::between(a.low * b, a.high * b, a.is_smooth, a.factors);
  } else {
    const A one = a * b.low, other = a * b.high;
    return A(halo::lanes::min(one.low, other.low), halo::lanes::max(one.high, other.high),
             a.is_smooth & b.is_smooth)
        .as_product_of(a.factors + b.factors);
  }
}

template <class A, class B>
requires WithInterval<A, B> IntervalFor<A, B>
operator/(const A& a, const B& b) {
  if constexpr (IsInterval<B>) {
    return a * B(1 / b.high, 1 / b.low, b.is_steady()).or_all_if(b.passes_zero());
  } else {
    return A::between(a.low / b, a.high / b, a.is_smooth, a.factors);
  }
}

template <IsInterval A>
A& operator+=(A& a, const Quantity auto& b) {
  return a = a + b;
}
template <IsInterval A>
A& operator-=(A& a, const Quantity auto& b) {
  return a = a - b;
}
template <IsInterval A>
A& operator*=(A& a, const Quantity auto& b) {
  return a = a * b;
}
template <IsInterval A>
A& operator/=(A& a, const Quantity auto& b) {
  return a = a / b;
}

template <class A, class B>
requires WithInterval<A, B>
auto operator<(const A& first, const B& second) {
  const IntervalFor<A, B> a(first), b(second);
  return Verdict<decltype(a.low)>(a.high < b.low, (a.high < b.low) | (a.low >= b.high));
}
template <class A, class B>
requires WithInterval<A, B>
auto operator>(const A& a, const B& b) { return b < a; }
template <class A, class B>
requires WithInterval<A, B>
auto operator<=(const A& a, const B& b) { return !(b < a); }
template <class A, class B>
requires WithInterval<A, B>
auto operator>=(const A& a, const B& b) { return !(a < b); }
template <class A, class B>
requires WithInterval<A, B>
auto operator==(const A& a, const B& b) { return (a <= b) & (a >= b); }
template <class A, class B>
requires WithInterval<A, B>
auto operator!=(const A& a, const B& b) { return (a < b) | (a > b); }

}  // namespace halo::detail

namespace halo::lanes {

/// The branch that is not taken may be rough.
template <class Real, detail::Quantity A, detail::Quantity B>
detail::Interval<Real> where(const detail::Verdict<Real>& which, const A& if_so, const B& if_not) {
  const detail::Interval<Real> yes(if_so), no(if_not);
  return {
      lanes::where(which.is_sure, lanes::where(which.holds, yes.low, no.low), lanes::min(yes.low, no.low)),
      lanes::where(which.is_sure, lanes::where(which.holds, yes.high, no.high),
                   lanes::max(yes.high, no.high)),
      detail::ConditionOf<Real>(which.is_sure & lanes::where(which.holds, yes.is_smooth, no.is_smooth)),
      std::max(yes.factors, no.factors)};
}
template <class A, class B>
requires detail::WithInterval<A, B>
auto where(const detail::lanes::Number auto& which, const A& yes, const B& no) {
  return lanes::where(detail::Verdict<decltype(detail::IntervalFor<A, B>::low)>(which), yes, no);
}

template <class A, class B>
requires detail::WithInterval<A, B>
auto min(const A& first, const B& second) {
  const detail::IntervalFor<A, B> a(first), b(second), either = lanes::where(b < a, b, a);
  return detail::IntervalFor<A, B>(either.low, lanes::min(a.high, b.high), either.is_smooth, either.factors);
}
template <class A, class B>
requires detail::WithInterval<A, B>
auto max(const A& a, const B& b) {
  return -lanes::min(-detail::IntervalFor<A, B>(a), -detail::IntervalFor<A, B>(b));
}
template <detail::Quantity A, detail::Quantity B, detail::Quantity C>
requires(detail::IsInterval<A> || detail::IsInterval<B> ||
         detail::IsInterval<C>) auto clamp(const A& value, const B& low, const C& high) {
  return lanes::min(lanes::max(value, low), high);
}

namespace only_by_name {

template <class Real>
detail::Interval<Real> abs(const detail::Interval<Real>& a) {
  const detail::Interval<Real> either = lanes::where(a < 0, -a, a);
  return {lanes::max(either.low, 0), either.high, either.is_smooth, either.factors};
}

// Each of these rises with its argument, from the `least` that it takes.
#define HALO_DETAIL_RISING(name, least, ...)                                                       \
  template <class Real>                                                                            \
  detail::Interval<Real> name(const detail::Interval<Real>& a) {                                   \
    return detail::Interval<Real>(name(lanes::max(a.low, least)), name(lanes::max(a.high, least)), \
                                  __VA_ARGS__);                                                    \
  }
HALO_DETAIL_RISING(sqrt, 0, a.is_steady() & (a.low >= 0))
HALO_DETAIL_RISING(cbrt, -detail::infinity, a.is_steady())
HALO_DETAIL_RISING(log, 0, a.is_steady() & (a.low >= 0))
HALO_DETAIL_RISING(log1p, -1, (a + 1).is_steady() & (a.low >= -1))
HALO_DETAIL_RISING(exp, -detail::infinity, a.is_narrower_than(2) | (a.is_smooth & (a.high < -750)))
HALO_DETAIL_RISING(expm1, -detail::infinity, a.is_narrower_than(2) | (a.is_smooth & (a.high < -40)))
HALO_DETAIL_RISING(tanh, -detail::infinity,
                   a.is_narrower_than(1) | (a.is_smooth & ((a.low > 20) | (a.high < -20))))
#undef HALO_DETAIL_RISING

template <class Real>
detail::Interval<Real> sin(const detail::Interval<Real>& a) {
  const Real half = 0.5 * (a.high - a.low), middle = sin(a.low + half);
  return {lanes::max(-1, middle - half), lanes::min(1, middle + half), a.is_narrower_than(2)};
}
template <class Real>
detail::Interval<Real> cos(const detail::Interval<Real>& a) {
  return sin(a + pi / 2);
}

/// A small whole power is smooth at 0 too. Any other is taken for exp(exponent * log(base)).
template <class A, class B>
requires detail::WithInterval<A, B> detail::IntervalFor<A, B> pow(const A& base, const B& exponent) {
  if constexpr (detail::IsInterval<B>) {
    return exp(exponent * log(base));
  } else {
    using Real = decltype(base.low);
    const Real power = exponent;
    const auto is_whole = abs(power) + 0x1p52 - 0x1p52 == abs(power);
    const Real least = lanes::where(is_whole, base.low, lanes::max(base.low, 0));
    const A ends = A::between(pow(least, power), pow(base.high, power), true);
    const auto is_small = base.is_smooth & is_whole & (power >= 0) & (power <= 8);
    const auto is_gentle = base.is_steady() & (base.low >= 0) & (ends.high <= 8 * ends.low);
    const Real low = lanes::where(base.passes_zero() & (power > 0), lanes::min(ends.low, 0), ends.low);
    return A(low, ends.high, is_small | is_gentle)
        .or_all_if(base.passes_zero() & (least < 0) & (power < 0))
        .as_product_of(8 * base.factors);
  }
}

}  // namespace only_by_name
}  // namespace halo::lanes
