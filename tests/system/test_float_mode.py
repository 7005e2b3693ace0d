"""A model that leaves the processor's floating-point mode changed fails, in a run and in the reference."""

import pytest

from harness import Scenario, halo, run
from test_user_models import NO_VECTORISER, build_by_hand

PLACES = ["setup", "populate", "rule", "term", "grid", "substance", "law", "addition", "change"]
MODES = ["rounding", "flush_to_zero", "denormals_are_zero", "x87_precision"]
CHANGED = "changed the processor's floating-point mode"

# The rule undoes what the term does, so that only a check after the terms can see that.
MODEL = """
#include <fpu_control.h>
#include <xmmintrin.h>
#include <halo/halo.hpp>
enum { PLACES, nowhere };
enum { MODES };
struct Dot { double value = 0; HALO_VISIBLE(value) };
struct Dots {
  int place = nowhere, mode = rounding;
  halo::PairSum sum;
  void parameters(halo::Parameters& all) {
    all.add("place", place, {0, 99}, "where");
    all.add("mode", mode, {0, 99}, "what");
  }
  double at(int here) const {
    if (here != place) return 0;
    const fpu_control_t single = 0x7f;
    if (mode == x87_precision) _FPU_SETCW(single);
    else _mm_setcsr(_mm_getcsr() | (mode == rounding ? 0x4000 : mode == flush_to_zero ? 0x8000 : 0x40));
    return 0;
  }
  void setup(halo::World& world) {
    world.size = {8, 8, 8};
    world.radius = 1;
    const halo::Box all{{0, 0, 0}, {8, 8, 8}};
    sum = world.pair_sum({.largest_term = 1});
    world.add_term(sum, [this](const halo::Pair<Dot>&) { return at(in_term); });
    const auto g = world.grid({.name = "g", .initial = [this](halo::Vec3) { return at(in_grid); }});
    const auto s = world.substance({.name = "s", .source = [this](halo::Vec3) { return at(in_substance); }});
    world.reaction({.name = "r", .reactants = {s}, .law = [this](auto) { return at(in_law); }});
    world.add_agents(halo::at_step(1), all, [this](halo::Plot&) { at(in_addition); });
    world.change_grid(halo::at_step(1), g, all, [this](double, halo::Vec3) { return at(in_change); });
    at(in_setup);
  }
  void populate(halo::Plot& plot) const {
    plot.add(Dot{}, {4, 4, 4});
    plot.add(Dot{at(in_populate)}, {4, 4, 4.5});
  }
  void step(halo::Self<Dot> self) const {
    const unsigned before = _mm_getcsr();
    self->value += self.sum(sum).vector.x;
    _mm_setcsr(before);
    at(in_rule);
  }
};
HALO_MODEL(Dots, Dot)
""".replace("PLACES", ", ".join(f"in_{place}" for place in PLACES)).replace("MODES", ", ".join(MODES))


@pytest.fixture(scope="module")
def plugin(tmp_path_factory):
    """Built by hand, since halo would refuse the source."""
    source = tmp_path_factory.mktemp("mode") / "dots.cpp"
    source.write_text(MODEL)
    built, plugin = build_by_hand(source, "-ffp-contract=off", *NO_VECTORISER)
    assert built.returncode == 0, built.stderr
    return plugin


def test_the_model_is_sound_if_it_leaves_the_mode_alone(plugin, run_dir):
    scenario = Scenario(plugin, 3)
    assert (
        run(scenario, run_dir).done["digest"]
        == halo("reference", *scenario.arguments(), "--json").done["digest"]
    )


@pytest.mark.parametrize(
    ("place", "mode"), [*((place, "rounding") for place in PLACES), *(("rule", mode) for mode in MODES[1:])]
)
def test_a_change_of_the_mode_fails(plugin, run_dir, place, mode):
    scenario = Scenario(plugin, 3, f"place={PLACES.index(place)} mode={MODES.index(mode)}")
    code = 2 if place == "setup" else 1
    assert CHANGED in halo("reference", *scenario.arguments(), code=code).errors
    assert CHANGED in halo("run", *scenario.arguments(), "--dir", run_dir, "--threads=2", code=code).errors
