#include "numerics/reaction_swings.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "base/error.hpp"

namespace halo {
namespace {

/// A move may undo so much of the last. At 1 a swing would never fade.
constexpr double most_undone = 0.9;
/// A suspect is cleared only if it fades clearly faster.
constexpr double most_undone_on_trial = 0.85;
/// A smaller swing, as a share of the value, does no harm. A law with a jump has some at any sub-step.
constexpr double harmless_swing = 1.0 / 128;
/// Of a quick swing, in sub-steps from one turn to the next.
constexpr int longest_swing = 8;
/// A slower one costs more to find. So it is looked for n sub-steps ahead only once in n sub-steps, for each
/// power of two between these, and in a sample of the voxels.
constexpr uint64_t nearest_horizon = 64, farthest_horizon = 1 << 14;
constexpr double most_undone_slowly = 0.98;
constexpr int slow_shortening = 8;

/// How many times the move from `now` to `next` exceeds a harmless one, or 0 unless it turns back.
double turn_of(double before, double now, double next) {
  const bool turns = (before < now && next < now) || (before > now && next > now);
  return turns ? std::abs(next - now) / (harmless_swing * std::max(now, next)) : 0;
}

}  // namespace

std::vector<Mixture> mixtures_of(std::span<const SubstanceRule* const> rules) {
  std::map<uint32_t, Mixture> all;
  for (const SubstanceRule* rule : rules) all[rule->mixture].push_back(rule);
  std::vector<Mixture> reacting;
  for (const auto& [first, mixture] : all) {
    if (std::ranges::any_of(mixture, [](const SubstanceRule* rule) { return !rule->yields.empty(); }))
      reacting.push_back(mixture);
  }
  return reacting;
}

void SwingWatch::note(double value) {
  if ((turn_ < last_ && value < last_) || (turn_ > last_ && value > last_)) {
    const double swing = swings_[count_] = std::abs(last_ - turn_);
    is_open_ = (count_ == 0 || swing > harmless_swing * std::max(turn_, last_)) && ++count_ < 4;
    turn_ = last_, length_ = 0;
  }
  last_ = value;
  if (++length_ > longest_ || std::isnan(value)) is_open_ = false;
}

bool SuspectedSwing::stays_after(double value, const World& world, uint64_t state) {
  if (watch.is_open()) watch.note(value);
  if (watch.has_swung()) rule->fail_as_swinging(world, state, voxel, factor);
  return watch.is_open();
}

SwingTest::SwingTest(const World& world, const Mixture& mixture, uint64_t state, int sub_step)
    : mixture_(mixture), state_(state), terms_(world.reactions.size()) {
  const uint64_t done = state / mixture[0]->handle.every * mixture[0]->sub_steps + sub_step + 1;
  if (const uint64_t horizon = std::min(done & -done, farthest_horizon); horizon >= nearest_horizon) {
    horizon_ = static_cast<int>(horizon);
    stride_ = std::min<uint64_t>(VoxelRange{{}, mixture[0]->grid.voxels}.count() / 8, horizon / 4) | 1;
    first_ = done / horizon % stride_;
  }
  std::map<uint32_t, size_t> places;
  for (size_t place = 0; place < mixture.size(); ++place) {
    places[mixture[place]->handle.index] = place;
    for (const auto [reaction, units] : mixture[place]->yields) {
      terms_[reaction].reaction = &world.reactions[reaction];
      terms_[reaction].yields.emplace_back(place, units);
    }
  }
  std::erase_if(terms_, [](const Term& term) { return term.yields.empty(); });
  for (Term& term : terms_) {
    for (const Substance& reactant : term.reaction->reactants)
      term.reactants.push_back(places.at(reactant.index));
  }
}

void SwingTest::check(Voxel voxel, std::span<const Move> moves, std::vector<SuspectedSwing>& suspects) {
  if (std::ranges::all_of(moves, [](const Move& move) { return move.before == move.after; })) return;
  voxel_ = voxel;
  hold_supplies(moves, true);
  follow(after_, 1, next_);
  for (size_t i = 0; i < moves.size(); ++i) {
    if (!(turn_of(before_[i], after_[i], next_[i]) > 1)) continue;
    double factor = factor_alone(i);
    if (factor == 0) factor = factor_together(i);
    if (factor != 0)
      suspects.push_back({mixture_[i], voxel, factor, {after_[i], 2 * longest_swing, most_undone_on_trial}});
  }
  const Voxel sides = mixture_[0]->grid.voxels;
  if (horizon_ == 0 ||
      (voxel[0] + sides[0] * (voxel[1] + uint64_t{1} * sides[1] * voxel[2])) % stride_ != first_)
    return;
  for (size_t i = 0; i < moves.size(); ++i) {
    // Over so long, what diffuses in and out does not stay as it is. So the swing must not depend on it.
    const SwingWatch watch(after_[i], horizon_ / 4, most_undone_slowly);
    const auto swings = [&](bool with_diffusion) {
      hold_supplies(moves, with_diffusion);
      return swings_slowly(i, watch);
    };
    if (swings(false) && swings(true)) suspects.push_back({mixture_[i], voxel, slow_shortening, watch});
  }
}

void SwingTest::hold_supplies(std::span<const Move> moves, bool with_diffusion) {
  for (Levels* levels : {&before_, &after_, &loss_}) levels->resize(moves.size());
  for (size_t i = 0; i < moves.size(); ++i) {
    const auto [before, after, gain, removal, is_fixed] = moves[i];
    before_[i] = before, after_[i] = after;
    // What diffuses out of the voxel, to walls or to sinks elsewhere, damps a swing as decay does.
    const double outflow = with_diffusion && after > 0 ? gain / after : 0;
    loss_[i] = is_fixed ? 0 : std::max({removal, outflow, mixture_[i]->storage + mixture_[i]->least_fading});
  }
  react(before_, supply_);
  for (size_t i = 0; i < moves.size(); ++i) {
    const double gain = with_diffusion ? loss_[i] * after_[i] : moves[i].gain;
    supply_[i] = gain - (mixture_[i]->storage * before_[i] + supply_[i]);
  }
}

void SwingTest::react(const Levels& levels, Levels& net) {
  net.assign(levels.size(), 0);
  for (const Term& term : terms_) {
    const double own = speed(term, levels);
    for (const auto& [substance, units] : term.yields) net[substance] += units * own;
  }
}

/// Sets what would come after `now`, in a sub-step that is so many times shorter.
void SwingTest::follow(const Levels& now, double shortening, Levels& next) {
  react(now, next);
  for (size_t i = 0; i < now.size(); ++i) {
    const double storage = mixture_[i]->storage,
                 gain = (shortening * storage * now[i] + next[i]) + supply_[i];
    next[i] = loss_[i] == 0 ? now[i] : std::max(gain / (loss_[i] + (shortening - 1) * storage), 0.0);
  }
}

/// NaN where a law fails, which is no fault at values that the run may never have. No swing is then found.
double SwingTest::speed(const Term& term, const Levels& levels) {
  double product = term.reaction->rate;
  for (const size_t reactant : term.reactants) product *= levels[reactant];
  if (!term.reaction->law || std::isnan(product)) return product;
  reactants_.clear();
  for (const size_t reactant : term.reactants) reactants_.push_back(levels[reactant]);
  try {
    return mixture_[term.yields[0].first]->law(*term.reaction, reactants_, state_, voxel_);
  } catch (const ModelFailure&) {
    return NAN;
  }
}

/// By how much the sub-steps should be shorter, if the substance's own move is enough to turn it back as far,
/// and otherwise 0. Another's may well turn it, once.
double SwingTest::factor_alone(size_t substance) {
  Levels unmoved = after_, net, net_of_unmoved;
  const double from = unmoved[substance] = before_[substance], now = after_[substance];
  react(after_, net);
  react(unmoved, net_of_unmoved);
  const double change = net[substance] - net_of_unmoved[substance];
  const double move =
      std::max((mixture_[substance]->storage * (now - from) + change) / loss_[substance], -now);
  const double turn = turn_of(from, now, now + move), undone = move / (from - now);
  return turn > 1 && undone > most_undone ? std::min(1 + undone, 2 * turn) : 0;
}

/// The same if, as all move, it makes quick swings that do not fade, and that shorter sub-steps would not
/// make.
double SwingTest::factor_together(size_t substance) {
  const SwingWatch watch = followed(substance, {after_[substance], longest_swing, most_undone});
  return watch.has_swung() && swing_with_short_steps(substance) < watch.last_swing() / 2 ? 1 + watch.undone()
                                                                                         : 0;
}

SwingWatch SwingTest::followed(size_t substance, SwingWatch watch) {
  for (Levels now = after_, next; watch.is_open(); std::swap(now, next)) {
    follow(now, 1, next);
    if (next == now) break;
    watch.note(next[substance]);
  }
  return watch;
}

/// Whether it swings without fading, and by the horizon twice as far as with shorter sub-steps.
bool SwingTest::swings_slowly(size_t substance, const SwingWatch& watch) {
  return followed(substance, watch).has_swung() &&
         late_range(substance, slow_shortening) < late_range(substance, 1) / 2;
}

/// Of its values in the second half of the time to the horizon.
double SwingTest::late_range(size_t substance, int shortening) {
  Levels now = after_, next;
  double lowest = INFINITY, highest = 0;
  for (int done = 0; done < horizon_ * shortening; ++done) {
    follow(now, shortening, next);
    std::swap(now, next);
    if (std::isnan(now[substance])) return NAN;
    if (2 * done < horizon_ * shortening) continue;
    lowest = std::min(lowest, now[substance]), highest = std::max(highest, now[substance]);
  }
  return highest - lowest;
}

/// How far the substance both rises and falls in the end, with sub-steps that are short beside any loss too.
double SwingTest::swing_with_short_steps(size_t substance) {
  constexpr int shorter = 16, count = 8 * longest_swing * shorter;
  double shortening = shorter;
  for (size_t i = 0; i < loss_.size(); ++i) {
    if (mixture_[i]->storage > 0)
      shortening = std::max(shortening, shorter * loss_[i] / mixture_[i]->storage);
  }
  Levels now = after_, next;
  double lowest = INFINITY, highest = 0, rise = 0, fall = 0;
  for (int done = 0; done < count; ++done) {
    follow(now, shortening, next);
    std::swap(now, next);
    if (done < count / 2) continue;
    const double value = now[substance];
    lowest = std::min(lowest, value), highest = std::max(highest, value);
    rise = std::max(rise, value - lowest), fall = std::max(fall, highest - value);
  }
  return std::min(rise, fall);
}

}  // namespace halo
