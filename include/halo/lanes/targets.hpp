// The four things that code on lanes is compiled for: OneLane, Tracing, and through Highway, AVX2 and
// AVX-512.
//
// Each has `Held<T>`, which holds a T for each lane, and the same few operations on that. Those take and give
// references, since they are called from functions that are compiled for no instruction set in particular.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "halo/lanes/abi.hpp"

namespace halo::detail::lanes {

// `smaller` and `larger` are std::min and std::max, also for NaNs and zeros.
// clang-format off
enum class Op : uint8_t {
  add, subtract, multiply, divide, smaller, larger, bit_and, bit_or, bit_xor,
  copy, negate, root, magnitude, with_sign_of, shift_left, shift_right, less, at_most, equal,
  constant, convert, select, lane_by_lane, set_aside};
// clang-format on

[[gnu::visibility("hidden")]] inline FrameSource frame_source = nullptr;

/// It is constant throughout a rule, so the compiler calls this once, and then tracks `active`.
[[gnu::const, gnu::noinline]] inline Frame& frame() noexcept { return *frame_source(); }

/// For an agent that is stepped singly. A number is held as itself, and each operation is the plain one.
struct OneLane {
  template <class T>
  using Held = T;

  template <Op op, class Out, class T>
  static void apply(Out& out, T a, [[maybe_unused]] T b, [[maybe_unused]] int count = 0) {
    if constexpr (op == Op::add) out = a + b;
    if constexpr (op == Op::subtract) out = a - b;
    if constexpr (op == Op::multiply) out = a * b;
    if constexpr (op == Op::divide) out = a / b;
    if constexpr (op == Op::smaller) out = std::min(a, b);
    if constexpr (op == Op::larger) out = std::max(a, b);
    if constexpr (op == Op::bit_and) out = a & b;
    if constexpr (op == Op::bit_or) out = a | b;
    if constexpr (op == Op::bit_xor) out = a ^ b;
    if constexpr (op == Op::negate) out = -a;
    if constexpr (op == Op::root) out = std::sqrt(a);
    if constexpr (op == Op::magnitude) out = std::abs(a);
    if constexpr (op == Op::shift_left) out = a << count;
    if constexpr (op == Op::shift_right) out = a >> count;
    if constexpr (op == Op::less) out = a < b;
    if constexpr (op == Op::at_most) out = a <= b;
    if constexpr (op == Op::equal) out = a == b;
  }
  template <class T>
  static void select(T& out, bool which, T yes, T no) {
    out = which ? yes : no;
  }
  static void copy(auto& out, auto from) { out = from; }
  static void fill(auto& out, auto value) { out = value; }
  static void assign(auto& to, auto from) { to = from; }
};

template <class Target>
inline constexpr bool is_one_lane = std::is_same_v<Target, OneLane>;

struct Tracing {
  template <class T>
  struct alignas(Cell) Held {
    Symbol symbol;
    std::array<std::byte, (sizeof(T) == 8 ? 2 : 1) * sizeof(Cell) - sizeof(Symbol)> unused;
  };

  static Tracer& tracer() { return static_cast<Tracer&>(*frame().group); }
  HALO_DETAIL_ONLY_IN_SETUP static void note(Symbol& out, uint64_t operation, const Symbol* a,
                                             const Symbol* b) noexcept {
    out = tracer().note(operation, a, b);
  }

  template <Op op, class Out, class T>
  static void apply(Held<Out>& out, const Held<T>& a, const Held<T>& b, int count = 0) {
    constexpr uint64_t type = 4 * sizeof(Out) + 2 * std::is_integral_v<Out> + std::is_signed_v<Out>;
    note(out.symbol, uint64_t(op) | type << 8 | uint64_t(count) << 16, &a.symbol, &b.symbol);
  }
  template <class T>
  static void fill(Held<T>& out, T value) {
    Symbol bits;
    std::memcpy(&bits.name, &value, sizeof value);
    note(out.symbol, uint64_t(Op::constant), &bits, nullptr);
  }
  template <class To, class From>
  static void convert(Held<To>& out, const Held<From>& a) {
    apply<Op::convert>(out, a, a);
  }
  template <class T>
  static void select(Held<T>& out, const Held<bool>& which, const Held<T>& yes, const Held<T>& no) {
    apply<Op::select>(out, yes, no);
    note(out.symbol, uint64_t(Op::select), &out.symbol, &which.symbol);
  }
  template <class T>
  HALO_DETAIL_ONLY_IN_SETUP static void copy(Held<T>& out, const Held<T>& from) noexcept {
    out.symbol = tracer().copy(from.symbol);
  }
  template <class T>
  HALO_DETAIL_ONLY_IN_SETUP static void assign(Held<T>& to, const Held<T>& from) noexcept {
    tracer().assign(to.symbol, from.symbol);
  }

  template <class Work, class... Arguments>
  [[gnu::cold]] static void run(Arguments... arguments) noexcept {
    Work::template run<Tracing>(arguments...);
  }
};

template <class Target>
inline constexpr bool is_traced = std::is_same_v<Target, Tracing>;

}  // namespace halo::detail::lanes

// The reference runs the plain build, so it cannot share a mistake of the lanes.
#if defined(__x86_64__) && !defined(HALO_PLAIN_BUILD)
#define HALO_DETAIL_VECTORS
// With <math.h>, a model's sqrt(a_float) would no longer be computed in double.
#define HWY_NO_LIBCXX
// Just these two targets, and only the instructions that widest_simd() tests for.
#define HWY_BASELINE_TARGETS HWY_AVX2
#define HWY_DISABLED_TARGETS (HWY_SCALAR | HWY_EMU128 | HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL)
#define HWY_DISABLE_BMI2_FMA
#define HWY_DISABLE_F16C
#define HWY_DISABLE_PCLMUL_AES
#define HWY_TARGET_INCLUDE "halo/lanes/vector_target.hpp"
#include <hwy/foreach_target.h>

#include HWY_TARGET_INCLUDE
#endif

namespace halo::detail::lanes {

/// Compiles `Work::run<Target>` for each target.
template <class Work, class... Arguments>
void compile_forms([[maybe_unused]] Forms<void(Arguments...) noexcept>& forms) {
#ifndef HALO_PLAIN_BUILD
  forms.frame_source = &frame_source;
  forms.traced = Tracing::run<Work, Arguments...>;
#endif
#ifdef HALO_DETAIL_VECTORS
  forms.avx2 = N_AVX2::Vectors::run<Work, Arguments...>;
  forms.avx512 = N_AVX3::Vectors::run<Work, Arguments...>;
#endif
}

}  // namespace halo::detail::lanes
