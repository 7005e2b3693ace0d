// What does it cost to hand a rule its neighbours in a fixed order? See ../neighbour-order.md.
//   g++ -O3 -std=c++20 neighbour_order.cpp && ./a.out
#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <numeric>
#include <random>
#include <vector>

namespace {

enum Order { none, by_id, by_cell_then_id };

struct Agent {
  uint64_t id;
  double x, y, z;
};

/// One step's work for a closed cube in which every `asking`-th agent loops over its neighbours.
double visit(const std::vector<Agent>& agents, int side, Order order, size_t asking) {
  const auto cell = [&](int x, int y, int z) { return ((z + 1) * (side + 2) + y + 1) * (side + 2) + x + 1; };
  std::vector<uint32_t> starts((side + 2) * (side + 2) * (side + 2) + 3);
  for (const Agent& a : agents) ++starts[cell(a.x, a.y, a.z) + 2];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<Agent> sorted(agents.size());
  for (const Agent& a : agents) sorted[starts[cell(a.x, a.y, a.z) + 1]++] = a;
  for (size_t c = 0; order == by_cell_then_id && c + 1 < starts.size(); ++c) {
    std::sort(&sorted[0] + starts[c], &sorted[0] + starts[c + 1],
              [](auto& a, auto& b) { return a.id < b.id; });
  }

  double total = 0;
  std::array<uint32_t, 1024> found{}, ranked{};
  for (size_t i = 0; i < sorted.size(); i += asking) {
    const Agent a = sorted[i];
    size_t count = 0;
    for (int row = 0; row < 9; ++row) {
      const int middle = cell(a.x, int(a.y) + row % 3 - 1, int(a.z) + row / 3 - 1);
      for (uint32_t j = starts[middle - 1]; j < starts[middle + 2]; ++j) {
        const double x = sorted[j].x - a.x, y = sorted[j].y - a.y, z = sorted[j].z - a.z;
        found[count] = j;
        count += x * x + y * y + z * z < 1 && j != i;
      }
    }
    for (size_t k = 0; k < count; ++k) {
      size_t place = order == by_id ? 0 : k;
      for (size_t m = 0; order == by_id && m < count; ++m) place += sorted[found[m]].id < sorted[found[k]].id;
      ranked[place] = found[k];
    }
    for (size_t k = 0; k < count; ++k) total += sorted[ranked[k]].x - a.x;
  }
  return total;
}

}  // namespace

int main() {
  std::mt19937_64 random(1);
  for (const auto& [side, density] : {std::pair{20, 1.157}, {10, 12.0}}) {
    std::uniform_real_distribution<double> place(0, side);
    std::vector<Agent> agents(size_t(density * side * side * side));
    for (Agent& a : agents) a = {random(), place(random), place(random), place(random)};
    for (const size_t asking : {1, 20}) {
      std::array<double, 3> seconds{};
      volatile double sink = 0;
      for (int round = 0; round < 300; ++round) {
        const clock_t began = clock();
        sink = sink + visit(agents, side, Order(round % 3), asking);
        seconds[round % 3] += double(clock() - began) / CLOCKS_PER_SEC;
      }
      const double scale = 1e9 / 100 / agents.size();
      std::printf("density %5.2f, 1 in %2zu asks: no order %.0f ns, by id %.0f, by cell then id %.0f\n",
                  density, asking, seconds[0] * scale, seconds[1] * scale, seconds[2] * scale);
    }
  }
}
