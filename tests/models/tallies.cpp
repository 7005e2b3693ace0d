// Observables that are hard to report: infinite ones, ones with the names of other columns, and one that may
// depend on the layout.
#include <halo/halo.hpp>
#include <limits>

// Untrue with `impure`, so that the checks have a difference to find.
extern "C" [[gnu::visibility("default")]] void halo_shared_writes_change_no_result() {}

struct Cell {};

struct Tallies {
  bool impure = false;
  halo::Observable highest, lowest, deaths, size, like_a_bin, calls;

  void parameters(halo::Parameters& parameters) {
    parameters.add("impure", impure, "a rule counts its calls in a static variable");
  }

  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    highest = world.max("highest");
    lowest = world.min("lowest");
    world.min("none");
    deaths = world.count("deaths");
    size = world.histogram("size", 0, 2, 2);
    like_a_bin = world.count("size.1");
    calls = world.max("calls");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(200); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    self.observe(highest, std::numeric_limits<double>::infinity());
    self.observe(lowest, -std::numeric_limits<double>::infinity());
    self.observe(deaths);
    self.observe(size, 0.5);
    self.observe(like_a_bin);
    static thread_local int calls_so_far = 0;
    if (impure) self.observe(calls, ++calls_so_far);
  }
};

HALO_MODEL(Tallies, Cell)
