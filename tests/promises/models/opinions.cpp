// Opinions that are plain floating-point sums over neighbours and messages, of terms that differ by up to
// twelve orders of magnitude. Any change of order changes the low bits, and the rule then amplifies them.
#include <halo/halo.hpp>

struct Voter {
  double opinion = 0;
  double loudness = 1;
  double memory = 0;
  HALO_VISIBLE(opinion, loudness)
  HALO_PRIVATE(memory)
};

struct Pamphlet {
  double claim = 0;
  HALO_FIELDS(claim)
};

struct Opinions {
  double side = 24;
  halo::Grid mood;
  halo::Observable total;
  halo::Observable order_mattered;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {4, 2000}, "of the cube, which holds one voter to each unit of volume");
  }

  void setup(halo::World& world) {
    world.size = {side, side, side};
    world.walls = {halo::Wall::periodic, halo::Wall::periodic, halo::Wall::closed};
    world.radius = 1.2;
    world.longest_move = 1;
    world.message<Pamphlet>();
    mood = world.grid({.name = "mood", .voxels = {12, 12, 12}, .diffusion = 0.1, .decay = 0.05});
    total = world.sum("total");
    order_mattered = world.count("order_mattered");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(static_cast<std::uint64_t>(side * side * side)); left > 0; --left) {
      const Voter voter{.opinion = plot.uniform(-1, 1), .loudness = halo::exp(plot.uniform(-14, 14))};
      plot.add(voter, plot.random_position());
    }
  }

  void step(halo::Self<Voter> self) const {
    const auto others = self.neighbours();
    double heard = 0;
    double heard_backwards = 0;
    for (std::size_t i = 0; i < others.size(); ++i) {
      const std::size_t mirrored = others.size() - 1 - i;
      heard += others[i]->opinion * others[i]->loudness;
      heard_backwards += others[mirrored]->opinion * others[mirrored]->loudness;
    }
    if (heard != heard_backwards) self.observe(order_mattered);
    for (const auto pamphlet : self.messages<Pamphlet>()) self->memory = self->memory / 3 + pamphlet->claim;
    self->opinion = std::fmod(1000 * heard + self->memory + self.concentration(mood), 1.0);
    self.secrete(mood, self->opinion / 100);
    self.observe(total, self->opinion);

    if (!others.empty() && self.chance(0.3)) self.send(others[0], Pamphlet{heard});
    if (self.chance(0.002)) self.die();
    if (self.chance(0.002)) self.give_birth(*self, 0.5 * self.random_direction());
    self.move_by(0.9 * self->opinion * self.random_direction());
  }
};

HALO_MODEL(Opinions, Voter)
