// A few walkers whose speed follows the mean of their number over the last `window` steps. They also observe
// `sums` values.
#include <halo/halo.hpp>
#include <string>
#include <vector>

struct Walker {
  double pace = 0;
  HALO_PRIVATE(pace)
};

struct Lags {
  uint64_t window = 0, sums = 0, walkers = 60;
  halo::Observable count;
  std::vector<halo::Reading> earlier;
  std::vector<halo::Observable> totals;

  void parameters(halo::Parameters& p) {
    p.add("window", window, {0, 1e6}, "how many earlier steps are read");
    p.add("sums", sums, {0, 1e6}, "how many are observed");
  }
  void setup(halo::World& world) {
    world.size = {40, 40, 40};
    world.walls = halo::Wall::periodic;
    world.longest_move = 1;
    count = world.count("count");
    for (uint64_t lag = 0; lag < window; ++lag) earlier.push_back(world.reading(count, 100 + lag));
    while (totals.size() < sums) totals.push_back(world.sum("sum_" + std::to_string(totals.size())));
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(walkers); left > 0; --left) plot.add(Walker{}, plot.random_position());
  }
  void step(halo::Self<Walker> self) const {
    self->pace = 0;
    for (const auto reading : earlier) self->pace += self.read(reading) / double(window * walkers);
    self.observe(count);
    for (const auto total : totals) self.observe(total, self.uniform());
    self.move_by(0.5 * self->pace * self.random_direction());
  }
};
HALO_MODEL(Lags, Walker)
