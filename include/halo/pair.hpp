// Sums over neighbours that do not depend on any order, so that the engine can take pairs in batches.
//
// Each term is rounded to a whole number of quanta, and the quanta are added as integers.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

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

/// Which neighbours give a term.
struct TermRange {
  std::optional<double> range;  ///< those nearer than this; the radius if not given
  /// Of those, only the ones that are nearer than the sum of the two extents: see World::extent.
  bool in_contact = false;

  constexpr TermRange() = default;
  constexpr TermRange(double nearer_than) : range(nearer_than) {}  // NOLINT(google-explicit-constructor)
};

/// For World::add_term: only neighbours that touch give a term, or are counted. The others cost much less.
/// No two agents touch if they are `range` or more apart.
constexpr TermRange in_contact_within(double range) {
  TermRange touching(range);
  touching.in_contact = true;
  return touching;
}

}  // namespace halo
