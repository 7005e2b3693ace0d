// A pretreatment in step 2, and a main treatment in step 9, by one of three routes.
#include <halo/halo.hpp>

struct Cell {
  double exposure = 0;
  HALO_PRIVATE(exposure)
};
struct TCell {
  int age = 0;
  HALO_PRIVATE(age)
};

struct Trial {
  enum class Route { cells, vessel, bath } route = Route::cells;
  int first = 10, second = 10;
  double vessel = 4;
  halo::Substance drug;
  halo::Grid bath;
  halo::Observable exposure;

  void parameters(halo::Parameters& list) {
    list.add("route", route, {"cells", "vessel", "bath"}, "");
    list.add("first", first, {0, 100}, "the pretreatment");
    list.add("second", second, {0, 100}, "the main treatment");
    list.add("vessel", vessel, {0, 20}, "its width");
  }

  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    const halo::Box all{{}, world.size};
    exposure = world.sum("exposure");
    bath = world.grid({.name = "bath"});
    drug = world.substance({.name = "drug", .voxels = 5, .diffusion = 5, .fixed = [this](halo::Vec3 at) {
                              return at.x < vessel ? std::optional(0.0) : std::nullopt;
                            }});
    if (route == Route::cells) {
      world.add_agents(halo::at_step(2), all, [this](halo::Plot& plot) {
        for (auto n = plot.share(first); n > 0; --n) plot.add(Cell{}, plot.random_position());
      });
      world.add_agents(halo::at_step(9), all, [this](halo::Plot& plot) {
        for (auto n = plot.share(second); n > 0; --n) plot.add(TCell{}, plot.random_position());
      });
      return;
    }
    const auto give = [&](uint64_t step, double dose) {
      if (dose == 0) return;
      if (route == Route::bath)
        return world.change_grid(halo::at_step(step), bath, all,
                                 [dose](double value, halo::Vec3) { return value + dose; });
      world.hold(halo::at_step(step), drug, dose);
      world.hold(halo::at_step(step + 2), drug, 0.0);
    };
    give(2, first);
    give(9, second);
  }

  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(50); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    self->exposure += 1 + self.concentration(drug) + self.concentration(bath);
    self.observe(exposure, self->exposure);
  }
  void step(halo::Self<TCell> self) const { ++self->age; }
};

HALO_MODEL(Trial, Cell, TCell)
