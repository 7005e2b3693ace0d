// The coordinator's processor time for a survey, on many nodes whose regions have as many patches as they
// may: 32 on 1,000 nodes, and 16 on 2,000. Link it with libhalo_balance, libhalo_space and libhalo_base.
#include <cmath>
#include <cstdio>
#include <ctime>
#include <random>

#include "balance/balancer.hpp"
#include "balance/first_layout.hpp"

using namespace halo;

LoadSummary summary_of(const Box& region, int layers, double fold, double slowness) {
  LoadSummary summary;
  for (int index = 0; index < 16 * layers; ++index) {
    const Vec3 size{region.size().x / 4, region.size().y / 4, region.size().z / layers};
    const Vec3 low = region.low + Vec3{size.x * (index % 4), size.y * (index / 4 % 4), size.z * (index / 16)};
    const Box box{low, low + size};
    const double agents = volume(box) + (fold - 1) * volume(intersection(box, {{}, {240, 240, 240}}));
    LoadPatch& patch =
        summary.patches.emplace_back(LoadPatch{{box, 60e-9 * agents * slowness, 300 * agents, agents}});
    patch.counts.of[0] = static_cast<float>(agents);
  }
  return summary;
}

int main() {
  for (const uint32_t nodes : {1000, 2000}) {
    for (const bool grows : {false, true}) {
      World world;
      world.size = 120 * std::cbrt(nodes) * Vec3{1, 1, 1};
      Layout layout = equal_boxes(Domain(world), nodes);
      Balancer balancer(std::vector<Capacity>(nodes, {.memory_bytes = 2'000'000'000}), {});
      std::mt19937 random(1);
      std::lognormal_distribution<double> noise(0, 0.1);
      double all = 0, most = 0, surveys = 0, moves = 0;
      for (uint64_t step = 16; step < 800; step += 16, ++surveys) {
        Survey survey{step, 16, 20, 2000 - step};
        for (const Box& region : layout.regions())
          survey.summaries.push_back(
              summary_of(region, 2000 / nodes, grows ? std::pow(10, step / 2000.0) : 1, noise(random)));
        const std::clock_t began = std::clock();
        const Advice advice = balancer.advise(layout, survey);
        const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
        all += seconds;
        most = std::max(most, seconds);
        if (advice.move) layout = advice.move->last(), ++moves;
      }
      std::printf("%u nodes, %s: mean %.0f ms, longest %.0f ms, %.0f moves\n", nodes,
                  grows ? "growing" : "even", 1e3 * all / surveys, 1e3 * most, moves);
    }
  }
}
