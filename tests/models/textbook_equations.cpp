// Each cell draws the constants of one family of equations, and keeps them, so that a test can solve it
// again. tests/system/python_models/textbook_equations.py is the same in Python.
#include <halo/lanes.hpp>
#include <halo/ode.hpp>

namespace lanes = halo::lanes;

/// The last level is the time.
struct Cell {
  std::array<double, 4> first{}, levels{}, k{};
  double fast = 1, hill = 2, duration = 1;
  int32_t family = 0;
  HALO_PRIVATE(first, levels, k, fast, hill, duration, family)
};

enum Family : uint8_t {
  logistic,
  binding,
  michaelis,
  hill,
  spring,
  dose,
  store,
  repressilator,
  enzyme,
  brusselator,
  cascade
};

void set_rates(const Cell& cell, const auto& levels, auto& change) {
  const auto& [x, y, z, time] = levels;
  const double a = cell.k[0], b = cell.k[1], c = cell.k[2], d = cell.k[3];
  const auto active = [&](const auto& level) {
    return 1 / (1 + lanes::pow(b / 20 / lanes::max(level, 0), cell.hill));
  };
  const auto saturated = [&](const auto& level) { return level / (b / 20 / cell.fast + level); };
  const auto into = [&](const auto& dx, const auto& dy, const auto& dz) { change = {dx, dy, dz, 1}; };
  const auto settling = cell.fast * (0.5 - z);  // it may make the sub-steps implicit
  switch (cell.family) {
    case logistic:
      return into(a * x * (1 - x / b), c * y * (1 - y), settling);
    case binding:
      return into(-a * cell.fast * x * y, -a * cell.fast * x * y, a * cell.fast * x * y);
    case michaelis:
      return into(-a * saturated(x), a * saturated(x), 0.0);
    case hill:
      return into(-a * cell.fast * x, a * cell.fast * active(x), 0.0);
    case spring:
      return into(a * y - b / 20 * x, -a * x - b / 20 * y, settling);
    case dose:
      return into(
          c * lanes::max(0, 1 - lanes::abs(time / cell.duration - 0.2 - b / 40) * (2 + cell.hill)) - a * x,
          0.0, settling);
    case store:
      return into(c * (lanes::sin(a * time + d) + (b - 1) / (b + 1)), 0.0, settling);
    case repressilator:
      return into(a * (1 - active(z)) - c * x, a * (1 - active(x)) - d * cell.fast * y,
                  a * (1 - active(y)) - z);
    case enzyme:
      return into(b * z - a * cell.fast * x * y, (b + c) * z - a * cell.fast * x * y,
                  a * cell.fast * x * y - (b + c) * z);
    case brusselator:
      return into(1 + x * x * y - (a / 4 + 1) * x, a / 4 * x - x * x * y, c * cell.fast * (x - z));
    default:
      return into(a * z * saturated(1 - x) - c * saturated(x), d * x * (1 - y) - y, 1 - y - z);
  }
}

struct TextbookEquations {
  enum class Form : uint8_t { formula, any, smooth } form = Form::formula;
  int cells = 0, least_family = logistic, most_family = cascade;

  void parameters(halo::Parameters& parameters) {
    parameters.add("form", form, {"formula", "any", "smooth"}, "in which the rates are given");
    parameters.add("cells", cells, {0, 10'000'000}, "how many");
    parameters.add("least_family", least_family, {logistic, cascade}, "that is drawn");
    parameters.add("most_family", most_family, {logistic, cascade}, "that is drawn");
  }

  void setup(halo::World& world) { world.size = {100, 100, 100}; }

  void populate(halo::Plot& plot) const {
    const auto power = [&](double low, double high) { return halo::pow(10, plot.uniform(low, high)); };
    for (auto left = plot.share(cells); left > 0; --left) {
      Cell cell;
      cell.family = least_family + static_cast<int>(plot.pick(most_family - least_family + 1));
      for (size_t i = 0; i < 3; ++i) cell.first[i] = cell.levels[i] = plot.chance(0.1) ? 0 : plot.uniform();
      for (double& constant : cell.k) constant = power(-1.3, 1.3);
      cell.fast = plot.chance(0.2) ? power(0, 5) : 1;
      cell.hill = plot.chance(0.5) ? 2 : plot.uniform(1, 4);
      cell.duration = power(-1, 0.7);
      plot.add(cell, plot.random_position());
    }
  }

  void step(halo::Self<Cell> self) const {
    const Cell cell = *self;
    const auto formula = [&](const auto& levels, auto& change) { set_rates(cell, levels, change); };
    const auto any = [&](const auto& levels) {
      std::array<double, 4> change{};
      set_rates(cell, levels, change);
      return change;
    };
    const bool is_smooth = form == Form::smooth && cell.family != dose;
    const halo::Bounds free{.smooth = is_smooth};
    const halo::Bounds first{cell.family == spring ? free.lower : 0, cell.family == cascade ? 1 : free.upper,
                             is_smooth};
    const auto advance = [&](const auto& rates) {
      if (is_smooth || cell.family == store || cell.family == cascade) {
        halo::integrate(self->levels, cell.duration, rates, std::array{first, free, free, free});
      } else {
        halo::integrate(self->levels, cell.duration, rates);
      }
    };
    form == Form::formula ? advance(formula) : advance(any);
  }
};

HALO_MODEL(TextbookEquations, Cell)
