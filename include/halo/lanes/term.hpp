// Pair terms that take 16 pairs at a time.
#pragma once

#include <memory>

#include "halo/detail/terms.hpp"
#include "halo/lanes/mirror.hpp"

namespace halo::lanes {

/// What halo::Pair is for one pair.
template <class SelfKind, class OtherKind, class Real, class Target>
struct Pairs {
  const detail::lanes::Mirror<Visible<SelfKind>, Target>& self;
  const detail::lanes::Mirror<Visible<OtherKind>, Target>& other;
  const Ids<Target>&self_id, &other_id;
  const Vector<Lanes<Real, Target>>& offset;
  Lanes<Real, Target> distance;
};

}  // namespace halo::lanes

namespace halo::detail::lanes {

template <class SelfKind, class OtherKind, class Real, class Function>
struct GenericTerm {
  using Result = std::invoke_result_t<const Function&, const Pair<SelfKind, OtherKind, Real>&>;
  Function function;

  Result operator()(const Pair<SelfKind, OtherKind, Real>& pair) const {
    const halo::lanes::Ids<OneLane> self_id = pair.self_id, other_id = pair.other_id;
    const Mirror<Vector<Real>, OneLane> offset = pair.offset;
    const halo::lanes::Pairs<SelfKind, OtherKind, Real, OneLane> one{
        on_one_lane(pair.self), on_one_lane(pair.other), self_id, other_id, offset, pair.distance};
    return plain(function(one));
  }

  std::shared_ptr<const Term> halo_on_lanes() const {
    struct Kept : Term {
      Function function;
    };
    const auto term = std::make_shared<Kept>(Kept{{}, function});
    compile_forms<GenericTerm>(*term);
    term->subject = &term->function;
    term->other_fields = Term::self_fields + cells_of<Visible<SelfKind>>;
    term->cells = term->other_fields + cells_of<Visible<OtherKind>>;
    return term;
  }

  template <class Target>
  static void run(const void* subject, const PairBatch& given, size_t stride, bool& has_bad_terms) {
    const Function& function = *static_cast<const Function*>(subject);
    const PairBatch batch = given;
    const Cell* cells = frame().cells();
    for (size_t first = 0; first < batch.count; first += width, cells += stride) {
      frame().active = frame().live = all_lanes;
      const Vector<Lanes<Real, Target>> offset{
          loaded<Target>(batch.dx, first), loaded<Target>(batch.dy, first), loaded<Target>(batch.dz, first)};
      const halo::lanes::Pairs<SelfKind, OtherKind, Real, Target> pairs{
          in_cells<Visible<SelfKind>, Target>(cells + Term::self_fields),
          in_cells<Visible<OtherKind>, Target>(cells + Term::self_fields + cells_of<Visible<SelfKind>>),
          in_cells<Id, Target>(cells + Term::self_id),
          in_cells<Id, Target>(cells + Term::other_id),
          offset,
          length(offset)};
      try {
        store_quanta<Target>(function(pairs), batch, first);
      } catch (...) {
        frame().live = 0;
      }
      for (Bits bad = is_traced<Target> ? 0 : all_lanes & ~frame().live; bad != 0; bad &= bad - 1) {
        batch.x[first + std::countr_zero(bad)] = bad_term;
        has_bad_terms = true;
      }
    }
  }

 private:
  template <class Target>
  static Lanes<Real, Target> loaded([[maybe_unused]] const void* column, [[maybe_unused]] size_t first) {
    Lanes<Real, Target> numbers;
    if constexpr (!is_traced<Target>) Target::load(numbers.held, static_cast<const Real*>(column) + first);
    return numbers;
  }

  /// What evaluate_pairs does with one term.
  template <class Target, class Value>
  static void store_quanta(const Value& term, const PairBatch& batch, [[maybe_unused]] size_t first) {
    using Precision = decltype(as_vector(Result()).x);
    using Numbers = Lanes<Precision, Target>;
    Vector<Numbers> scaled;
    if constexpr (Number<Value>) {
      scaled.x = Numbers(term);
    } else {
      scaled = term;
    }
    scaled *= static_cast<Precision>(batch.quanta_per_unit);
    set_aside(!((halo::lanes::abs(scaled.x) <= most_quanta) & (halo::lanes::abs(scaled.y) <= most_quanta) &
                (halo::lanes::abs(scaled.z) <= most_quanta)));
    if constexpr (!is_traced<Target>) {
      const auto store = [&](const Numbers& numbers, int32_t* to) {
        const Numbers half = applied<Op::with_sign_of, Precision>(Numbers(0.5F), numbers);
        Target::store(converted<int32_t>(numbers + half).held, to + first);
      };
      store(scaled.x, batch.x), store(scaled.y, batch.y), store(scaled.z, batch.z);
    }
  }
};

}  // namespace halo::detail::lanes

namespace halo::lanes {

/// A term for World::add_term. `function` takes a `const auto& pair`, which is a Pair<Self, Other, Real> or
/// 16 of them.
template <class SelfKind, class OtherKind = SelfKind, class Real = double, class Function>
auto term(Function function) {
  return detail::lanes::GenericTerm<SelfKind, OtherKind, Real, Function>{function};
}

}  // namespace halo::lanes
