// Measles among people who wander at random. On average it follows the SIR equations.
#include <halo/halo.hpp>

enum Health : uint8_t { susceptible, infected, recovered };

struct Person {
  Health health = susceptible;
  HALO_VISIBLE(health)
};

bool is_infected(halo::Neighbour<Person> other) { return other->health == infected; }

struct Epidemic {
  double scale = 1;
  double infection = 0.2851;
  double recovery = 0.00521;
  double speed = 5.7859;
  std::array<halo::Observable, 3> counts;

  void parameters(halo::Parameters& parameters) {
    parameters.add("scale", scale, {0.1, 1e7}, "multiplies the volume and the number of people");
    parameters.add("infection", infection, {0, 1}, "the chance of catching it in a step near the infected");
    parameters.add("recovery", recovery, {0, 1}, "the chance of recovering in a step");
    parameters.add("speed", speed, {0, 100}, "how far everyone moves in a step");
  }

  void setup(halo::World& world) {
    const double side = 100 * halo::cbrt(scale);
    world.size = {side, side, side};
    world.walls = halo::Wall::periodic;
    world.radius = 3.242;
    world.longest_move = speed;
    world.plot_side = 100;
    counts = {world.count("susceptible"), world.count("infected"), world.count("recovered")};
  }

  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(std::llround(2000 * scale)); n > 0; --n) {
      plot.add(Person{susceptible}, plot.random_position());
    }
    for (auto n = plot.share(std::llround(10 * scale)); n > 0; --n) {
      plot.add(Person{infected}, plot.random_position());
    }
  }

  void step(halo::Self<Person> self) const {
    self.observe(counts.at(self->health));
    if (self->health == susceptible && self.chance(infection) && self.neighbours().any(is_infected)) {
      self->health = infected;
    }
    if (self->health == infected && self.chance(recovery)) self->health = recovered;
    self.move_by(speed * self.random_direction());
  }
};

HALO_MODEL(Epidemic, Person)
