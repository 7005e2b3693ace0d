// A tumour between obstacles and vessels, which come from an image, under doses that come from a table.
#include <halo/halo.hpp>

struct Cell {};

enum class Route { vein, everywhere };

struct Dose {
  uint64_t step = 0;
  double level = 0;
  Route route = Route::vein;
  bool given = true;
};

struct Biopsy {
  static constexpr double bone = 1, vessel = 2;  // the image's labels
  halo::Image tissue;
  std::vector<Dose> doses;
  int voxels = 8;
  bool wrap = false;
  halo::Substance drug;
  halo::Observable trespassers, exposure;

  void parameters(halo::Parameters& parameters) {
    parameters.add("tissue", tissue, "0 is free, 1 is bone and 2 is a vessel");
    parameters.add("doses", doses,
                   {{"step", &Dose::step},
                    {"level", &Dose::level, {0, 100}},
                    {"route", &Dose::route, {"vein", "everywhere"}},
                    {"given", &Dose::given}},
                   "the course of treatment");
    parameters.add("voxels", voxels, {1, 1024}, "of the drug, along each axis");
    parameters.add("wrap", wrap, "periodic walls, and positions in fixed point");
  }

  void setup(halo::World& world) {
    world.size = {64, 64, 64};
    world.longest_move = 12;
    if (wrap) {
      world.walls = halo::Wall::periodic;
      world.fixed_point_bits = 8;
    }
    drug = world.substance({
        .name = "drug",
        .voxels = voxels,
        .diffusion = 50,
        .decay = 0.1,
        .fixed = [image = tissue](
                     halo::Vec3 at) { return image.at(at) == vessel ? std::optional(0.0) : std::nullopt; },
        .relative_diffusion = [this](halo::Vec3 at) { return tissue.at(at) == bone ? 0 : 1; },
    });
    for (const Dose& dose : doses) {
      if (!dose.given) continue;
      if (dose.route == Route::vein) {
        world.hold(halo::at_step(dose.step), drug, dose.level);
      } else {
        world.change_grid(halo::at_step(dose.step), drug, {{}, world.size},
                          [dose](double, halo::Vec3) { return dose.level; });
      }
    }
    trespassers = world.count("trespassers");
    exposure = world.sum("exposure");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(300); left > 0; --left) {
      const halo::Vec3 at = plot.random_position();
      const halo::Vec3 centred{std::floor(at.x) + 0.0625, std::floor(at.y) + 0.0625,
                               std::floor(at.z) + 0.0625};
      if (plot.contains(centred) && tissue.at(centred) == 0) plot.add(Cell{}, centred);
    }
  }

  void step(halo::Self<Cell> self) const {
    if (tissue.at(self.position()) != 0) self.observe(trespassers);
    self.observe(exposure, self.concentration(drug));
    if (self.chance(0.01 * self.concentration(drug))) self.die();
    self.move_by(tissue.slide(self.position(), 10 * self.random_direction()));
  }
};

HALO_MODEL(Biopsy, Cell)
