// A number for each of 16 agents. Every operator gives each lane what C++ gives one number of that type, with
// the same promotions: so 0.1 * a_float is a double. What has no such meaning does not compile.
#pragma once

#include <array>
#include <concepts>
#include <cstdint>
#include <limits>
#include <type_traits>

#include "halo/lanes/targets.hpp"

namespace halo::lanes {
template <class T, class Target>
class Lanes;
}

namespace halo::detail::lanes {

using halo::lanes::Lanes;

template <class...>
inline constexpr bool never = false;

template <class T>
concept IsPlain = std::is_arithmetic_v<T> || std::is_enum_v<T>;

template <class T>
struct Traits {
  using Number = T;
  using Target = void;
};
template <class T, class On>
struct Traits<Lanes<T, On>> {
  using Number = T;
  using Target = On;
};
/// The type of one lane, or of a plain number.
template <class T>
using NumberOf = typename Traits<T>::Number;
template <class T>
concept OnLanes = !std::is_void_v<typename Traits<T>::Target>;
template <class T>
concept Number = IsPlain<T> || OnLanes<T>;
template <class A, class B>
concept Operands = (OnLanes<A> && Number<B>) || (IsPlain<A> && OnLanes<B>);
template <class A, class B = A>
using TargetOf = typename Traits<std::conditional_t<OnLanes<A>, A, B>>::Target;

template <class T>
using Underlying =
    typename std::conditional_t<std::is_enum_v<T>, std::underlying_type<T>, std::type_identity<T>>::type;
/// The type in which a lane holds a T.
template <class T, class U = Underlying<T>>
using Widened = std::conditional_t<
    std::is_floating_point_v<U> || std::is_same_v<U, bool>, U,
    std::conditional_t<sizeof(U) == 8, std::conditional_t<std::is_signed_v<U>, int64_t, uint64_t>,
                       std::conditional_t<sizeof(U) == 4 && std::is_unsigned_v<U>, uint32_t, int32_t>>>;
template <class T, class Target>
using Stored = std::conditional_t<is_one_lane<Target>, T, Widened<T>>;
/// The type in which C++ adds the two.
template <class A, class B>
using Promoted = decltype(NumberOf<A>() + NumberOf<B>());

struct Unset {};

template <class To, class Target, class From>
decltype(auto) as(const From& value);

}  // namespace halo::detail::lanes

namespace halo::lanes {

template <class T, class Target>
class Lanes {
  static_assert(detail::lanes::IsPlain<T> && sizeof(T) <= 8, "on lanes, a number has at most 64 bits");

 public:
  Lanes() : Lanes(T()) {}
  explicit Lanes(detail::lanes::Unset) {}
  // Since this is not trivial, Lanes are passed in memory, whatever the instruction sets of caller and
  // callee.
  Lanes(const Lanes& other) noexcept { Target::copy(held, other.held); }
  template <detail::lanes::Number From>
  requires std::is_convertible_v<detail::lanes::NumberOf<From>, T> Lanes(
      const From& value) {  // NOLINT(google-explicit-constructor): as between plain numbers
    using Given = detail::lanes::NumberOf<From>;
    static_assert(!std::is_same_v<T, bool> || std::is_same_v<Given, bool>,
                  "on lanes, a number is not a condition: compare it, as in x != 0");
    static_assert(!(detail::lanes::OnLanes<From> && std::is_floating_point_v<Given> && std::is_integral_v<T>),
                  "on lanes, a real number becomes an integer only through lanes::convert<int>(x)");
    Target::copy(held, detail::lanes::as<T, Target>(value).held);
  }

  /// Changes only the lanes that the enclosing `when`s let in.
  Lanes& operator=(
      const Lanes& other) & noexcept {  // NOLINT(bugprone-unhandled-self-assignment): that is safe
    Target::assign(held, other.held);
    return *this;
  }

  operator T() const {  // NOLINT(google-explicit-constructor): it exists for its message
    static_assert(detail::lanes::never<T>,
                  "on lanes, this stands for many agents, so it is not a plain number or condition: for `if` "
                  "and `?:` use self.when or lanes::where, for a cast lanes::convert, for a variable `auto`, "
                  "for a function that of halo::lanes, and for anything else self.rarely");
    return {};
  }

  typename Target::template Held<detail::lanes::Stored<T, Target>> held;
};

}  // namespace halo::lanes

namespace halo::detail::lanes {

/// Whether it may hold for a lane that matters. It is for skipping work that would change nothing.
template <class Target>
bool holds_for_any(const Lanes<bool, Target>& condition) {
  if constexpr (is_traced<Target>) {
    return true;
  } else if constexpr (is_one_lane<Target>) {
    return condition.held;
  } else {
    return (condition.held.all & frame().active & frame().live) != 0;
  }
}

/// Nothing that the rule does for these lanes counts. Each of their agents is run again, singly.
template <class Target>
void set_aside(const Lanes<bool, Target>& condition) {
  if constexpr (is_traced<Target>) {
    Tracing::tracer().note(uint64_t(Op::set_aside), &condition.held.symbol, nullptr);
  } else if constexpr (!is_one_lane<Target>) {
    frame().live &= ~(condition.held.all & frame().active);
  }
}

template <class T, class Target>
T lane_of(const Lanes<T, Target>& numbers, size_t lane) {
  if constexpr (std::is_same_v<Widened<T>, bool>) {
    return static_cast<T>(numbers.held.all >> lane & 1);
  } else {
    Widened<T> number{};
    std::memcpy(&number, reinterpret_cast<const std::byte*>(&numbers.held) + lane * sizeof number,
                sizeof number);
    return static_cast<T>(number);
  }
}

/// Calls a plain function for each lane that matters. A lane for which it throws is set aside.
template <class Function, class Target, class... T>
[[gnu::noinline]] auto lane_by_lane(const Function& function, const Lanes<T, Target>&... arguments) noexcept
    requires(!is_one_lane<Target>) {
  using Result = decltype(function(T()...));
  Lanes<Result, Target> out(Unset{});
  if constexpr (is_traced<Target>) {
    static char identity;
    (Tracing::note(out.held.symbol, reinterpret_cast<uintptr_t>(&identity), &arguments.held.symbol, nullptr),
     ...);
  } else {
    std::array<Widened<Result>, width> results{};
    for (Bits left = frame().active & frame().live; left != 0; left &= left - 1) {
      const int lane = std::countr_zero(left);
      try {
        // NOLINTNEXTLINE(bugprone-signed-char-misuse): an int8_t is a number
        results[lane] = static_cast<Widened<Result>>(function(lane_of(arguments, lane)...));
      } catch (...) {
        frame().live &= ~(Bits{1} << lane);
      }
    }
    if constexpr (std::is_same_v<Widened<Result>, bool>) {
      out.held.all = 0;
      for (size_t lane = 0; lane < width; ++lane) out.held.all |= Bits{results[lane]} << lane;
    } else {
      std::memcpy(static_cast<void*>(&out.held), &results, sizeof results);
    }
  }
  return out;
}

template <class Function, class... T>
auto lane_by_lane(const Function& function, const Lanes<T, OneLane>&... arguments) {
  return Lanes<decltype(function(T()...)), OneLane>(function(arguments.held...));
}

template <Op op, class Result, class T, class Target>
Lanes<Result, Target> applied(const Lanes<T, Target>& a, const Lanes<T, Target>& b, int count = 0) {
  Lanes<Result, Target> out(Unset{});
  Target::template apply<op>(out.held, a.held, b.held, count);
  return out;
}

template <class T, class Target>
Lanes<T, Target> selected(const Lanes<bool, Target>& which, const Lanes<T, Target>& yes,
                          const Lanes<T, Target>& no) {
  Lanes<T, Target> out(Unset{});
  Target::select(out.held, which.held, yes.held, no.held);
  return out;
}

/// By one instruction, which must be right for every lane that matters.
template <class To, class From, class Target>
Lanes<To, Target> converted(const Lanes<From, Target>& value) {
  Lanes<To, Target> out(Unset{});
  Target::convert(out.held, value.held);
  return out;
}

/// A static_cast, but defined for every value: a real number beyond an integer's range gives the nearest
/// integer in it, and NaN gives 0.
template <class To, IsPlain From>
To cast(From value) {
  if constexpr (std::is_floating_point_v<From> && !std::is_floating_point_v<To> &&
                !std::is_same_v<To, bool>) {
    using Limits = std::numeric_limits<Underlying<To>>;
    if (!(value > static_cast<From>(Limits::min())))
      return static_cast<To>(std::isnan(value) ? 0 : Limits::min());
    if (value >= static_cast<From>(Limits::max())) return static_cast<To>(Limits::max());
  }
  return static_cast<To>(value);
}

template <class To, class From, class Target>
Lanes<To, Target> cast(const Lanes<From, Target>& value) {
  using A = Widened<From>;
  using B = Widened<To>;
  constexpr bool from_real = std::is_floating_point_v<A>, to_real = std::is_floating_point_v<B>;
  if constexpr (is_one_lane<Target>) {
    return cast<To>(value.held);
  } else if constexpr (std::is_same_v<From, bool>) {
    return selected(value, as<To, Target>(1), as<To, Target>(0));
  } else if constexpr (!from_real && !to_real && sizeof(A) == 4 && sizeof(B) == 4) {
    if constexpr (sizeof(To) == 4) return converted<To>(value);
    using Word = std::conditional_t<std::is_signed_v<Underlying<To>>, int32_t, uint32_t>;
    constexpr int unused_bits = 32 - 8 * sizeof(To);
    return converted<To>(converted<Word>(value) << unused_bits >> unused_bits);
  } else if constexpr (to_real && (from_real || std::is_same_v<A, int32_t>)) {
    return converted<To>(value);
  } else if constexpr (std::is_same_v<A, uint32_t> && std::is_same_v<B, double>) {
    return converted<double>(converted<int32_t>(value) ^ INT32_MIN) + 0x1p31;
  } else if constexpr (!from_real && !to_real && sizeof(A) == 8 && sizeof(B) == 4) {
    return cast<To>(converted<uint32_t>(converted<uint64_t>(value)));
  } else {
    return lane_by_lane([](From number) { return cast<To>(number); }, value);
  }
}

/// A plain number or lanes, as Lanes<To, Target>. If it is that already, this is a reference to it.
template <class To, class Target, class From>
decltype(auto) as(const From& value) {
  if constexpr (IsPlain<From>) {
    Lanes<To, Target> out(Unset{});
    Target::fill(out.held, static_cast<Stored<To, Target>>(static_cast<To>(value)));
    return out;
  } else if constexpr (std::is_same_v<NumberOf<From>, To>) {
    return (value);
  } else {
    return cast<To>(value);
  }
}

template <Op op, class A, class B>
auto arithmetic(const A& a, const B& b) {
  using Target = TargetOf<A, B>;
  constexpr bool is_logic =
      op >= Op::bit_and && std::is_same_v<NumberOf<A>, bool> && std::is_same_v<NumberOf<B>, bool>;
  using T = std::conditional_t<is_logic, bool, Promoted<A, B>>;
  return applied<op, T>(as<T, Target>(a), as<T, Target>(b));
}

/// Division by 0 would stop the program, and so would this overflow.
template <bool gives_remainder, class A, class B>
auto divided(const A& a, const B& b) {
  using T = Promoted<A, B>;
  const auto divide = [](T x, T y) {
    if (y == 0 || (y == T(-1) && x == std::numeric_limits<T>::min()))
      throw_out_of_range("an integer was divided by 0, or its quotient overflowed");
    return gives_remainder ? x % y : x / y;
  };
  return lane_by_lane(divide, as<T, TargetOf<A, B>>(a), as<T, TargetOf<A, B>>(b));
}

template <Op op, class A, class B>
auto compared(const A& a, const B& b) {
  using Target = TargetOf<A, B>;
  using T = decltype([] {
    if constexpr (std::is_enum_v<NumberOf<A>> && std::is_same_v<NumberOf<A>, NumberOf<B>>) {
      return +Underlying<NumberOf<A>>();
    } else {
      return Promoted<A, B>();
    }
  }());
  if constexpr (op == Op::at_most && std::is_integral_v<T>) {
    return !(b < a);
  } else {
    return applied<op, bool>(as<T, Target>(a), as<T, Target>(b));
  }
}

/// C++ does not define a shift by the width of the type or more, so that is left to the plain rule.
template <Op op, class T, class Target>
auto shifted(const Lanes<T, Target>& a, std::integral auto count) {
  using Result = decltype(+T());
  if (static_cast<uint64_t>(count) >= 8 * sizeof(Result)) set_aside(Lanes<bool, Target>(true));
  const auto& promoted = as<Result, Target>(a);
  return applied<op, Result>(promoted, promoted, static_cast<int>(count));
}

}  // namespace halo::detail::lanes

namespace halo::lanes {

// Each operator is found through its operand on lanes.
#define HALO_DETAIL_OPERATOR(sign, ...)        \
  template <class A, class B>                  \
  requires detail::lanes::Operands<A, B>       \
  auto operator sign(const A& a, const B& b) { \
    using namespace detail::lanes;             \
    return __VA_ARGS__;                        \
  }
HALO_DETAIL_OPERATOR(+, arithmetic<Op::add>(a, b))
HALO_DETAIL_OPERATOR(-, arithmetic<Op::subtract>(a, b))
HALO_DETAIL_OPERATOR(*, arithmetic<Op::multiply>(a, b))
HALO_DETAIL_OPERATOR(%, divided<true>(a, b))
HALO_DETAIL_OPERATOR(&, arithmetic<Op::bit_and>(a, b))
HALO_DETAIL_OPERATOR(|, arithmetic<Op::bit_or>(a, b))
HALO_DETAIL_OPERATOR(^, arithmetic<Op::bit_xor>(a, b))
HALO_DETAIL_OPERATOR(<, compared<Op::less>(a, b))
HALO_DETAIL_OPERATOR(>, compared<Op::less>(b, a))
HALO_DETAIL_OPERATOR(<=, compared<Op::at_most>(a, b))
HALO_DETAIL_OPERATOR(>=, compared<Op::at_most>(b, a))
HALO_DETAIL_OPERATOR(==, compared<Op::equal>(a, b))
HALO_DETAIL_OPERATOR(!=, !compared<Op::equal>(a, b))
#undef HALO_DETAIL_OPERATOR

template <class A, class B>
requires detail::lanes::Operands<A, B>
auto operator/(const A& a, const B& b) {
  if constexpr (std::is_integral_v<detail::lanes::Promoted<A, B>>) {
    return detail::lanes::divided<false>(a, b);
  } else {
    return detail::lanes::arithmetic<detail::lanes::Op::divide>(a, b);
  }
}

auto operator<<(const detail::lanes::OnLanes auto& a, std::integral auto count) {
  return detail::lanes::shifted<detail::lanes::Op::shift_left>(a, count);
}
auto operator>>(const detail::lanes::OnLanes auto& a, std::integral auto count) {
  return detail::lanes::shifted<detail::lanes::Op::shift_right>(a, count);
}

template <class T, class Target>
auto operator-(const Lanes<T, Target>& a) {
  if constexpr (std::is_floating_point_v<T>) {
    return detail::lanes::applied<detail::lanes::Op::negate, T>(a, a);
  } else {
    return 0 - a;
  }
}
template <class T, class Target>
auto operator~(const Lanes<T, Target>& a) {
  return a ^ ~decltype(+T())();
}
template <class T, class Target>
Lanes<bool, Target> operator!(const Lanes<T, Target>& a) {
  return Lanes<bool, Target>(a) ^ true;
}

// For one agent these would skip their right side, and with it any draw or other effect there.
#define HALO_DETAIL_OPERATOR(sign)                                                         \
  template <class A, class B>                                                              \
  requires detail::lanes::Operands<A, B> Lanes<bool, detail::lanes::TargetOf<A, B>>        \
  operator sign(const A&, const B&) {                                                      \
    static_assert(detail::lanes::never<A>,                                                 \
                  "on lanes, && and || cannot stop early: write (a) & (b), or (a) | (b)"); \
    return {};                                                                             \
  }
HALO_DETAIL_OPERATOR(&&)
HALO_DETAIL_OPERATOR(||)
#undef HALO_DETAIL_OPERATOR

#define HALO_DETAIL_OPERATOR(sign)                                 \
  template <detail::lanes::OnLanes A>                              \
  A& operator sign##=(A& a, const detail::lanes::Number auto& b) { \
    return a = a sign b;                                           \
  }
HALO_DETAIL_OPERATOR(+)
HALO_DETAIL_OPERATOR(-)
HALO_DETAIL_OPERATOR(*)
HALO_DETAIL_OPERATOR(/)
HALO_DETAIL_OPERATOR(%)
HALO_DETAIL_OPERATOR(&)
HALO_DETAIL_OPERATOR(|)
HALO_DETAIL_OPERATOR(^)
HALO_DETAIL_OPERATOR(<<)
HALO_DETAIL_OPERATOR(>>)
#undef HALO_DETAIL_OPERATOR

// These give no value, which spares a copy.
void operator++(detail::lanes::OnLanes auto& a) { a += 1; }
void operator--(detail::lanes::OnLanes auto& a) { a -= 1; }
void operator++(detail::lanes::OnLanes auto& a, int) { a += 1; }
void operator--(detail::lanes::OnLanes auto& a, int) { a -= 1; }

}  // namespace halo::lanes

/// Those of one lane. Without this, each limit would be 0.
template <class T, class Target>
struct std::numeric_limits<halo::lanes::Lanes<T, Target>> : std::numeric_limits<T> {};
