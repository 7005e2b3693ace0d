// OpenVT's reference model of a growing monolayer. Lengths are in micrometres, and times in minutes.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Cell {
  float radius = 5;
  double area = 1, birth_area = 1, division_area = 2;  // in areas of the first cell
  float free_outline = 1, free_area = 1;
  HALO_VISIBLE(radius)
  HALO_PRIVATE(area, birth_area, division_area, free_outline, free_area)
};

struct Monolayer {
  enum class Experiment : uint8_t { growth, relaxation };
  static constexpr double first_radius = 5, longest_push = 3;
  static constexpr int steps_per_growth = 10;

  Experiment experiment = Experiment::growth;
  double side = 3000, minutes = 0.1, cycle = 443.5, spread = 0.4, beta = 0, gamma = 0, final_cells = 1000;
  cell::Contact contact{.adhesion = 0};
  cell::Mechanics mechanics;
  cell::Crowding crowding;
  halo::Observable radius, cells;

  void parameters(halo::Parameters& parameters) {
    parameters.add("experiment", experiment, {"growth", "relaxation"},
                   "one cell multiplies, or 11 spread out");
    parameters.add("side", side, {200, 1e6}, "of the square dish");
    parameters.add("minutes", minutes, {0.001, 0.5}, "the length of a step");
    parameters.add("cycle", cycle, {10, 1e6}, "the minutes in which a free cell doubles its area");
    parameters.add("spread", spread, {0, 0.5}, "the deviation of the area at division, whose mean is 2");
    parameters.add("beta", beta, {0, 1}, "a cell grows only while this share of its area is free");
    parameters.add("gamma", gamma, {0, 1}, "a cell grows only while this share of its outline is free");
    parameters.add("final_cells", final_cells, {2, 1e12}, "the run ends when there are so many");
    parameters.add("repulsion", contact.repulsion, {0, 100}, "in micrometres a minute");
  }

  void setup(halo::World& world) {
    world.units = {.length = "µm", .time = "min", .time_step = minutes, .of = {{"radius", "µm"}}};
    world.size = {side, side, 0};
    world.radius = 4 * first_radius;
    world.longest_move = longest_push + 0.6 * first_radius;
    world.populated = {centre() - halo::Vec3{50, 50, 0}, centre() + halo::Vec3{50, 50, 0}};
    mechanics.add<Cell>(world, contact);
    crowding.add<Cell>(world);
    radius = world.max("radius");
    cells = world.count("cells");
    world.end_run(world.when(world.reading(cells, steps_per_growth) >= final_cells));
  }

  void populate(halo::Plot& plot) const {
    const int last = experiment == Experiment::relaxation ? 5 : 0;
    for (int place = -last; place <= last; ++place) {
      const halo::Vec3 position = centre() + halo::Vec3{place * first_radius, 0, 0};
      if (plot.contains(position)) plot.add(Cell{}, position);
    }
  }

  void step(halo::Self<Cell> self) const {
    self.move_by(at_most(minutes * mechanics.velocity(self), longest_push));
    self.observe(radius, length(self.position() - centre()));
    self.observe(cells);
    if (experiment == Experiment::growth && self.step_for_pacing() % steps_per_growth == 0) grow(self);
  }

  void grow(halo::Self<Cell> self) const {
    const cell::Freedom free = crowding.freedom(self);
    self->free_outline = static_cast<float>(free.outline);
    self->free_area = static_cast<float>(free.area);
    if (free.area < beta || free.outline < gamma) return;
    self->area += self->birth_area * steps_per_growth * minutes / cycle;
    const double whole = first_radius * halo::sqrt(self->area);
    self->radius = static_cast<float>(whole);
    if (self->area < self->division_area) return;

    self->birth_area = self->area /= 2;
    self->radius = static_cast<float>(whole / halo::sqrt(2.0));
    const halo::Vec3 offset = (whole - self->radius) * self.random_heading();
    self->division_area = division_area(self);
    self.give_birth(*self, offset);
    self->division_area = division_area(self);
    self.move_by(-offset);
  }

  /// Cut off five deviations out, so that no cell vanishes, and none outgrows world.radius.
  double division_area(halo::Random& random) const {
    return std::clamp(random.normal(2, spread), 0.05, 3.95);
  }
  halo::Vec3 centre() const { return {side / 2, side / 2, 0}; }
};

HALO_MODEL(Monolayer, Cell)
