// A few agents whose steps leave much behind: many sums to report, and many readings to be told.
#include <halo/halo.hpp>
#include <string>
#include <vector>

struct Diarist {};

struct Diarists {
  int sums = 0, readings = 0;
  halo::Observable awake;
  std::vector<halo::Observable> entries;
  std::vector<halo::Reading> memories;

  void parameters(halo::Parameters& parameters) {
    parameters.add("sums", sums, {0, 100'000}, "that each agent adds to in each step");
    parameters.add("readings", readings, {0, 100'000}, "of as many earlier steps");
  }

  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    world.walls = halo::Wall::periodic;
    world.longest_move = 1;
    awake = world.count("awake");
    for (int sum = 0; sum < sums; ++sum) entries.push_back(world.sum("entry_" + std::to_string(sum)));
    for (int lag = 0; lag < readings; ++lag) memories.push_back(world.reading(awake, 50 + lag));
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(24); left > 0; --left) plot.add(Diarist{}, plot.random_position());
  }

  void step(halo::Self<Diarist> self) const {
    const double mood = self.uniform();
    if (mood > 0.5) self.observe(awake);
    for (const halo::Observable entry : entries) self.observe(entry, mood);
    const double recalled = memories.empty() ? 1 : self.read(memories.front()) + self.read(memories.back());
    self.move_by(0.9 / (1 + recalled) * self.random_direction());
  }
};

HALO_MODEL(Diarists, Diarist)
