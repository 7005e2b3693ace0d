// Sums over neighbours that do not depend on any order, so that the engine can take pairs in batches.
//
// Each term is rounded to a whole number of quanta, and the quanta are added as integers.
#pragma once

#include <bit>
#include <cmath>
#include <concepts>
#include <cstdint>
#include <functional>
#include <new>
#include <type_traits>
#include <vector>

#include "halo/detail/abi.hpp"
#include "halo/detail/errors.hpp"
#include "halo/fields.hpp"

namespace halo {

/// What a term is given. With Real = float the offset is rounded first, and the term is faster.
template <class SelfKind, class OtherKind = SelfKind, class Real = double>
struct Pair {
  Visible<SelfKind> self;
  Visible<OtherKind> other;
  Id self_id, other_id;
  Vector<Real> offset;  ///< from self to other
  Real distance;        ///< may be 0
};

struct PairSumSettings {
  /// No component of a term may be larger. The quantum is 2^-30 of this, rounded up to a power of two.
  double largest_term = 1;
  // Off, since it is wrong for any term whose reaction is not its negative. Turn it on for forces: it halves
  // the calls of the term, but the time saved was not measured. See journal/neighbour-order.md.
  /// If set, a term is computed for one agent of each pair, and the other gets its negative.
  bool antisymmetric = false;
};

/// Names a pair sum. World::pair_sum makes one.
struct PairSum {
  uint32_t index = detail::unlisted;
  double quantum = 0;
};

/// The value of a pair sum for one agent.
struct Sum {
  Vec3 vector;        ///< of terms that are vectors
  double number = 0;  ///< of terms that are numbers
  int64_t count = 0;  ///< how many neighbours gave a term, zero or not

  /// Of terms that are integers or bools, exactly.
  int64_t integer() const {
    if (!(std::abs(number) < 0x1p63)) detail::throw_out_of_range("it read a sum that is no integer as one");
    return static_cast<int64_t>(number);
  }
};

namespace detail {

struct PairTerm {
  uint32_t self_kind = 0, other_kind = 0;
  double range = 0;  ///< 0 for the radius
  bool gives_integers = false;
  std::function<void(const PairBatch&, Simd)> evaluate;

  double range_or(double radius) const { return range > 0 ? range : radius; }
};

struct PairSumSpec {
  double quantum = 0;
  bool antisymmetric = false;
  std::vector<PairTerm> terms;
};

template <class Kind>
Visible<Kind> visible_in(const Crowd& crowd, int32_t index) {
  if constexpr (visible_bytes<Kind> == 0) {
    return {};
  } else {
    return reinterpret_cast<const Visible<Kind>*>(crowd.visible)[index];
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

template <class SelfKind, class OtherKind, class Real, class Function>
[[gnu::flatten]] void evaluate_pairs(const Function function, const PairBatch batch) {
  using Given = Pair<SelfKind, OtherKind, Real>;
  using Result = decltype(as_vector(function(std::declval<Given>())).x);
  for (size_t i = 0; i < batch.count; ++i) {
    const auto self = static_cast<int32_t>(batch.self[i]);
    const auto other = static_cast<int32_t>(batch.other[i]);
    const Vector<Real> offset{static_cast<Real>(batch.dx[i]), static_cast<Real>(batch.dy[i]),
                              static_cast<Real>(batch.dz[i])};
    const auto term = as_vector(
        function(Given{visible_in<SelfKind>(batch.selves, self), visible_in<OtherKind>(batch.others, other),
                       batch.selves.ids[self], batch.others.ids[other], offset, length(offset)}));
    const Vector<Result> scaled = term * static_cast<Result>(batch.quanta_per_unit);
    constexpr auto most = Result{0x1p30};
    const bool in_range =
        std::abs(scaled.x) <= most && std::abs(scaled.y) <= most && std::abs(scaled.z) <= most;
    batch.x[i] = in_range ? to_quanta(scaled.x) : bad_term;
    batch.y[i] = in_range ? to_quanta(scaled.y) : 0;
    batch.z[i] = in_range ? to_quanta(scaled.z) : 0;
  }
}

/// A term that throws is a bad term. It must not fail the step by itself, since the engine also evaluates
/// pairs that no rule reads, and which ones depends on the layout.
void evaluate_catching(const auto& evaluate, const PairBatch& batch) {
  const auto succeeds = [&](const PairBatch& part) {
    try {
      evaluate(part);
      return true;
    } catch (const std::bad_alloc&) {
      throw;
    } catch (...) {
      return false;
    }
  };
  if (succeeds(batch)) return;
  for (size_t i = 0; i < batch.count; ++i) {
    if (succeeds({1, batch.selves, batch.others, batch.self + i, batch.other + i, batch.dx + i, batch.dy + i,
                  batch.dz + i, batch.quanta_per_unit, batch.x + i, batch.y + i, batch.z + i}))
      continue;
    batch.x[i] = bad_term;
    batch.y[i] = batch.z[i] = 0;
  }
}

/// The last argument is the function's call operator, from which the kinds are read.
template <class Function, class Result, class SelfKind, class OtherKind, class Real>
PairTerm make_term(Function function, double range,
                   Result (Function::*)(const Pair<SelfKind, OtherKind, Real>&) const) {
  return {index_of<SelfKind>, index_of<OtherKind>, range, std::is_integral_v<Result>,
          [function](const PairBatch& batch, Simd) {
            const auto evaluate = [&](const PairBatch& part) {
              evaluate_pairs<SelfKind, OtherKind, Real>(function, part);
            };
            evaluate_catching(evaluate, batch);
          }};
}

}  // namespace detail
}  // namespace halo
