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

void SwingTest::check(Voxel voxel, const Levels& before, const Levels& after) {
  if (before == after) return;
  follow(voxel, before, after, next_);
  for (size_t i = 0; i < mixture_.size(); ++i) {
    if (!(turn_of(before[i], after[i], next_[i]) > 1) || mixture_[i]->fixed(voxel)) continue;
    check_alone(voxel, i, before, after);
    check_together(voxel, i, before, after);
  }
}

/// Sets what would come after `before` and `now`. A steady substance stays as it is.
void SwingTest::follow(Voxel voxel, const Levels& before, const Levels& now, Levels& next) {
  next.assign(now.size(), 0);
  for (const Term& term : terms_) {
    const double change = speed(term, voxel, now) - speed(term, voxel, before);
    for (const auto& [substance, units] : term.yields) next[substance] += units * change;
  }
  for (size_t i = 0; i < now.size(); ++i) {
    const double storage = mixture_[i]->storage, loss = storage + mixture_[i]->settings->decay;
    next[i] =
        storage == 0 ? now[i] : std::max(now[i] + (storage * (now[i] - before[i]) + next[i]) / loss, 0.0);
  }
}

/// NaN where a law fails, which is no fault at values that the run may never have. No swing is then found.
double SwingTest::speed(const Term& term, Voxel voxel, const Levels& levels) {
  double product = term.reaction->rate;
  for (const size_t reactant : term.reactants) product *= levels[reactant];
  if (!term.reaction->law || std::isnan(product)) return product;
  reactants_.clear();
  for (const size_t reactant : term.reactants) reactants_.push_back(levels[reactant]);
  try {
    return mixture_[term.yields[0].first]->law(*term.reaction, reactants_, state_, voxel);
  } catch (const ModelFailure&) {
    return NAN;
  }
}

/// Fails if the substance's own move is enough to turn it back as far. Another's may well turn it, once.
void SwingTest::check_alone(Voxel voxel, size_t substance, const Levels& before, const Levels& after) {
  Levels unmoved = after, next;
  const double from = unmoved[substance] = before[substance], now = after[substance];
  follow(voxel, unmoved, after, next);
  const double turn = turn_of(from, now, next[substance]), undone = (next[substance] - now) / (from - now);
  if (turn > 1 && undone > most_undone)
    mixture_[substance]->fail_as_swinging(world_, state_, voxel, std::min(1 + undone, 2 * turn));
}

/// Fails if the substance turns back in each of four sub-steps, in which all move, and that does not fade.
void SwingTest::check_together(Voxel voxel, size_t substance, Levels before, Levels now) {
  std::array<double, 4> moves{};
  for (double& move : moves) {
    Levels next;
    follow(voxel, before, now, next);
    for (size_t i = 0; i < mixture_.size(); ++i) {
      if (mixture_[i]->fixed(voxel)) next[i] = now[i];
    }
    if (!(turn_of(before[substance], now[substance], next[substance]) > 1)) return;
    move = next[substance] - now[substance];
    before = std::exchange(now, next);
  }
  const double undone = std::sqrt(moves[3] / moves[1]);
  if (undone > most_undone) mixture_[substance]->fail_as_swinging(world_, state_, voxel, 1 + undone);
}

}  // namespace halo
