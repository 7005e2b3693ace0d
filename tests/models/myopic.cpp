// Agents that mostly look only a short way, so the engine gathers few ghosts for them, but that follow
// links out to the whole radius, and in one step suddenly look far while they hold a nearer list.
#include <halo/halo.hpp>

struct Mole {
  uint64_t hash = 0;
  halo::Id mother, child;
  HALO_VISIBLE(hash)
  HALO_PRIVATE(mother, child)
};

/// Rare, and felt from farther away than moles feel each other.
struct Stone {};

struct Myopic {
  halo::PairSum push;

  void setup(halo::World& world) {
    world.size = {24, 20, 16};
    world.walls = {halo::Wall::periodic, halo::Wall::closed, halo::Wall::periodic};
    world.radius = 3;
    world.longest_move = 3;
    world.plot_side = 4;
    push = world.pair_sum({.largest_term = 2, .antisymmetric = true});
    world.add_term(
        push, [](const halo::Pair<Stone, Mole>& pair) { return pair.offset; }, 1.6);
    world.add_term(
        push, [](const halo::Pair<Mole>& pair) { return pair.offset; }, 0.6);
  }

  void populate(halo::Plot& plot) const {
    for (int i = 0; i < 50; ++i) plot.add(Mole{}, plot.random_position());
    if (plot.chance(0.5)) plot.add(Stone{}, plot.random_position());
  }

  void step(halo::Self<Mole> self) const {
    const auto fold = [&](uint64_t value) { self->hash = (self->hash + value) * 0x9e3779b97f4a7c15U + 1; };
    const auto near = self.neighbours(0.8);
    const auto mother = self.find(self->mother);
    if (self.step() == 8 && self.chance(0.05)) fold(self.neighbours(self.uniform(1, 3)).size());
    if (const auto child = self.find(self->child)) fold((*child)->hash);
    if (mother) fold((*mother)->hash);
    for (const auto other : near) fold(other->hash);
    const halo::Sum pushed = self.sum(push);
    fold(pushed.count);
    if (self.chance(0.02)) self->child = self.give_birth(Mole{.mother = self.id()}, self.jitter(1.7));
    if (self.chance(0.02)) self.die();
    self.move_by(at_most(pushed.vector, 0.1) + self.jitter(0.1));
  }

  void step(halo::Self<Stone> self) const { self.move_by(at_most(self.sum(push).vector, 0.5)); }
};

HALO_MODEL(Myopic, Mole, Stone)
