// A substance that 1c83617's solver gets wrong: the sealed chamber stays near 1, where the answer is 0.
// It also has all that ABI 11 added to a schema, and a loop that 1c83617's vectoriser gets wrong.
#include <halo/halo.hpp>

using Samples = std::array<float, 64>;

struct Cell {
  Samples samples{};
  HALO_PRIVATE(samples)
};

inline bool loses_the_latest(const Samples& samples) {
  float latest = 0;
  for (const float sample : samples) {
    if (sample > 0) latest = std::clamp(sample, 0.25F, 1.0F);
  }
  for (size_t i = samples.size(); i-- > 0;) {
    if (samples[i] > 0) return latest != std::clamp(samples[i], 0.25F, 1.0F);
  }
  return latest != 0;
}

struct Chamber {
  halo::Observable alive, wrong;

  static void fill(halo::Plot& plot, int count) {
    for (auto left = plot.share(count); left > 0; --left) {
      Cell cell;
      for (float& sample : cell.samples) sample = static_cast<float>(plot.uniform(-2, 2));
      plot.add(cell, plot.random_position());
    }
  }

  void setup(halo::World& world) {
    world.size = {20, 4, 0};
    world.longest_move = 1;
    world.substance(
        {.name = "drug",
         .voxels = {20, 4, 1},
         .diffusion = 1,
         .decay = 1e-16,
         .steady = true,
         .faces = {{halo::Face::x_high, halo::GridWall::fixed, 0.5}},
         .initial = [](halo::Vec3 at) { return at.x < 10 ? 1.0 : 0.3; },
         .fixed = [](halo::Vec3 at) { return int(at.x) == 10 ? std::optional(0.5) : std::nullopt; },
         .relative_diffusion = [](halo::Vec3 at) { return int(at.x) == 10 ? 0.0 : 1.0; }});
    const halo::Substance oxygen =
        world.substance({.name = "oxygen", .voxels = {5, 2, 1}, .diffusion = 1, .every = 2, .metered = true});
    alive = world.count("alive");
    wrong = world.count("wrong");
    const halo::Trigger crowded = world.when(world.reading(alive, 2) >= 10);
    const halo::Box all{{}, world.size};
    world.add_agents(crowded.after(1), all, [](halo::Plot& plot) { fill(plot, 5); });
    world.change_grid(halo::at_step(2).every(3, 4), oxygen, all, [](double, halo::Vec3) { return 1.0; });
    world.allow_long_moves<Cell>(3, halo::at_step(7));
    world.end_run(crowded.after(1000));
  }

  void populate(halo::Plot& plot) const { fill(plot, 20); }

  void step(halo::Self<Cell> self) const {
    self.observe(alive);
    if (loses_the_latest(self->samples)) self.observe(wrong);
  }
};

HALO_MODEL(Chamber, Cell)
