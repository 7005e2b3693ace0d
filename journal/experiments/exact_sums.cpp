// Ways to add a step's deposits for each voxel, and the cost of the grids' other work.
// See ../exact-sums.md and ../grids.md.
//   g++ -std=c++20 -O3 -ffp-contract=off -Iinclude -Isrc journal/experiments/exact_sums.cpp \
//     build/src/libhalo_{grid,reference,agents,space,base}.a -lfmt -lspdlog -lxxhash -ltbb -o exact_sums
#include <algorithm>
#include <cstdio>
#include <ctime>
#include <random>

#include "agents/exact_total.hpp"
#include "grid/deposit_table.hpp"
#include "grid/grid_set.hpp"
#include "reference/plain_grid.hpp"

using namespace halo;

volatile double sink;

void report(const char* name, double items, const std::function<void()>& work) {
  double best = 1e9;
  for (int run = 0; run < 7; ++run) {
    const std::clock_t start = std::clock();
    work();
    best = std::min(best, static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }
  std::printf("  %-34s %7.2f ns\n", name, 1e9 * best / items);
}

size_t index_of(const VoxelDeposit& deposit, int side) {
  return deposit.voxel[0] + side * (deposit.voxel[1] + side * deposit.voxel[2]);
}

void compare_sums(int side, size_t count) {
  std::printf("%zu deposits in %d^3 voxels, for each deposit:\n", count, side);
  std::mt19937_64 random(1);
  std::vector<VoxelDeposit> deposits(count);
  for (VoxelDeposit& deposit : deposits) {
    for (int32_t& at : deposit.voxel) at = static_cast<int32_t>(random() % side);
    deposit.amount = static_cast<double>(random() >> 11) * 0x1p-53;
  }
  const size_t voxels = size_t(side) * side * side;
  report("plain doubles, dense (not exact)", count, [&] {
    std::vector<double> sums(voxels);
    for (const VoxelDeposit& deposit : deposits) sums[index_of(deposit, side)] += deposit.amount;
    for (const double sum : sums) sink = sum;
  });
  report("128-bit fixed point, dense", count, [&] {
    std::vector<__int128> sums(voxels);
    for (const VoxelDeposit& deposit : deposits) {
      sums[index_of(deposit, side)] += static_cast<__int128>(deposit.amount * 0x1p64);
    }
    for (const __int128 sum : sums) sink = sum == 0 ? 0 : static_cast<double>(sum);
  });
  report("sort by voxel and value", count, [&] {
    std::vector<std::pair<size_t, double>> sorted;
    for (const VoxelDeposit& deposit : deposits) sorted.emplace_back(index_of(deposit, side), deposit.amount);
    std::sort(sorted.begin(), sorted.end());
    double sum = 0;
    for (const auto& [voxel, amount] : sorted) sum += amount;
    sink = sum;
  });
  report("an ExactTotal for each voxel", count, [&] {
    std::vector<uint32_t> slots(voxels);
    std::vector<ExactTotal> sums(1);
    for (const VoxelDeposit& deposit : deposits) {
      uint32_t& slot = slots[index_of(deposit, side)];
      if (slot == 0) slot = sums.size(), sums.emplace_back();
      sums[slot].add(deposit.amount);
    }
    for (const ExactTotal& sum : sums) sink = sum.rounded();
  });
  DepositTable table;
  report("two doubles and leftovers, hashed", count, [&] {
    for (const VoxelDeposit& deposit : deposits) table.add(deposit, false);
    for (size_t i = 0; i < table.size(); ++i) sink = table.total(i).amount;
    table.clear();
  });
}

void time_grid(int side, int sub_steps) {
  std::printf("%d^3 voxels, %d sub-steps:\n", side, sub_steps);
  World world;
  world.size = {1, 1, 1};
  world.grid({.name = "cue",
              .voxels = side,
              .diffusion = 0.1 / side / side,
              .sub_steps = sub_steps,
              .initial = [](Vec3 at) { return at.x; }});
  const auto model = std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
  GridSet set(model, Layout{BoxTree(model->domain.box())}, 0);
  set.generate();
  set.finish_step();
  Workers workers(1);
  const double updates = 1.0 * side * side * side * sub_steps;
  report("engine, a voxel and sub-step", 10 * updates, [&] {
    for (int step = 0; step < 10; ++step) set.diffuse(workers), set.finish_step();
  });
  PlainGrid plain(model->world, 0, {model->domain.box()});
  report("reference, a voxel and sub-step", updates, [&] { plain.step(); });
  const auto along = [](int i) { return Vec3{i * 1e-6, 0.3 + i * 1e-7, 0.6}; };
  report("concentration, warm", 1e6, [&] {
    for (int i = 0; i < 1000000; ++i) sink = set.concentration(0, along(i));
  });
  report("gradient, warm", 1e6, [&] {
    for (int i = 0; i < 1000000; ++i) sink = set.gradient(0, along(i)).x;
  });
}

/// Node 0 has the middle 64^3 voxels of 192^3, and node 1 all the rest.
void time_margin(int sub_steps) {
  World world;
  world.size = {192, 192, 192};
  world.grid({.name = "cue", .voxels = 192, .diffusion = 0.1, .sub_steps = sub_steps});
  const auto model = std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
  Layout layout{BoxTree(model->domain.box(), 1), 2};
  BoxTree::Index middle = BoxTree::root;
  for (size_t axis = 0; axis < 3; ++axis) {
    middle = layout.tree.split(layout.tree.split(middle, axis, 64) + 1, axis, 128);
  }
  layout.tree.set(middle, 0);
  GridSet inner(model, layout, 0), outer(model, layout, 1);
  Bytes frame;
  outer.write_for(0, frame);
  std::printf("%d sub-steps: %zu bytes come in\n", sub_steps, frame.size());
  Workers workers(1);
  report("for each owned voxel and sub-step", 10.0 * 64 * 64 * 64 * sub_steps, [&] {
    for (int step = 0; step < 10; ++step)
      inner.diffuse(workers), inner.read_from(1, frame), inner.finish_step();
  });
}

int main() {
  compare_sums(40, 1000000);
  compare_sums(40, 32000);
  compare_sums(200, 32000);
  report("one ExactTotal, for each term", 1e7, [] {
    ExactTotal total;
    for (int i = 0; i < 10000000; ++i) total.add(i * 0.37);
    sink = total.rounded();
  });
  time_grid(40, 1);
  time_grid(160, 1);
  time_grid(100, 4);
  for (const int sub_steps : {1, 2, 4, 8, 16, 32}) time_margin(sub_steps);
}
