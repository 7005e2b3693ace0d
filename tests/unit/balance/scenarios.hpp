// Loads that are hard to balance, for a toy cluster.
#pragma once

#include <fstream>
#include <numbers>
#include <sstream>

#include "unit/balance/toy_cluster.hpp"

namespace halo::scenarios {

inline Box cube_at(Vec3 centre, double side) {
  const Vec3 half{side / 2, side / 2, side / 2};
  return {centre - half, centre + half};
}

inline Load spheres(double side) { return crowd({{}, {side, side, side}}, side * side * side * 250 / 216); }

inline ToyCluster even(size_t nodes = 27, double side = 120) {
  return {.side = side, .nodes = std::vector<Capacity>(nodes), .crowds = [=](double) {
            return Loads{spheres(side)};
          }};
}

/// As measured on real machines: speeds differ for good by up to 1.5 times, and one in sixteen wanders.
inline ToyCluster unequal(size_t nodes, double side, uint64_t steps) {
  ToyCluster cluster = even(nodes, side);
  std::mt19937 random(9);
  for (size_t node = 0; node < nodes; ++node)
    cluster.true_speeds.push_back(1 / (1 + 0.5 * random() * 0x1p-32));
  cluster.wanderers = nodes / 16;
  cluster.steps = steps;
  cluster.run_ahead_steps = 10;
  cluster.seconds_per_byte = 20e-9;
  return cluster;
}

/// A trace has a row for each of 64 rented machines, and a column for each step of a real run: what an update
/// cost there, in percent of the mean. The run has as many steps as the trace.
inline ToyCluster on_recorded_machines(ToyCluster cluster, const std::string& trace) {
  std::ifstream file(std::string(HALO_TESTS_DIR) + "/unit/balance/traces/" + trace + ".csv");
  for (std::string row; std::getline(file, row);) {
    std::vector<double>& factors = cluster.recorded_slowness.emplace_back();
    std::istringstream cells(row);
    for (std::string cell; std::getline(cells, cell, ',');) factors.push_back(std::stod(cell) / 100);
  }
  cluster.steps = cluster.recorded_slowness.at(0).size();
  cluster.noise = 0;
  cluster.run_ahead_steps = 16;
  cluster.seconds_per_byte = 13e-9;
  return cluster;
}

/// Like the main job: 64 nodes, and clusters of agents of all sizes, which grow to 100 million in 700 steps.
inline ToyCluster patchy_tissue() {
  ToyCluster cluster = even(64, 480);
  std::mt19937 random(5);
  const auto uniform = [&](double low, double high) { return std::lerp(low, high, random() * 0x1p-32); };
  Loads grown;
  std::vector<double> exponents;
  for (int patch = 0; patch < 1500; ++patch) {
    const Box box = cube_at({uniform(0, 480), uniform(0, 480), uniform(0, 480)}, uniform(10, 60));
    grown.push_back(crowd(intersection(box, {{}, {480, 480, 480}}), 100e6 / 1500));
    exponents.push_back(uniform(0.5, 2));
  }
  cluster.crowds = [=](double step) {
    Loads loads;
    for (size_t patch = 0; patch < grown.size(); ++patch)
      loads.push_back(
          crowd(grown[patch].box, grown[patch].agents * std::pow(0.1 + step / 780, exponents[patch])));
    return loads;
  };
  return cluster;
}

/// A cube in one corner grows tenfold, and its agents come to cost four times as much.
inline ToyCluster tumour(size_t nodes = 27, double side = 120, double tumour_side = 40,
                         double grow_steps = 2000) {
  ToyCluster cluster = even(nodes, side);
  cluster.crowds = [=](double step) {
    const Load first = spheres(tumour_side);
    const double fold = std::pow(10, std::min(step / grow_steps, 1.0));
    Load more = crowd(first.box, (fold - 1) * first.agents);
    more.work = (fold * (2 + fold) / 3 - 1) * first.work;
    return Loads{spheres(side), more};
  };
  return cluster;
}

/// A third of all agents circle the world every `period` steps.
inline ToyCluster hot_spot(size_t nodes = 27, double side = 120, double period = 2000) {
  ToyCluster cluster = even(nodes, side);
  cluster.crowds = [=](double step) {
    const double angle = 2 * std::numbers::pi * step / period;
    const Vec3 centre = side * Vec3{0.5 + 0.25 * std::cos(angle), 0.5 + 0.25 * std::sin(angle), 0.5};
    return Loads{spheres(side), crowd(cube_at(centre, 0.4 * side), 0.5 * spheres(side).agents)};
  };
  return cluster;
}

/// A thin sheet in empty space, whose strips grow between threefold and thirtyfold.
inline ToyCluster sheet(size_t nodes = 27, double side = 400) {
  ToyCluster cluster = even(nodes, side);
  cluster.crowds = [=](double step) {
    Loads strips;
    for (double strip = 0; strip < 8; ++strip) {
      const Box box{{side * strip / 8, 0, 0}, {side * (strip + 1) / 8, side, 8 + step / 100}};
      strips.push_back(crowd(box, 4000 * nodes * std::pow(3 + 27 * strip / 7, step / 2000)));
    }
    return strips;
  };
  return cluster;
}

/// One cell, off centre, doubles every 80 steps in a world that stays mostly empty.
inline ToyCluster one_cell(size_t nodes = 27, double side = 1000) {
  ToyCluster cluster = even(nodes, side);
  cluster.crowds = [=](double step) {
    const double agents = std::exp2(step / 80);
    return Loads{crowd(cube_at(side * Vec3{0.45, 0.4, 0.55}, std::cbrt(agents)), agents)};
  };
  return cluster;
}

/// Everything but one eighth of the world dies at step 500.
inline ToyCluster collapse(size_t nodes = 27, double side = 240) {
  ToyCluster cluster = even(nodes, side);
  cluster.crowds = [=](double step) { return Loads{spheres(step < 500 ? side : side / 2)}; };
  return cluster;
}

}  // namespace halo::scenarios
