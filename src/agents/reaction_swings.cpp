#include "agents/reaction_swings.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "base/error.hpp"

namespace halo {
namespace {

/// A move may undo so much of the last. At 1 a swing would never fade.
constexpr double most_undone = 0.9;
/// A smaller swing, as a share of the value, does no harm. A law with a jump has some at any sub-step.
constexpr double harmless_swing = 1.0 / 128;
/// In sub-steps, from one turn to the next. What is wrong in a slower oscillation is a matter of accuracy.
constexpr int longest_swing = 8;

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

SwingTest::SwingTest(const World& world, const Mixture& mixture, uint64_t state)
    : world_(world), mixture_(mixture), state_(state), terms_(world.reactions.size()) {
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

void SwingTest::check(Voxel voxel, std::span<const Move> moves) {
  voxel_ = voxel;
  for (Levels* levels : {&before_, &after_, &loss_}) levels->resize(moves.size());
  for (size_t i = 0; i < moves.size(); ++i) {
    const auto [before, after, gain, removal, is_fixed] = moves[i];
    before_[i] = before, after_[i] = after;
    // What diffuses out of the voxel, to walls or to sinks elsewhere, damps a swing as decay does.
    loss_[i] = is_fixed ? 0
                        : std::max({removal, after > 0 ? gain / after : 0,
                                    mixture_[i]->storage + mixture_[i]->least_fading});
  }
  if (before_ == after_) return;
  react(before_, supply_);
  for (size_t i = 0; i < moves.size(); ++i)
    supply_[i] = loss_[i] * after_[i] - (mixture_[i]->storage * before_[i] + supply_[i]);
  follow(after_, 1, next_);
  for (size_t i = 0; i < moves.size(); ++i) {
    if (!(turn_of(before_[i], after_[i], next_[i]) > 1)) continue;
    check_alone(i);
    check_together(i);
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

/// Fails if the substance's own move is enough to turn it back as far. Another's may well turn it, once.
void SwingTest::check_alone(size_t substance) {
  Levels unmoved = after_, net, net_of_unmoved;
  const double from = unmoved[substance] = before_[substance], now = after_[substance];
  react(after_, net);
  react(unmoved, net_of_unmoved);
  const double change = net[substance] - net_of_unmoved[substance];
  const double move =
      std::max((mixture_[substance]->storage * (now - from) + change) / loss_[substance], -now);
  const double turn = turn_of(from, now, now + move), undone = move / (from - now);
  if (turn > 1 && undone > most_undone)
    mixture_[substance]->fail_as_swinging(world_, state_, voxel_, std::min(1 + undone, 2 * turn));
}

/// Fails if, as all move, the substance makes four quick swings that do not fade, and that shorter sub-steps
/// would not make.
void SwingTest::check_together(size_t substance) {
  std::array<double, 4> swings{};
  Levels now = after_, next = next_;
  for (double& swing : swings) {
    const double from = now[substance];
    const bool rises = next[substance] > from;
    for (int count = 0; rises ? next[substance] >= now[substance] : next[substance] <= now[substance];
         ++count) {
      if (count == longest_swing) return;
      now = next;
      follow(now, 1, next);
    }
    swing = std::abs(now[substance] - from);
    if (!(swing > harmless_swing * std::max(from, now[substance]))) return;
  }
  const double undone = std::sqrt(swings[3] / swings[1]);
  if (undone > most_undone && swing_with_short_steps(substance) < swings[3] / 2)
    mixture_[substance]->fail_as_swinging(world_, state_, voxel_, 1 + undone);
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
