// Walkers, exactly one of which asks for something that is not there, in the step that makes state 7.
#include <halo/halo.hpp>
#include <limits>
#include <stdexcept>

struct Walker {
  bool careless = false;
  double answer = 0;
  HALO_VISIBLE(careless)
  HALO_PRIVATE(answer)
};

struct Note {
  double value = 0;
  HALO_FIELDS(value)
};

struct Careless {
  enum Slip { none, index, first, find, message, pick, large_term, nan_term, throwing_term };
  Slip slip = none;
  bool reads_sum = true;
  halo::PairSum crowding;

  void parameters(halo::Parameters& parameters) {
    parameters.add(
        "slip", slip,
        {"none", "index", "first", "find", "message", "pick", "large_term", "nan_term", "throwing_term"},
        "what goes wrong");
    parameters.add("reads_sum", reads_sum, "whether the careless walker ever reads its pair sum");
  }

  void setup(halo::World& world) {
    world.size = {8, 8, 8};
    world.walls = halo::Wall::periodic;
    world.longest_move = 0.5;
    world.message<Note>();
    crowding = world.pair_sum({.largest_term = 1});
    // The careless walker's terms are bad in every step. The engine computes them along with the others'.
    world.add_term(crowding, [slip = slip](const halo::Pair<Walker>& pair) {
      if (!pair.self.careless) return pair.distance;
      if (slip == throwing_term) throw std::runtime_error("no term");
      return slip == nan_term ? std::numeric_limits<double>::quiet_NaN() : slip == large_term ? 3.0 : 1.0;
    });
  }

  void populate(halo::Plot& plot) const {
    for (int i = 0; i < 3000; ++i) plot.add(Walker{.careless = i == 0}, plot.random_position());
  }

  void step(halo::Self<Walker> self) const {
    self.move_by(self.jitter(0.25));
    const bool is_due = self->careless && self.step() == 6;
    if (!self->careless || (is_due && reads_sum)) self->answer = self.sum(crowding).number;
    if (!is_due) return;
    if (slip == index) self->answer = self.neighbours(0)[0].distance();
    if (slip == first) self->answer = (*self.neighbours(0).begin()).distance();
    if (slip == find) self->answer = self.find(self.id())->distance();
    if (slip == message) self->answer = (*self.messages<Note>().begin())->value;
    if (slip == pick) self->answer = static_cast<double>(self.pick(0));
  }
};

HALO_MODEL(Careless, Walker)
