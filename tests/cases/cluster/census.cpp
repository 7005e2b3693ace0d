// A few agents, and 20 histograms of 4,096 bins: a history of 640 KiB for each step.
// From step `hard_from` on, each call computes for about a second, and takes no memory.
#include <halo/halo.hpp>
#include <string>

struct Dot {
  double size = 0;
  HALO_PRIVATE(size)
};

struct Census {
  std::array<halo::Observable, 20> sizes;
  uint64_t hard_from = 1000000;

  void parameters(halo::Parameters& p) { p.add("hard_from", hard_from, {0, 1e9}, "a step"); }

  void setup(halo::World& world) {
    world.size = {24, 24, 24};
    world.longest_move = 0.5;
    for (size_t i = 0; i < sizes.size(); ++i)
      sizes[i] = world.histogram("sizes" + std::to_string(i), 0, 1, 4096);
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(50); left > 0; --left) plot.add(Dot{}, plot.random_position());
  }

  void step(halo::Self<Dot> self) const {
    self->size = self.uniform();
    for (int left = self.step() < hard_from ? 0 : 300000000; left > 0; --left)
      self->size = 3.9 * self->size * (1 - self->size);
    self.observe(sizes[self.step() % sizes.size()], self->size);
  }
};

HALO_MODEL(Census, Dot)
