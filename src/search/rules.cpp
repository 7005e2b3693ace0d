#include "search/rules.hpp"

#include <algorithm>
#include <numbers>

namespace halo {
namespace {

/// Of the shortest range of a kind's terms. See journal/kept-pairs.md.
constexpr double skin_share = 0.1;
/// In a wider world, ticks would not fit in 32 bits.
constexpr double most_skins_across = 0x1p25;
/// Below this, the square of a distance may underflow in a term that takes floats.
constexpr double least_range_for_extents = 0x1p-40;
/// Of searching for a fast agent in one step, where anchoring an agent and listing its pairs costs 1.
constexpr double fast_cost = 5;
constexpr double shortest_renewal_period = 8, longest_renewal_period = 1024;

Marking marking_for(const SearchRules::Kind& kind, double resolution) {
  Marking marking;
  if (kind.extent_tick != 0) marking.per_extent_tick = static_cast<float>(1 / kind.extent_tick);
  double tick = kind.skin != 0 ? kind.skin / Marking::widest_skin : 1;
  if (resolution == 0) {
    marking.per_tick = 1 / tick;
  } else {
    marking.tick_bits = std::clamp(std::ilogb(tick / resolution) + 1, 0, 31);
    tick = std::ldexp(resolution, marking.tick_bits);
  }
  // Rounding to ticks changes each of the three differences by one at most.
  const double skin = std::clamp(kind.skin / tick - std::numbers::sqrt3 - 0.01, 0.0, Marking::widest_skin);
  marking.skin_squared = static_cast<uint32_t>(skin * skin);
  return marking;
}

// A difference that overflows is at least as long as what the world leaves of 2^32 units.
double direct_length(const Domain& domain) {
  const double resolution = domain.resolution();
  if (resolution < 0x1p-100 || resolution > 1) return 0;  // floats must hold its multiples
  double direct = 0x1p31 * resolution;
  for (size_t axis = 0; axis < 3; ++axis)
    direct = std::min({direct, domain.period()[axis] / 2, 0x1p32 * resolution - domain.size()[axis]});
  return direct;
}

SearchKernels with_cells(SearchKernels kernels, std::optional<bool> are_large) {
  kernels.has_large_cells = are_large.value_or(kernels.has_large_cells);
  return kernels;
}

}  // namespace

SearchRules::SearchRules(const Model& its_model, Simd most, bool with_audits,
                         std::optional<bool> has_large_cells)
    : model(its_model),
      domain(model.domain),
      kernels(with_cells(search_kernels_for(most), has_large_cells)),
      audits(with_audits),
      kinds(model.world.kinds.size()),
      direct(direct_length(domain)),
      renewal_periods(kinds.size()) {
  const Vec3 size = domain.size();
  for (uint32_t k = 0; k < kinds.size(); ++k) {
    Kind& kind = kinds[k];
    double shortest = domain.radius(), shortest_contact = INFINITY;
    for (const detail::PairSumSpec& sum : model.world.pair_sums) {
      for (const detail::PairTerm& term : sum.terms) {
        if (term.self_kind != k && term.other_kind != k) continue;
        const double range = term.range_or(domain.radius());
        shortest = std::min(shortest, range);
        if (term.in_contact) shortest_contact = std::min(shortest_contact, range);
        if (term.self_kind != term.other_kind) kind.partners.push_back(term.self_kind + term.other_kind - k);
      }
    }
    kind.is_seen = !model.unseen_kinds.contains(k);
    kind.skin = std::max(skin_share * shortest, std::max({size.x, size.y, size.z}) / most_skins_across);
    if (kind.skin > skin_share * domain.radius()) kind.skin = 0;
    widest_skin = std::max(widest_skin, kind.skin);
    if (shortest_contact >= least_range_for_extents && shortest_contact < 1 / least_range_for_extents)
      kind.extent_tick = shortest_contact / mark::largest_extent;
    kind.marking = marking_for(kind, domain.resolution());
  }
  for (uint32_t i = 0; i < model.world.subpopulations.size(); ++i)
    kinds[model.world.subpopulations[i].kind].subpopulations.push_back(i);
}

// With a period of n, an agent's step costs 1 / n + fast_cost * turning_fast * n / 2.
void SearchRules::plan_renewals(uint32_t kind, double turning_fast) const {
  const double best = std::sqrt(2 / (fast_cost * turning_fast));
  const double period =
      std::clamp(best * std::numbers::sqrt2, shortest_renewal_period, longest_renewal_period);
  renewal_periods[kind].store(turning_fast > 0 ? std::bit_floor(static_cast<uint64_t>(period)) : 0,
                              std::memory_order_relaxed);
}

Window SearchRules::window(const Box& box, double reach) const {
  Window window{box.centre(), 0.5 * box.size()};
  for (size_t axis = 0; axis < 3; ++axis) {
    window.half[axis] += reach + domain.slack();
    if (domain.size()[axis] == 0) window.centre[axis] = window.half[axis] = 0;
  }
  return window;
}

}  // namespace halo
