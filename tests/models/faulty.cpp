// Walkers, exactly one of which does something wrong in the step that makes state `at`.
#include <halo/halo.hpp>
#include <limits>
#include <stdexcept>

struct Walker {
  bool guilty = false;
  HALO_PRIVATE(guilty)
};

uint64_t descend(uint64_t depth) {
  const volatile uint64_t kept = depth;
  return depth == std::numeric_limits<uint64_t>::max() ? 0 : descend(kept + 1) ^ kept;
}

struct Faulty {
  enum Fault { none, exception, nan, too_far, far_birth, bad_deposit, segfault, recursion, hang, populating };
  Fault fault = none;
  uint64_t at = 5;
  double side = 12;
  halo::Grid scent;

  void parameters(halo::Parameters& parameters) {
    parameters.add("fault", fault,
                   {"none", "throw", "nan", "too_far", "far_birth", "bad_deposit", "segfault", "recursion",
                    "hang", "populate"},
                   "what goes wrong");
    parameters.add("at", at, {1, 1e9}, "the step in which it does");
    parameters.add("side", side, {8, 1000}, "of the periodic cube");
  }

  void setup(halo::World& world) {
    world.size = {side, side, side};
    world.walls = halo::Wall::periodic;
    world.longest_move = 0.5;
    world.plot_side = 4;
    scent = world.grid({.name = "scent", .voxels = 8});
  }

  void populate(halo::Plot& plot) const {
    for (int i = 0; i < 40; ++i) plot.add(Walker{}, plot.random_position());
    if (!plot.contains({1, 1, 1})) return;
    if (fault == populating) throw std::runtime_error("no room at the origin");
    plot.add(Walker{true}, {1, 1, 1});
  }

  void step(halo::Self<Walker> self) const {
    self.move_by(self.jitter(0.25));
    if (!self->guilty || self.step() + 1 != at) return;
    if (fault == exception) throw std::runtime_error("the walker tripped");
    if (fault == nan) self.move_by({0, std::numeric_limits<double>::quiet_NaN(), 0});
    if (fault == too_far) self.move_by({3, 0, 0});
    if (fault == far_birth) self.give_birth(Walker{}, {0, 0, 3});
    if (fault == bad_deposit) self.take_up(scent, -1);
    if (fault == segfault) {
      volatile int* volatile nowhere = nullptr;
      *nowhere = 1;  // NOLINT(clang-analyzer-core.NullDereference): the fault that was asked for
    }
    if (fault == recursion) self->guilty = descend(0) != 0;
    for (volatile bool forever = fault == hang; forever;) {
    }
  }
};

HALO_MODEL(Faulty, Walker)
