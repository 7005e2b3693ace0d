// One cell damages another. The model decides what damage does, for example by a cue for apoptosis.
#pragma once

#include <algorithm>
#include <vector>

#include "halo/cell/rounding.hpp"

namespace halo::cell {

/// Declare it in setup, with world.message<Hit>().
struct Hit {
  float damage = 0;
  HALO_FIELDS(damage)
};

struct Damage {
  float level = 0;
  HALO_FIELDS(level)
};

struct AttackModel {
  double damage_rate = 1;  ///< for each attacker
  double repair_rate = 0;  ///< the share of its damage that a cell repairs in a minute

  /// The target is damaged in the next step.
  template <class Kind, class Other>
  void attack(Agent<Kind>& self, const Neighbour<Other>& target, double minutes) const {
    self.send(target, Hit{static_cast<float>(damage_rate * minutes)});
  }

  /// A cell that can be attacked calls this in every step, since a message lasts for only one. A second call
  /// for the same field only repairs.
  template <class Kind>
  void suffer(Agent<Kind>& self, Damage& damage, double minutes) const {
    const double repaired = repair_rate * minutes;
    if (damage.level > 0) {
      damage.level = repaired < 0x1p-12
                         ? add_without_drift(damage.level, -damage.level * repaired / (1 + repaired), self)
                         : damage.level / static_cast<float>(1 + repaired);
    }
    const auto hits = self.template messages<Hit>();
    if (hits.begin() == hits.end() || !is_first_call(self, damage)) return;
    for (const auto hit : hits) damage.level = add_without_drift(damage.level, hit->damage, self);
  }

 private:
  /// A field is known by its place in the agent. Other addresses depend on the compiler, so all count as one.
  template <class Kind>
  static bool is_first_call(const Agent<Kind>& self, const Damage& damage) {
    const size_t offset = reinterpret_cast<uintptr_t>(&damage) - reinterpret_cast<uintptr_t>(&*self);
    const size_t name = std::min(offset, sizeof(Kind));
    std::vector<size_t>& suffered = self.turn_notes().suffered;
    if (std::ranges::count(suffered, name) != 0) return false;
    suffered.push_back(name);
    return true;
  }
};

}  // namespace halo::cell
