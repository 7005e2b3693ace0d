#include "numerics/fresh_doses.hpp"

#include "agents/feedback.hpp"
#include "base/error.hpp"

namespace halo {

FreshDoses::FreshDoses(const World& world, const SubstanceRule& rule, const Moment& moment, int sub_step)
    : world_(world), rule_(rule), state_(moment.step) {
  const uint32_t grid = rule.handle.index, every = rule.handle.every;
  const bool is_reactant = std::ranges::any_of(world.reactions, [&](const Reaction& reaction) {
    return std::ranges::count(reaction.reactants, grid, &Substance::index) != 0;
  });
  if (!is_reactant || rule.settings->steady) return;
  uint64_t advance = state_;
  for (int ago = sub_step; ago < fresh_sub_steps; ago += rule.sub_steps, advance -= every) {
    if (advance == 0) {
      is_first_sub_step_ = ago == 0;
      has_first_level_ = is_first_sub_step_ || rule.settings->initial;
      break;
    }
    for (const detail::GridChange& change : world.grid_changes) {
      if (change.grid == grid &&
          change.trigger.steps_since(advance - 1, moment.met_in.data()).value_or(every) < every)
        changes_.push_back({&change, voxels_changed(world, change), ago == 0});
    }
  }
}

FreshDoses::Amounts FreshDoses::in(Voxel voxel, double value) const {
  constexpr double largest_dose = 1e100;  // that the solver can take
  Amounts amounts;
  if (has_first_level_ && !rule_.fixed(voxel))
    amounts = is_first_sub_step_ ? Amounts{.newest = value} : Amounts{.earlier = rule_.initial(voxel)};
  for (const auto& [change, voxels, is_newest] : changes_) {
    if (intersection(voxels, {voxel, {voxel[0] + 1, voxel[1] + 1, voxel[2] + 1}}).count() == 0) continue;
    try {
      (is_newest ? amounts.newest : amounts.earlier) +=
          std::min(changed_value(world_, *change, state_, 0, rule_.grid.centre(voxel)), largest_dose);
    } catch (const ModelFailure&) {
      continue;  // a change need have no value for an empty voxel
    }
  }
  return amounts;
}

/// No more is left out than the doses can account for. The share of a rise that is left is the chance that
/// what starts in the voxel is still anywhere. So a dose that only spreads is seen whole, as is a level that
/// is kept up.
double FreshDoses::seen(double value, double newest, Ends ends, double rise) {
  const double without_doses = (value - newest) - (ends.dosed - ends.plain);
  return std::min(value, std::max({without_doses, ends.plain, value * ((ends.raised - ends.plain) / rise)}));
}

}  // namespace halo
