"""What agents put into a grid, or take from it, gives the same answer with long steps as with short ones."""

import pytest

from checks import check_equals_reference, joined
from harness import Scenario, halo, plugin_for_tests, reference, run
from small_model import write_model


def last(outcome, kind, name):
    assert outcome.events("warning") == []
    return joined(outcome.events(kind), "observables")[name][-1]


def test_secretion_is_spread_over_the_sub_steps(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        members="""double dt = 1; halo::Grid cue; halo::Observable seen;
            void parameters(halo::Parameters& list) { list.add("dt", dt, {0, 1}, ""); }""",
        setup="""seen = world.sum("seen");
            cue = world.grid({.name = "cue", .voxels = 20, .diffusion = 10, .decay = 1, .time_step = dt});""",
        populate="if (plot.contains({9.5, 9.5, 9.5})) plot.add(Cell{}, {9.5, 9.5, 9.5});",
        rule="self.secrete(cue, dt); self.observe(seen, self.concentration(cue));",
    )
    # 1, 2, 4 and 61 sub-steps. The answer is the lattice's Green's function, with the walls' images.
    for steps in (640, 320, 160, 10):
        scenario = Scenario(source, steps, f"dt={10 / steps}")
        ran = run(scenario, run_dir, "--nodes", 2, "--overwrite", "--save-every", 0)
        assert last(ran, "saved", "seen") == pytest.approx(0.0227, rel=0.005)
        check_equals_reference(scenario, ran)
    halo("verify", run_dir, "--sample")


def test_a_large_uptake_gives_what_short_steps_give(run_dir):
    def oxygen(minutes):
        return Scenario(plugin_for_tests("oxygen"), round(0.4 / minutes), f"side=200 minutes={minutes}")

    ran = run(oxygen(0.1), run_dir, "--nodes", 3)
    check_equals_reference(oxygen(0.1), ran)
    assert last(ran, "saved", "lowest") == pytest.approx(
        last(reference(oxygen(0.0004)), "state", "lowest"), rel=1e-4
    )
