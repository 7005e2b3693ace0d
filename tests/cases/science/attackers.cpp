// A tumour cell between a T cell and a natural killer, each of which has an AttackModel of its own. Nothing
// moves, and no damage is repaired.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Tumour {
  cell::Damage damage;
  HALO_PRIVATE(damage)
};

struct TCell {};
struct Killer {};

struct Attackers {
  enum class Use : uint8_t { once, with_each_model, sub_steps } use = Use::once;
  cell::AttackModel by_t_cells{.damage_rate = 1}, by_killers{.damage_rate = 2};
  halo::Observable damage;

  void parameters(halo::Parameters& p) {
    p.add("use", use, {"once", "with_each_model", "sub_steps"}, "of suffer");
  }
  void setup(halo::World& world) {
    world.size = {100, 100, 100};
    world.radius = 18;
    world.message<cell::Hit>();
    damage = world.max("damage");
  }
  void populate(halo::Plot& plot) const {
    plot.add(TCell{}, {40, 50, 50});
    plot.add(Tumour{}, {50, 50, 50});
    plot.add(Killer{}, {60, 50, 50});
  }
  void step(halo::Self<TCell> self) const { by_t_cells.attack(self, self.neighbours<Tumour>()[0], 1); }
  void step(halo::Self<Killer> self) const { by_killers.attack(self, self.neighbours<Tumour>()[0], 1); }
  void step(halo::Self<Tumour> self) const {
    const int calls = use == Use::sub_steps ? 10 : 1;
    for (int call = 0; call < calls; ++call) by_t_cells.suffer(self, self->damage, 1.0 / calls);
    if (use == Use::with_each_model) by_killers.suffer(self, self->damage, 1);
    self.observe(damage, self->damage.level);
  }
};

HALO_MODEL(Attackers, Tumour, TCell, Killer)
