// A tiny model for the simulation, in a tube so long that each region has an inside far from its border. It
// has a substance and feedback, and any lost, doubled or stale datum of theirs changes the digest for good.
#include <bit>
#include <halo/halo.hpp>

struct Forager {
  double hunger = 0;
  uint64_t memory = 0;
  halo::Meter meter;
  HALO_VISIBLE(hunger)
  HALO_PRIVATE(memory, meter)

  void remember(double value) { memory = 31 * memory + std::bit_cast<uint64_t>(value); }
};

struct Call {
  double content = 0;
  HALO_FIELDS(content)
};

struct Foragers {
  static constexpr double width = 4, stride = 0.5;
  int length = 96;
  int every = 4;
  int lag = 5;
  int bins = 1;
  bool periodic = false, steady = false;

  halo::Substance food;
  halo::Observable hunger, spread;
  halo::Reading past_hunger;
  halo::Trigger famine, stampede;

  void parameters(halo::Parameters& parameters) {
    parameters.add("length", length, {16, 100000}, "of the tube");
    parameters.add("every", every, {1, 100}, "steps from one advance of the food to the next");
    parameters.add("lag", lag, {1, 100}, "of the reading of all agents' hunger");
    parameters.add("bins", bins, {1, 1000}, "of a histogram; many make a long ledger");
    parameters.add("periodic", periodic, "whether the tube is a ring");
    parameters.add("steady", steady, "whether the food goes to its steady state");
  }

  void setup(halo::World& world) {
    world.size = {static_cast<double>(length), width, width};
    world.walls = {periodic ? halo::Wall::periodic : halo::Wall::closed, halo::Wall::closed,
                   halo::Wall::closed};
    world.radius = 1.5;
    world.longest_move = stride;
    world.message<Call>();
    const halo::GridWall ends = periodic ? halo::GridWall::periodic : halo::GridWall::no_flux;
    food = world.substance({.name = "food",
                            .voxels = {length / 2, 2, 2},
                            .diffusion = 4,
                            .decay = 0.1,
                            .every = every,
                            .steady = steady,
                            .sub_steps = 1,
                            .walls = {ends, halo::GridWall::no_flux, halo::GridWall::no_flux},
                            .initial = [](halo::Vec3) { return 1.0; },
                            .source = [](halo::Vec3) { return 0.1; },
                            .metered = true});
    hunger = world.sum("hunger");
    spread = world.histogram("spread", 0, 1, bins);
    past_hunger = world.reading(hunger, lag);

    // Agents are that hungry, on average, in about half of all steps.
    famine = world.when(past_hunger > 0.5 * agents());
    const halo::Box middle{{0.3 * length, 0, 0}, {0.7 * length, width, width}};
    world.change_grid(famine.every(7), food, middle, [](double value, halo::Vec3) { return value + 0.5; });
    world.add_agents(famine.after(2).every(9, 3), middle, [](halo::Plot& plot) { settle(plot, 12); });
    stampede = famine.after(3).every(16);
    world.allow_long_moves<Forager>(length, stampede);
  }

  int agents() const { return 2 * length; }

  static void settle(halo::Plot& plot, int total) {
    for (auto left = plot.share(total); left > 0; --left) {
      const Forager forager{plot.uniform(), plot.random_bits()};
      plot.add(forager, plot.random_position());
    }
  }

  void populate(halo::Plot& plot) const { settle(plot, agents()); }

  void step(halo::Self<Forager> self) const {
    for (const auto other : self.neighbours()) {
      self->remember(other->hunger * other.distance());
      if (self.chance(0.2)) self.send(other, Call{self->hunger});
    }
    for (const auto call : self.messages<Call>()) self->remember(call->content);
    self->remember(self.concentration(food));
    self->remember(self.read(past_hunger));
    self->remember(static_cast<double>(self.steps_since(famine).value_or(999)));
    self->remember(self.consume(food, 0.1 * self->hunger, self->meter));
    self->hunger = static_cast<double>(self->memory % 1009) / 1008;
    self.observe(hunger, self->hunger);
    self.observe(spread, self->hunger);

    const bool leaps = self.fires(stampede) && self.chance(0.1);
    self.move_by((leaps ? 0.4 * length : 0.99 * stride) * self.random_direction());
    if (self.chance(0.02)) self.give_birth(*self, self.jitter(0.2));
    if (self.chance(0.02)) self.die();
  }
};

HALO_MODEL(Foragers, Forager)
