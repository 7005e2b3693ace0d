"""A kind's ghosts are sent only as far as a rule or a pair term can see them."""

from checks import check_equals_reference
from harness import Scenario, run

SOURCE = """
#include <halo/halo.hpp>

struct Bead {
  double met = 0;
  HALO_PRIVATE(met)
};
struct Knot {
  halo::Link<Knot> partner;
  int seen = 0;
  HALO_PRIVATE(partner, seen)
};

struct ShortSight {
  static constexpr double sight = 2;
  halo::PairSum crowd;

  void setup(halo::World& world) {
    world.size = {60, 60, 4};
    world.walls = {halo::Wall::periodic, halo::Wall::periodic, halo::Wall::closed};
    world.radius = 8;
    world.longest_move = 0.2;
    world.fixed_point_bits = 8;
    crowd = world.pair_sum({.largest_term = 8});
    world.add_term(crowd, [](const halo::Pair<Bead>& pair) { return pair.distance; }, sight);
    world.longest_link<Knot>(sight);
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(4000); left > 0; --left) {
      const halo::Vec3 at = plot.random_position();
      plot.add(Bead{}, at);
      plot.add(Knot{.partner = plot.add(Knot{}, at)}, at);
    }
  }
  void step(halo::Self<Bead> self) const {
    self->met += self.sum(crowd).vector.x;
    self.move_by(0.19 * self.random_direction());
  }
  void step(halo::Self<Knot> self) const {
    self.follow(self->partner, [&](const auto&) { ++self->seen; }, [](halo::Self<Knot>) {});
    if (self->partner) self.move_by({0.125, 0, 0});  // so the link comes to be exactly as long as it may
  }
};

HALO_MODEL(ShortSight, Bead, Knot)
"""


def test_short_terms_and_links_reach_across_cuts(tmp_path):
    (source := tmp_path / "short_sight.cpp").write_text(SOURCE)
    scenario = Scenario(str(source), 21)
    outcome = run(scenario, tmp_path / "run", "--save-every", 7, "--nodes", 4)
    check_equals_reference(scenario, outcome, save_every=7)
    assert not outcome.events("recovery")
