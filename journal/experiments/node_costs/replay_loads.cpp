// Runs the real balancer on the loads of a real run, which trace.patch leaves in the folder HALO_LOADS.
//
//     replay_loads FOLDER NODES STEPS RADIUS MEAN_SECONDS PERIODS_AHEAD
//
// Machines are equal, and their times noisy. It prints the slowest node's time and the moves', in percent of
// the mean node's. Link it with libhalo_balance, libhalo_space and libhalo_base.
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>

#include "space/layout_path.hpp"
#include "unit/balance/toy_cluster.hpp"

using namespace halo;
using Field = std::vector<BlockLoad>;

int main(int, char** words) {
  const size_t nodes = atoi(words[2]), steps = atoi(words[3]);
  const double radius = atof(words[4]), mean_seconds = atof(words[5]), periods = atof(words[6]);
  std::map<uint64_t, Field> fields;
  Box world;
  for (const auto& entry : std::filesystem::directory_iterator(words[1])) {
    Field& blocks = fields[std::stoi(entry.path().filename())] = Field(entry.file_size() / sizeof(BlockLoad));
    std::ifstream(entry.path()).read(reinterpret_cast<char*>(blocks.data()), entry.file_size());
    for (const BlockLoad& block : blocks) world = hull(world, block.box);
  }
  const bool is_sheet = world.size().z < world.size().x / 2;
  const std::array<int, 3> cells = is_sheet ? std::array{40, 40, 2} : std::array{18, 18, 18};
  for (auto& [step, blocks] : fields) {
    Field grid(cells[0] * cells[1] * cells[2]);
    for (int index = 0; BlockLoad & cell : grid) {
      for (int axis = 0, rest = index++; axis < 3; rest /= cells[axis++]) {
        cell.box.low[axis] = world.high[axis] * (rest % cells[axis]) / cells[axis];
        cell.box.high[axis] = world.high[axis] * (rest % cells[axis] + 1) / cells[axis];
      }
      for (const BlockLoad& block : blocks) {
        if (!overlap(block.box, cell.box)) continue;
        double share = 1;
        for (int axis = 0; axis < 3; ++axis) {
          const auto at = [&](Vec3 place) {
            return 16 * (place - block.box.low)[axis] / block.box.size()[axis];
          };
          double along = 0;
          for (double slice = 0; slice < 16; ++slice)
            along += block.spread[axis][slice] * std::max(0.0, std::min(at(cell.box.high), slice + 1) -
                                                                   std::max(at(cell.box.low), slice));
          share *= along;
        }
        cell.agents += std::lround(share * block.agents);
        cell.bytes += share * block.bytes;
        cell.seconds += share * (block.agents + 0.08 * block.counts.of[WorkCounts::pairs]);
        for (size_t count = 0; count < WorkCounts::size; ++count)
          cell.counts.of[count] += share * block.counts.of[count];
      }
    }
    blocks = grid;
  }
  const auto field_at = [&](uint64_t step) {
    const auto after = fields.upper_bound(step);
    if (after == fields.begin()) return after->second;
    auto [first, field] = *std::prev(after);
    for (size_t index = 0; after != fields.end() && index < field.size(); ++index) {
      const auto mix = [&, first = first](auto& a, auto b) {
        a = std::lerp<double>(a, b, 1.0 * (step - first) / (after->first - first));
      };
      BlockLoad &a = field[index], &b = after->second[index];
      mix(a.agents, b.agents), mix(a.bytes, b.bytes), mix(a.seconds, b.seconds);
      for (size_t count = 0; count < WorkCounts::size; ++count) mix(a.counts.of[count], b.counts.of[count]);
    }
    return field;
  };
  double updates = 0;
  for (size_t step = 1; step <= steps; ++step) {
    for (const BlockLoad& cell : field_at(step)) updates += cell.seconds;
  }

  constexpr int seeds = 2;
  double slowest = 0, moving = 0, moves = 0;
  for (int seed = 0; seed < seeds; ++seed) {
    std::mt19937_64 random(seed);
    std::normal_distribution<double> normal;
    World settings;
    settings.size = world.size(), settings.radius = radius, settings.walls = Wall::periodic;
    LayoutPath path(0, std::make_shared<const Layout>(equal_boxes(Domain(settings), nodes)));
    Balancer balancer(std::vector<Capacity>(nodes), {radius, true, MovePrice::over_loopback});
    auto layout = path.at(0);
    double last_agents = 0;
    for (uint64_t step = 1, reported = 0, planned = 0; step <= steps; ++step) {
      const auto last = std::exchange(layout, path.at(step));
      Field field = field_at(step);
      Loads loads;
      for (BlockLoad& cell : field) {
        cell.seconds *= mean_seconds * nodes / updates;
        loads.push_back({cell.box, cell.seconds, 1.0 * cell.bytes, 1.0 * cell.agents});
      }
      const double mean = total(loads, &Load::work) / nodes, agents = total(loads, &Load::agents) + 1e4;
      const double most = std::ranges::max(loads_by_node(*layout, loads), {}, &Load::work).work;
      const double price =
          last == layout ? 0 : 0.7 * mean + 3e-9 * std::ranges::max(bytes_carried(*last, *layout, loads));
      slowest += most, moving += price;
      balancer.note_step(step, (most + price) * std::exp(0.1 * normal(random)));

      // As RunAheadWindow and BalanceControl have it.
      const double period = 0.005 * nodes, haste = balancer.is_pressed() ? 4 : 1;
      const double change = std::abs(std::log(agents / std::exchange(last_agents, agents)));
      double ahead = std::clamp(periods * period / mean, 8.0, 256.0) + 16;
      ahead = std::min(ahead, std::max(24.0, std::min<double>(step, 0.25 / change)));
      if (balancer.is_pressed()) ahead = std::min(ahead, 2 + period / most);
      planned = std::max<uint64_t>(planned, step + 0.85 * ahead);
      if (step - reported <
          std::max(8 / haste, std::min(std::max(0.1 / haste, 2e-3 * nodes) / most, 64.0)) - 0.99)
        continue;
      const uint64_t first = std::max(planned, path.last_step()) + 1;
      LoadReport report{step, step - std::exchange(reported, step), first - step,
                        steps - std::min(steps, first)};
      for (const Box& region : layout->regions()) {
        const double slowness = std::exp(0.13 / std::sqrt(report.steps) * normal(random));
        Field parts;
        for (BlockLoad part : field) {
          if (!overlap(part.box, region)) continue;
          const double share = volume(intersection(part.box, region)) / volume(part.box);
          part.box = intersection(part.box, region);
          part.agents = std::lround(part.agents * share), part.bytes *= share,
          part.seconds *= share * slowness;
          for (float& count : part.counts.of) count *= share;
          parts.push_back(part);
        }
        report.summaries.push_back(summarise(parts, nodes));
      }
      const Advice advice = balancer.advise(path.last(), report);
      if (getenv("VERBOSE") && seed == 0)
        printf("%lu+%lu:%.0f%s ", step, first - step, 100 * most / mean - 100, advice.move ? "*" : "");
      if (!advice.move) continue;
      ++moves;
      path.add({first, advice.move->steps, std::make_shared<const Layout>(advice.move->layout)});
      if (advice.move->then)
        path.add({path.last_step() + 1, 1, std::make_shared<const Layout>(*advice.move->then)});
    }
  }
  const double percent = 100 / mean_seconds / seeds;
  printf("%.1f = %.1f + %.1f in %.0f moves\n", (slowest + moving) * percent - 100, slowest * percent - 100,
         moving * percent, moves / seeds);
}
