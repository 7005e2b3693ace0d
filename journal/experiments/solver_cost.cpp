// What one cycle of the solver costs on one node, with no agents. Build it from the repository's root:
//   g++ -std=c++20 -O2 -Iinclude -Isrc journal/experiments/solver_cost.cpp build/src/libhalo_{solver,grid,agents,space,base}.a
//       -lfmt -lspdlog -ltbb -lxxhash -lsleef
#include <chrono>
#include <cstdio>

#include "solver/solver.hpp"

using namespace halo;

int main() {
  use_huge_pages();
  for (const bool varying : {false, true}) {
    for (const int side : {20, 40, 100, 200}) {
      for (const size_t threads : {1, 6}) {
        World world{.size = {20.0 * side, 20.0 * side, 20.0 * side}};
        SubstanceSettings oxygen{.name = "oxygen", .voxels = side, .diffusion = 1e5, .time_step = 0.1, .sub_steps = 1};
        oxygen.initial = [](Vec3) { return 38.0; };  // already the answer, so one cycle is enough
        if (varying) oxygen.relative_diffusion = [](Vec3 at) { return at.x < 100 ? 0.5 : 1; };
        world.substance(oxygen);
        const auto model = std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
        const Layout layout{BoxTree(model->domain.box())};
        Workers workers(threads);
        Solver solver(model, layout, 0, {workers, detail::widest_simd()});
        solver.generate();
        solver.introduce(0);
        DepositTable deposits;
        std::vector<double> times;
        for (uint64_t step = 0; step < (side < 100 ? 201 : 11); ++step) {
          const auto began = std::chrono::steady_clock::now();
          solver.begin({step}, layout, layout, deposits);
          times.push_back(std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - began).count());
        }
        std::ranges::sort(times);
        const double voxels = 1.0 * side * side * side;
        std::printf("varying %d, %3d^3, %zu threads: best %5.1f, median %5.1f ns a voxel; %3.0f bytes\n", varying, side,
                    threads, times[0] / voxels, times[times.size() / 2] / voxels, solver.memory_bytes() / voxels);
      }
    }
  }
}
