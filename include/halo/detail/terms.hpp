// The loops that evaluate a model's pair terms, extents and subpopulations, with its functions inlined.
//
// The engine calls these for agents that no rule asks about, and for which depends on the layout. So none may
// fail the step by throwing: each leaves a mark, and the rule that meets the mark fails.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <functional>
#include <limits>
#include <memory>
#include <new>
#include <type_traits>
#include <vector>

#include "halo/detail/abi.hpp"
#include "halo/pair.hpp"

namespace halo::detail {

namespace lanes {
struct Term;
}

/// Gives the extents of agents of one kind as the model's function does, or NaN if that throws. Whoever reads
/// them takes a negative one for 0, and NaN for infinite.
struct Extents {
  /// For the agents in `slots`, or if that is null for the first `count`.
  std::function<void(const std::byte* visible, const uint32_t* slots, size_t count, float* extents)> of_slots;
  uint32_t serial = 0;  ///< of its declaration
  bool replaces_another = false;

  explicit operator bool() const { return of_slots != nullptr; }
  void operator()(const std::byte* visible, size_t count, float* extents) const {
    of_slots(visible, nullptr, count, extents);
  }
};

struct PairTerm {
  uint32_t self_kind = 0, other_kind = 0;
  std::optional<double> range;  ///< the radius if not given. The loader drops a term whose range is 0
  bool gives_integers = false;
  bool takes_floats = false;
  /// A pair counts only if its distance, as the term sees it, is less than the two extents added as floats.
  bool in_contact = false;
  Extents self_extents, other_extents;  ///< as they were when it was added; if empty, World::extents holds
  /// As the plug-in makes it, this ignores `in_contact` and takes one pair at a time. The loader adds the
  /// rest.
  std::function<void(const PairBatch&, Simd)> evaluate;
  std::shared_ptr<const lanes::Term> on_lanes;  ///< null unless the term is generic

  double range_or(double radius) const { return range.value_or(radius); }
};

struct PairSumSpec {
  double quantum = 0;
  bool antisymmetric = false;
  std::vector<PairTerm> terms;
};

struct SubpopulationSpec {
  uint32_t kind = 0;
  /// Sets bit i % 16 of bits[i / 16] if agent i passes the test, or if the test throws for it.
  std::function<void(const std::byte* visible, size_t count, uint16_t* bits)> members;
  /// Runs the test for each, in order, so that it throws what it has to.
  std::function<void(const std::byte* visible, std::span<const uint32_t> slots)> test_again;
};

/// A std::function holds a small, trivial closure in itself, wherever the engine moves that. One with this
/// inside stays in the model's heap, and so is read-only after `setup`.
template <class Function>
struct InModelHeap {
  Function call;
  ~InModelHeap() {}  // NOLINT(modernize-use-equals-default): it must not be trivial
};

template <class Kind>
const Visible<Kind>& visible_at(const std::byte* visible, size_t slot) {
  static constexpr Visible<Kind> nothing{};
  return visible_bytes<Kind> == 0 ? nothing : reinterpret_cast<const Visible<Kind>*>(visible)[slot];
}

/// What `function` returns, or `otherwise` if it throws. Running out of memory is not the model's mistake.
template <class Result>
Result unless_it_throws(const auto& function, Result otherwise) {
  try {
    return function();
  } catch (const std::bad_alloc&) {
    throw;
  } catch (...) {
    return otherwise;
  }
}

template <class Real>
Vector<Real> as_vector(Vector<Real> term) {
  return term;
}
template <std::floating_point Real>
Vector<Real> as_vector(Real term) {
  return {term, 0, 0};
}
/// Any integer that is in range is a whole number of quanta, since the quantum is then at most 1.
Vec3 as_vector(std::integral auto term) { return {static_cast<double>(term), 0, 0}; }

/// Rounds to the nearest whole number, and halves away from zero, up to the rounding of one addition.
template <class Real>
int32_t to_quanta(Real scaled) {
  using Bits = std::conditional_t<sizeof(Real) == 4, uint32_t, uint64_t>;
  const Bits sign = std::bit_cast<Bits>(scaled) & std::bit_cast<Bits>(Real{-0.0});
  return static_cast<int32_t>(scaled + std::bit_cast<Real>(std::bit_cast<Bits>(Real{0.5}) | sign));
}
inline constexpr float most_quanta = 0x1p30;

/// The components of a batch's terms, as the model's function gave them.
template <class Real>
using TermColumns = std::array<std::array<Real, PairBatch::capacity>, 3>;

template <class Real>
void write_quanta_singly(const TermColumns<Real>& terms, const PairBatch& batch, size_t first) {
  for (size_t i = first; i < batch.count; ++i) {
    const Vector<Real> scaled =
        Vector<Real>{terms[0][i], terms[1][i], terms[2][i]} * static_cast<Real>(batch.quanta_per_unit);
    const bool in_range = std::abs(scaled.x) <= most_quanta && std::abs(scaled.y) <= most_quanta &&
                          std::abs(scaled.z) <= most_quanta;
    batch.x[i] = in_range ? to_quanta(scaled.x) : bad_term;
    batch.y[i] = in_range ? to_quanta(scaled.y) : 0;
    batch.z[i] = in_range ? to_quanta(scaled.z) : 0;
  }
}

/// The same for as many whole vectors as there are. Returns how many pairs that was.
template <class Real>
size_t write_quanta_by_vectors(const TermColumns<Real>& terms, const PairBatch batch) {
  constexpr size_t width = 32 / sizeof(Real);
  using Reals [[gnu::vector_size(32)]] = Real;
  using Bits = decltype(Reals() < Reals());
  using Quanta [[gnu::vector_size(width * sizeof(int32_t))]] = int32_t;
  const Bits half = (Bits)(Reals() + Real{0.5}), sign = (Bits)(Reals() + Real{-0.5}) ^ half;
  const std::array quanta{batch.x, batch.y, batch.z};
  size_t first = 0;
  for (; first + width <= batch.count; first += width) {
    Reals scaled[3];
    Bits in_range = ~Bits();
    for (size_t axis = 0; axis < 3; ++axis) {
      Reals term;
      std::memcpy(&term, &terms[axis][first], sizeof term);
      scaled[axis] = term * static_cast<Real>(batch.quanta_per_unit);
      in_range &= (Reals)((Bits)scaled[axis] & ~sign) <= Real{most_quanta};
    }
    for (size_t axis = 0; axis < 3; ++axis) {
      const Reals rounded = scaled[axis] + (Reals)(((Bits)scaled[axis] & sign) | half);
      const Reals otherwise = Reals() + static_cast<Real>(axis == 0 ? bad_term : 0);
      const Quanta whole = __builtin_convertvector(in_range ? rounded : otherwise, Quanta);
      std::memcpy(quanta[axis] + first, &whole, sizeof whole);
    }
  }
  return first;
}

/// Apart from the model's function, since rounding takes more instructions than most terms do.
template <class Real>
[[gnu::noinline]] void write_quanta(const TermColumns<Real>& terms, const PairBatch& batch,
                                    [[maybe_unused]] Simd simd) {
  size_t done = 0;
#if defined(__x86_64__)
  if (simd != Simd::scalar) with_avx2([&] { done = write_quanta_by_vectors(terms, batch); });
#endif
  write_quanta_singly(terms, batch, done);
}

template <class Real>
Vector<Real> offset_in_batch(const PairBatch& batch, size_t pair) {
  using Held = std::conditional_t<std::is_same_v<Real, float>, float, double>;
  const auto in = [&](const void* column) {
    return static_cast<Real>(static_cast<const Held*>(column)[pair]);
  };
  return {in(batch.dx), in(batch.dy), in(batch.dz)};
}

template <class SelfKind, class OtherKind, class Real, class Function>
[[gnu::flatten]] void evaluate_pairs(const Function& function, const PairBatch batch, Simd simd) {
  using Given = Pair<SelfKind, OtherKind, Real>;
  using Result = decltype(as_vector(function(std::declval<Given>())).x);
  static constexpr Vector<Result> bad{std::numeric_limits<Result>::quiet_NaN(), 0, 0};
  __attribute__((uninitialized)) TermColumns<Result> terms;
  for (size_t i = 0; i < batch.count; ++i) {
    const auto evaluate = [&] {
      const uint32_t self = batch.self[i], other = batch.other[i];
      const Vector<Real> offset = offset_in_batch<Real>(batch, i);
      return as_vector(
          function(Given{visible_at<SelfKind>(batch.selves.visible, self),
                         visible_at<OtherKind>(batch.others.visible, other), batch.selves.ids[self],
                         batch.others.ids[other], offset, length(offset)}));
    };
    const Vector<Result> term = unless_it_throws(evaluate, bad);
    terms[0][i] = term.x;
    terms[1][i] = term.y;
    terms[2][i] = term.z;
  }
  write_quanta(terms, PairBatch(batch), simd);  // a copy, so that the loop can keep its own in registers
}

/// The last argument is the function's call operator, from which the kinds are read.
template <class Function, class Result, class SelfKind, class OtherKind, class Real>
PairTerm make_term(Function function, TermRange range,
                   Result (Function::*)(const Pair<SelfKind, OtherKind, Real>&) const) {
  PairTerm term;
  term.self_kind = index_of<SelfKind>;
  term.other_kind = index_of<OtherKind>;
  term.range = range.range;
  term.gives_integers = std::is_integral_v<Result>;
  term.takes_floats = std::is_same_v<Real, float>;
  term.in_contact = range.in_contact;
  term.evaluate = [kept = InModelHeap<Function>{function}](const PairBatch& batch, Simd simd) {
    evaluate_pairs<SelfKind, OtherKind, Real>(kept.call, batch, simd);
  };
  if constexpr (requires { function.halo_on_lanes(); }) term.on_lanes = function.halo_on_lanes();
  return term;
}

template <class Kind>
Extents make_extents(auto function) {
  return {[kept = InModelHeap<decltype(function)>{function}](const std::byte* visible, const uint32_t* slots,
                                                             size_t count, float* __restrict extents) {
    const auto of = [&](size_t slot) {
      return unless_it_throws([&] { return static_cast<float>(kept.call(visible_at<Kind>(visible, slot))); },
                              std::numeric_limits<float>::quiet_NaN());
    };
    if (slots != nullptr) {
      for (size_t i = 0; i < count; ++i) extents[i] = of(slots[i]);
    } else {
#pragma GCC unroll 4
      for (size_t i = 0; i < count; ++i) extents[i] = of(i);
    }
  }};
}

template <class Kind>
SubpopulationSpec make_subpopulation(auto test) {
  static_assert(visible_bytes<Kind> != 0, "a subpopulation is chosen by fields that are in HALO_VISIBLE");
  const auto members = [test](const std::byte* visible, size_t count, uint16_t* bits) {
    const auto passes = [&](size_t i) {
      return unless_it_throws([&] { return bool(test(visible_at<Kind>(visible, i))); }, true);
    };
    for (size_t first = 0; first < count; first += group_slots) {
      uint32_t group = 0;
      if (first + group_slots <= count) {
#pragma GCC unroll 8
        for (size_t i = group_slots; i > 0; --i) group += group + passes(first + i - 1);
      } else {
        for (size_t i = count; i-- > first;) group += group + passes(i);
      }
      bits[first / group_slots] = static_cast<uint16_t>(group);
    }
  };
  const auto test_again = [test](const std::byte* visible, std::span<const uint32_t> slots) {
    for (const uint32_t slot : slots) static_cast<void>(test(visible_at<Kind>(visible, slot)));
  };
  return {index_of<Kind>, members, test_again};
}

}  // namespace halo::detail
