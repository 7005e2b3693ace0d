#include "numerics/overdrafts.hpp"

#include "base/error.hpp"

namespace halo {

Overdrafts::Overdrafts(const World& world, const Mixture& mixture, uint64_t state,
                       std::span<const Stock> stocks)
    : world_(world),
      mixture_(mixture),
      state_(state),
      stocks_(stocks),
      places_(world.grids.size()),
      is_harmful_(mixture.size()),
      speeds_(world.reactions.size()),
      net_(mixture.size()) {
  for (size_t place = 0; place < mixture.size(); ++place) places_[mixture[place]->handle.index] = place;
}

std::span<const double> Overdrafts::settle(Voxel voxel, std::span<const double> values,
                                           std::span<const double> seen) {
  for (const SubstanceRule* rule : mixture_) {
    for (const auto [reaction, units] : rule->yields) speeds_[reaction] = speed(*rule, reaction, voxel, seen);
  }
  const auto overdraft_of = [&](size_t place) {
    const SubstanceRule& rule = *mixture_[place];
    net_[place] = 0;
    for (const auto [reaction, units] : rule.yields) net_[place] += units * speeds_[reaction];
    const double overdraft = rule.overdraft(values[place], net_[place]);
    return overdraft > 0 && !rule.fixed(voxel) ? overdraft : 0;
  };
  bool needs_slowing = false;
  for (size_t place = 0; place < mixture_.size(); ++place) {
    const SubstanceRule& rule = *mixture_[place];
    const auto [largest, is_supplied] = stocks_[place];
    const double overdraft = overdraft_of(place);
    needs_slowing |= rule.is_converted && overdraft > 0;
    if (rule.is_harmless(overdraft, largest)) continue;
    // What flows into an emptied voxel stays for a sub-step, so a level that is kept up would be wrong.
    const bool is_made =
        std::ranges::any_of(rule.yields, [](SubstanceRule::Yield one) { return one.units > 0; });
    const bool is_kept_up = (is_supplied || is_made) && values[place] > rule.settings->tolerance * largest;
    if (is_kept_up || !has_root(place, voxel, seen)) is_harmful_[place] = true;
  }
  if (!needs_slowing) return {};
  // Slowing one substance's reactions may leave another short, but none twice.
  for (size_t pass = 0; pass < mixture_.size(); ++pass) {
    for (size_t place = 0; place < mixture_.size(); ++place) {
      const SubstanceRule& rule = *mixture_[place];
      if (!rule.is_converted || overdraft_of(place) == 0) continue;
      double taken = 0;
      for (const auto [reaction, units] : rule.yields) taken -= std::min(units, 0) * speeds_[reaction];
      const double share = std::min(rule.storage * values[place] / taken, 1.0);
      for (const auto [reaction, units] : rule.yields) speeds_[reaction] *= units < 0 ? share : 1;
    }
  }
  for (size_t place = 0; place < mixture_.size(); ++place) {
    if (overdraft_of(place) > 0) net_[place] = -(mixture_[place]->storage * values[place]);
  }
  return net_;
}

double Overdrafts::speed(const SubstanceRule& rule, size_t reaction, Voxel voxel,
                         std::span<const double> levels) {
  const Reaction& own = world_.reactions[reaction];
  double product = own.rate;
  reactants_.clear();
  for (const Substance& reactant : own.reactants)
    product *= reactants_.emplace_back(levels[places_[reactant.index]]);
  return own.law ? rule.law(own, reactants_, state_, voxel) : product;
}

/// Whether the share that reactions take still grows at the faintest levels, though they take nothing of 0.
bool Overdrafts::has_root(size_t substance, Voxel voxel, std::span<const double> seen) {
  std::vector<double> levels(seen.begin(), seen.end());
  const auto taken_at = [&](double level) {
    levels[substance] = level;
    double taken = 0;
    for (const auto [reaction, units] : mixture_[substance]->yields)
      taken += units < 0 ? speed(*mixture_[substance], reaction, voxel, levels) : 0;
    return taken;
  };
  try {
    return taken_at(0) == 0 && taken_at(0x1p-400) * 0x1p100 > 1.5 * taken_at(0x1p-300);
  } catch (const ModelFailure&) {
    return false;
  }
}

}  // namespace halo
