// Cells in a cube at the low corner of a world, which may be crowded, or lost in it, or come in mid-run. Each
// counts its neighbours.
#include <halo/halo.hpp>

struct Cell {
  uint32_t near = 0;
  std::array<double, 8> genes{};
  HALO_PRIVATE(near, genes)
};

struct Guest {
  uint32_t near = 0;
  HALO_PRIVATE(near)
};

struct Throngs {
  double side = 100, filled = 100, plot_side = 16, dosed = 100;
  uint64_t cells = 1000, guests = 0, dose = 0;
  int grid_voxels = 0, substance_voxels = 0, sub_steps = 1;
  bool lists = false;
  halo::PairSum pairs;
  halo::Observable ends;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {1, 1e9}, "of the world");
    parameters.add("filled", filled, {1, 1e9}, "the side of the cube");
    parameters.add("plot_side", plot_side, {1, 1e9}, "as in the world");
    parameters.add("cells", cells, {0, 1'000'000'000'000}, "how many");
    parameters.add("guests", guests, {0, 1'000'000'000'000}, "if any, the cells count them instead");
    parameters.add("dose", dose, {0, 1'000'000'000'000}, "cells that step 2 adds");
    parameters.add("dosed", dosed, {1, 1e9}, "the side of their cube");
    parameters.add("grid_voxels", grid_voxels, {0, 100'000}, "along each axis, if there is a grid");
    parameters.add("sub_steps", sub_steps, {1, 10}, "of that grid");
    parameters.add("substance_voxels", substance_voxels, {0, 100'000}, "likewise");
    parameters.add("lists", lists, "whether they count a list, and not by a pair sum");
  }

  static void scatter(halo::Plot& plot, uint64_t count, const auto& agent) {
    for (auto left = plot.share(count); left > 0; --left) plot.add(agent, plot.random_position());
  }

  void setup(halo::World& world) {
    world.size = {side, side, side};
    world.populated = {{}, {filled, filled, filled}};
    world.plot_side = plot_side;
    world.longest_move = 0.1;
    pairs = world.pair_sum({.largest_term = 1, .antisymmetric = false});
    if (guests == 0) world.add_term(pairs, [](const halo::Pair<Cell>&) { return 1; });
    if (guests != 0) world.add_term(pairs, [](const halo::Pair<Cell, Guest>&) { return 1; });
    ends = world.sum("ends");
    if (dose != 0) {
      world.add_agents(halo::at_step(2), {{}, {dosed, dosed, dosed}},
                       [count = dose](halo::Plot& plot) { scatter(plot, count, Cell{}); });
    }
    if (grid_voxels != 0) world.grid({.name = "signal", .voxels = grid_voxels, .sub_steps = sub_steps});
    if (substance_voxels != 0)
      world.substance({.name = "oxygen", .voxels = substance_voxels, .diffusion = 1});
  }

  void populate(halo::Plot& plot) const {
    scatter(plot, cells, Cell{});
    scatter(plot, guests, Guest{});
  }

  void step(halo::Self<Cell> self) const {
    if (!lists) {
      self->near = self.sum(pairs).integer();
    } else {
      self->near = guests != 0 ? self.neighbours<Guest>().size() : self.neighbours().size();
    }
    self.observe(ends, self->near);
  }
  void step(halo::Self<Guest>) const {}
};

HALO_MODEL(Throngs, Cell, Guest)
