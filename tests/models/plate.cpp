// Two strains of bacteria in a drug, with units and enums: for all that labels results.
#include <halo/halo.hpp>

enum class Strain : int8_t { unknown = -1, sensitive, resistant = 2 };

struct Bacterium {
  Strain strain = Strain::sensitive;
  float diameter = 1;
  HALO_PRIVATE(strain, diameter)
};

struct Lysis {
  Strain strain{};
  HALO_FIELDS(strain)
};

struct Plate {
  double minutes = 0.1;
  bool misspelt = false;
  halo::Observable sizes, largest;
  halo::EventTable<Lysis> lysis;

  void parameters(halo::Parameters& parameters) {
    parameters.add("minutes", minutes, {0, 10}, "the length of a step");
    parameters.add("misspelt", misspelt, "gives a unit to what the model lacks");
  }

  void setup(halo::World& world) {
    world.size = {20, 10, 0};
    world.units = {
        .length = "µm",
        .time = "min",
        .time_step = minutes,
        .of = {{misspelt ? "drag" : "drug", "mg/l"}, {"diameter", "µm"}, {"sizes", "µm"}, {"largest", "µm"}}};
    world.grid({.name = "drug", .voxels = {4, 2, 1}});
    sizes = world.histogram("sizes", 1, 2, 4);
    largest = world.max("largest");
    world.count("time");
    lysis = world.table<Lysis>("lysis");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(30); left > 0; --left)
      plot.add(Bacterium{std::array{Strain::unknown, Strain::sensitive, Strain::resistant}[left % 3]},
               plot.random_position());
  }

  void step(halo::Self<Bacterium> self) const {
    self->diameter += static_cast<float>(0.1 * minutes);
    self.observe(sizes, self->diameter);
    self.observe(largest, self->diameter);
    if (self->strain != Strain::sensitive || !self.chance(0.05)) return;
    self.record(lysis, {self->strain});
    self.die();
  }
};

HALO_MODEL(Plate, Bacterium)
