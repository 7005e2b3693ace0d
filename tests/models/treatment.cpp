// A colony that is dosed, wounded and hunted once it has grown, until few cells are left. Every reading,
// trigger and addition leaves a mark on the state.
#include <halo/halo.hpp>
#include <stdexcept>

struct Cell {
  double last_read = 0;
  uint64_t since_dose = 0;
  HALO_PRIVATE(last_read, since_dose)
};

struct Hunter {};

struct Treatment {
  enum Flaw { none, histogram, dose_outside, dose_between_centres, addition_outside, throws, not_a_number };
  int lag = 3;
  int delay = 0;
  Flaw flaw = none;

  halo::Grid drug;
  halo::Observable alive, farthest, spread;
  halo::Reading size, reach;
  halo::Trigger doses, wound;

  void parameters(halo::Parameters& parameters) {
    parameters.add("lag", lag, {0, 100}, "of the reading of the colony's size");
    parameters.add("delay", delay, {0, 100000}, "steps from the colony's being grown to the first dose");
    parameters.add("flaw", flaw,
                   {"none", "histogram", "dose_outside", "dose_between_centres", "addition_outside", "throws",
                    "not_a_number"},
                   "a mistake to make");
  }

  void setup(halo::World& world) {
    world.size = {96, 12, 8};
    world.walls = {halo::Wall::periodic, halo::Wall::closed, halo::Wall::closed};
    world.longest_move = 0.5;
    world.plot_side = 5;
    drug = world.grid({.name = "drug", .voxels = {48, 6, 4}, .diffusion = 0.3, .decay = 0.05});
    spread = world.histogram("spread", 0, 96, 4);
    alive = world.count("alive");
    farthest = world.max("farthest");
    size = world.reading(alive, lag, -1);
    reach = world.reading(flaw == histogram ? spread : farthest, lag + 5);

    const halo::Trigger grown = world.when(size >= 1500 && reach > 90);
    doses = grown.after(delay).every(4, 30);
    wound = halo::at_step(6);
    const double top = flaw == dose_outside ? 9 : flaw == dose_between_centres ? 0.5 : 8;
    world.change_grid(doses, drug, {{}, {96, 12, top}}, [this](double value, halo::Vec3 at) {
      return flaw == not_a_number ? value / 0.0 : value + 0.05 + at.y / 200;
    });
    world.change_grid(doses.after(2), drug, {{40, 0, 0}, {47, 12, 8}}, [](double, halo::Vec3) { return 0; });
    const halo::Box vessel{{20, 3, 2}, {flaw == addition_outside ? 97.0 : 96.0, 9, 6}};
    for (const halo::Trigger arrival : {doses, grown.after(delay).every(8, 2)}) {
      world.add_agents(arrival, vessel, [this](halo::Plot& plot) {
        if (flaw == throws) throw std::runtime_error("no hunters today");
        for (auto left = plot.share(70); left > 0; --left) plot.add(Hunter{}, plot.random_position());
      });
    }
    world.end_run(world.when(size < 300).after(1));
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(900); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    self.observe(alive);
    self.observe(farthest, self.position().x);
    self.observe(spread, self.position().x);
    self->last_read = self.read(size) + self.read(reach);
    self->since_dose = self.steps_since(doses).value_or(999);
    self.take_up(drug, 0.01);
    const bool wounded = self.fires(wound) && self.position().x < 10;
    const bool caught = self.neighbours<Hunter>().size() > 0;
    if (wounded || caught || self.chance(self.concentration(drug))) return self.die();
    if (!self.has_fired(doses) && self.read(size) < 1600 && self.chance(0.05)) self.give_birth(Cell{});
    self.move_by(self.jitter(0.25));
  }

  void step(halo::Self<Hunter> self) const { self.move_by(self.jitter(0.25)); }
};

HALO_MODEL(Treatment, Cell, Hunter)
