// Each cell has a random network of three genes, and keeps its constants, so that a test can solve it again.
// One in ten is stiff, and one in ten has a narrow stop; those leave the lanes.
#include <halo/lanes.hpp>
#include <halo/ode.hpp>

namespace lanes = halo::lanes;

struct Cell {
  std::array<double, 3> first{}, levels{}, gain{}, loss{}, half{};
  double hill = 2, duration = 1;
  HALO_PRIVATE(first, levels, gain, loss, half, hill, duration)
};

struct GeneNetworks {
  bool is_plain = false, is_bounded = false;

  void parameters(halo::Parameters& parameters) {
    parameters.add("is_plain", is_plain, "use plain numbers, and no lanes");
    parameters.add("is_bounded", is_bounded, "declare bounds");
  }

  void setup(halo::World& world) { world.size = {10, 10, 10}; }

  void populate(halo::Plot& plot) const {
    const auto power = [&](double low, double high) { return halo::pow(10, plot.uniform(low, high)); };
    for (auto left = plot.share(150); left > 0; --left) {
      Cell cell;
      for (size_t i = 0; i < 3; ++i) {
        cell.first[i] = cell.levels[i] = plot.chance(0.2) ? 0 : plot.uniform();
        cell.gain[i] = power(-1, 0.7);
        cell.loss[i] = power(-1, 0.7);
        cell.half[i] = power(-1.3, 0);
      }
      if (plot.chance(0.1)) cell.loss[1] = power(3, 6);
      if (plot.chance(0.1)) cell.half[2] = power(-7, -4);
      cell.hill = plot.chance(0.5) ? 2 : plot.uniform(1, 4);
      cell.duration = power(-1, 0.5);
      plot.add(cell, plot.random_position());
    }
  }

  void advance(auto& cell) const {
    const auto formula = [&](const auto& y, auto& change) {
      const auto repressor = lanes::pow(y[1] / cell.half[0], cell.hill), room = 1 - y[2];
      change[0] = cell.gain[0] / (1 + repressor) - cell.loss[0] * y[0] * lanes::exp(-y[2]);
      change[1] = cell.gain[1] * y[0] / (cell.half[1] + y[0]) - cell.loss[1] * y[1];
      change[2] = cell.gain[2] * lanes::min(y[0], 2) * room / (cell.half[2] + room) - cell.loss[2] * y[2];
    };
    constexpr halo::Bounds amount{.lower = 0}, share{.lower = 0, .upper = 1};
    if (is_bounded) {
      halo::integrate(cell.levels, cell.duration, formula, std::array{amount, amount, share});
    } else {
      halo::integrate(cell.levels, cell.duration, formula);
    }
  }

  void step(lanes::Agents<Cell> auto& self) const {
    if (is_plain) {
      self.rarely(true, [&](halo::Self<Cell> one) { advance(*one); });
    } else {
      advance(*self);
    }
  }
};

HALO_MODEL(GeneNetworks, Cell)
