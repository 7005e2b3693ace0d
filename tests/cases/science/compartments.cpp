// Small systems of two variables, which one cell integrates.
#include <halo/ode.hpp>

struct Cell {
  std::array<double, 2> levels{};
  HALO_PRIVATE(levels)
};

struct Compartments {
  enum class Law : uint8_t { roots, linear, share_in_float, share } law = Law::roots;
  halo::Observable first;

  void parameters(halo::Parameters& p) {
    p.add("law", law, {"roots", "linear", "share_in_float", "share"}, "of the rates");
  }
  void setup(halo::World& world) {
    world.size = {10, 10, 10};
    first = world.sum("first");
  }
  bool is_drug() const { return law == Law::roots || law == Law::linear; }
  void populate(halo::Plot& plot) const {
    if (plot.contains({5, 5, 5}))
      plot.add(Cell{is_drug() ? std::array{1.0, 0.0} : std::array{1e-6, 3e-6}}, {5, 5, 5});
  }
  /// A drug passes between two compartments, and both clear it.
  std::array<double, 2> drug(const std::array<double, 2>& y) const {
    const auto cleared = [&](double level) {
      return 2 * (law == Law::roots ? halo::sqrt(std::max(level, 0.0)) : level);
    };
    return {-cleared(y[0]) - y[0] + y[1], y[0] - y[1] - cleared(y[1])};
  }
  /// A protein is activated in proportion to the share that is active. Levels are in moles a litre.
  std::array<double, 2> protein(const std::array<double, 2>& y) const {
    const double share = law == Law::share ? y[1] / (y[0] + y[1]) : float(y[1]) / float(y[0] + y[1]);
    return {1e-10 - 50 * y[0] * share, 50 * y[0] * share - 0.1 * y[1]};
  }
  void step(halo::Self<Cell> self) const {
    halo::integrate(self->levels, 1,
                    [&](const std::array<double, 2>& y) { return is_drug() ? drug(y) : protein(y); });
    self.observe(first, self->levels[0]);
  }
};

HALO_MODEL(Compartments, Cell)
