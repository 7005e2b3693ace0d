// Functions that take plain numbers and lanes alike, and give both the same bits.
#pragma once

#include <cmath>
#include <iterator>
#include <type_traits>

#include "halo/lanes/numbers.hpp"
#include "halo/math.hpp"

namespace halo::lanes {

/// The type of one lane of a number, or of a plain one.
template <class T>
using Plain = detail::lanes::NumberOf<std::remove_cvref_t<T>>;

/// A static_cast, but a real number beyond an integer's range gives the nearest integer in it, and NaN gives
/// 0.
template <class To, detail::lanes::Number From>
auto convert(const From& value) {
  if constexpr (std::is_same_v<detail::lanes::NumberOf<From>, To>) {
    return value;
  } else {
    return detail::lanes::cast<To>(value);
  }
}

/// `condition ? yes : no`, but both are computed.
template <detail::lanes::Number Condition, detail::lanes::Number A, detail::lanes::Number B>
auto where(const Condition& condition, const A& yes, const B& no) {
  using namespace detail::lanes;
  using T = std::common_type_t<NumberOf<A>, NumberOf<B>>;
  using Target = TargetOf<Condition, std::conditional_t<OnLanes<A>, A, B>>;
  if constexpr (std::is_void_v<Target>) {
    return condition ? static_cast<T>(yes) : static_cast<T>(no);
  } else {
    return selected<T, Target>(as<bool, Target>(condition), as<T, Target>(yes), as<T, Target>(no));
  }
}

/// `b < a ? b : a`, in the type of their sum.
template <detail::lanes::Number A, detail::lanes::Number B>
auto min(const A& a, const B& b) {
  if constexpr (detail::lanes::Operands<A, B>) {
    return detail::lanes::arithmetic<detail::lanes::Op::smaller>(a, b);
  } else {
    return std::min<detail::lanes::Promoted<A, B>>(a, b);
  }
}

/// `a < b ? b : a`, in the type of their sum.
template <detail::lanes::Number A, detail::lanes::Number B>
auto max(const A& a, const B& b) {
  if constexpr (detail::lanes::Operands<A, B>) {
    return detail::lanes::arithmetic<detail::lanes::Op::larger>(a, b);
  } else {
    return std::max<detail::lanes::Promoted<A, B>>(a, b);
  }
}

auto clamp(const detail::lanes::Number auto& value, const detail::lanes::Number auto& low,
           const detail::lanes::Number auto& high) {
  return lanes::min(lanes::max(value, low), high);
}

// Argument-dependent lookup must not find these. For one agent a bare sqrt(a_float) is C's, in double, and a
// bare abs is C's, for integers.
namespace only_by_name {

using std::abs;

template <class T, class Target>
auto abs(const Lanes<T, Target>& a) {
  using Result = decltype(std::abs(T()));
  const auto& x = detail::lanes::as<Result, Target>(a);
  return detail::lanes::applied<detail::lanes::Op::magnitude, Result>(x, x);
}

using std::sqrt;
template <class T, class Target>
auto sqrt(const Lanes<T, Target>& a) {
  using Result = decltype(std::sqrt(T()));
  const auto& x = detail::lanes::as<Result, Target>(a);
  return detail::lanes::applied<detail::lanes::Op::root, Result>(x, x);
}

// These are computed for one lane after another.
#define HALO_DETAIL_FUNCTION(home, name)                                      \
  using home::name;                                                           \
  template <class T, class Target>                                            \
  auto name(const Lanes<T, Target>& a) {                                      \
    return detail::lanes::lane_by_lane([](T x) { return home::name(x); }, a); \
  }
HALO_DETAIL_FUNCTION(std, floor)
HALO_DETAIL_FUNCTION(std, ceil)
HALO_DETAIL_FUNCTION(std, round)
HALO_DETAIL_FUNCTION(halo, exp)
HALO_DETAIL_FUNCTION(halo, expm1)
HALO_DETAIL_FUNCTION(halo, log)
HALO_DETAIL_FUNCTION(halo, log1p)
HALO_DETAIL_FUNCTION(halo, cbrt)
HALO_DETAIL_FUNCTION(halo, sin)
HALO_DETAIL_FUNCTION(halo, cos)
HALO_DETAIL_FUNCTION(halo, acos)
HALO_DETAIL_FUNCTION(halo, tanh)
#undef HALO_DETAIL_FUNCTION

using halo::pow;
template <class A, class B>
requires detail::lanes::Operands<A, B>
auto pow(const A& a, const B& b) {
  using Real = Lanes<double, detail::lanes::TargetOf<A, B>>;
  return detail::lanes::lane_by_lane([](double x, double y) { return halo::pow(x, y); }, Real(a), Real(b));
}

}  // namespace only_by_name
using namespace only_by_name;  // NOLINT(google-build-using-namespace)

}  // namespace halo::lanes
