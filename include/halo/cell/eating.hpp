// One cell swallows another. Several may want the same prey, so the prey chooses, and is eaten only once:
//
//   1. An eater sends a Bite.
//   2. The prey sends its body, as a Meal, to one of the biters that are still beside it, and is gone.
//   3. That eater adds the meal to its own body. If it is eaten in this step, the meal goes with it.
//
// A cell takes one role at a time: one that has bitten is not eaten in the second of these steps, when a meal
// may be on its way. So eating conserves the total volume.
#pragma once

#include <utility>

#include "halo/cell/body.hpp"
#include "halo/detail/lottery.hpp"

namespace halo::cell {

/// An eater also sends one to itself, to remember that it has bitten.
struct Bite {};

struct Meal {
  Body body;
  HALO_FIELDS(body)
};

/// Adds the meals that arrive in this step to `body`, and returns their number. A second call adds none.
template <class Kind>
int swallow(const Agent<Kind>& self, Body& body) {
  if (std::exchange(self.turn_notes().has_swallowed, true)) return 0;
  int meals = 0;
  for (const auto meal : self.template messages<Meal>()) {
    const double solid = double{meal->body.nuclear_solid} + meal->body.cytoplasmic_solid;
    body = Body::of(body.fluid + meal->body.fluid, body.nuclear_solid, body.cytoplasmic_solid + solid);
    ++meals;
  }
  return meals;
}

/// Call it in setup.
inline void declare_eating(World& world) {
  world.message<Bite>();
  world.message<Meal>();
}

struct EatingModel {
  double rate = 0.1;  ///< of biting, for each edible neighbour
  double range = 18;  ///< between the centres; at most world.radius

  /// The eater's part, in every step. `edible(neighbour)` says which cells it wants. The prey's fluid and
  /// solids join its fluid and its cytoplasm, from where its VolumeModel removes them. Returns how many it
  /// swallowed.
  template <class Prey, class Kind>
  int eat(Agent<Kind>& self, Body& body, double minutes, auto edible) const {
    const int meals = swallow(self, body);
    // A bitten cell that has escaped may pause, or one that bites in every step could never be eaten.
    if (is_bitten(self) && self.chance(0.5)) return meals;
    bool has_bitten = false;
    for (const Neighbour<Prey> prey : self.template neighbours<Prey>(range)) {
      if (!edible(prey) || !self.chance(minutes * rate)) continue;
      self.send(prey, Bite{});
      has_bitten = true;
    }
    if (has_bitten) self.send_to_self(Bite{});
    return meals;
  }

 private:
  static bool is_bitten(const auto& self) {
    for (const auto bite : self.template messages<Bite>()) {
      if (bite.sender() != self.id()) return true;
    }
    return false;
  }
};

/// The prey's part, first thing in every step, and so before `eat`. If it returns true the cell is gone, and
/// its rule should return.
template <class Eater, class Kind>
[[nodiscard]] bool is_eaten(Agent<Kind>& self, const Body& body) {
  detail::Lottery<Neighbour<Eater>> biters;
  for (const auto bite : self.template messages<Bite>()) {
    if (bite.sender() == self.id()) return false;
    if (const Found<Eater> biter = self.template find<Eater>(bite.sender())) biters.enter(self, *biter);
  }
  if (!biters.winner()) return false;
  Meal meal{body};
  swallow(self, meal.body);
  self.send(*biters.winner(), meal);
  self.die();
  return true;
}

}  // namespace halo::cell
