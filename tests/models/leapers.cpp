// A crowd that shuffles and writes letters, and a few leapers that may go far in some steps.
#include <halo/halo.hpp>

struct Walker {
  uint64_t heard = 0;
  HALO_VISIBLE(heard)
};

struct Leaper {
  uint64_t heard = 0;
  HALO_VISIBLE(heard)
};

struct Word {
  uint64_t value = 0;
  HALO_FIELDS(value)
};

struct Leapers {
  double leap = 20;
  bool talks = true;
  int cheats_in = -1;
  halo::Trigger season = halo::at_step(3).every(1, 6);

  void parameters(halo::Parameters& parameters) {
    parameters.add("leap", leap, {0, 100}, "the longest leap; 0 for any");
    parameters.add("talks", talks, "whether there are messages");
    parameters.add("cheats_in", cheats_in, {-1, 100}, "a step in which leapers leap, in season or not");
  }

  void setup(halo::World& world) {
    world.size = {48, 40, 2};
    world.walls = {halo::Wall::periodic, halo::Wall::periodic, halo::Wall::closed};
    world.longest_move = 0.4;
    world.plot_side = 8;
    world.allow_long_moves<Leaper>(leap == 0 ? std::numeric_limits<double>::infinity() : leap, season);
    if (talks) world.message<Word>();
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(4000); left > 0; --left) plot.add(Walker{}, plot.random_position());
    for (auto left = plot.share(24); left > 0; --left) plot.add(Leaper{}, plot.random_position());
  }

  template <class Kind>
  void mingle(halo::Self<Kind> self) const {
    for (const auto other : self.template neighbours<Walker>())
      self->heard = self->heard * 31 + other->heard + 1;
    for (const auto other : self.template neighbours<Leaper>()) {
      self->heard = self->heard * 37 + other.id().low;
      if (talks) self.send(other, Word{self->heard});
    }
    if (!talks) return;
    for (const auto word : self.template messages<Word>()) self->heard = self->heard * 41 + word->value;
  }

  void step(halo::Self<Walker> self) const {
    mingle(self);
    if (self.chance(0.001)) self.give_birth(Leaper{});
    self.move_by(self.jitter(0.2));
  }

  void step(halo::Self<Leaper> self) const {
    mingle(self);
    const bool leaps = self.fires(season) || self.step() == static_cast<uint64_t>(cheats_in);
    const double length = leaps ? self.uniform(0, 20) : 0.3;
    self.move_by(length * self.random_direction());
  }
};

HALO_MODEL(Leapers, Walker, Leaper)
