"""halo/cell/overlapping_spheres.hpp, and halo/ode.hpp inside a model."""

import numpy as np
import pandas as pd
import pytest

import halosim
from checks import check_equals_reference
from harness import HALO, Scenario, plugin_for_tests, run

EPITHELIUM = plugin_for_tests("epithelium")


@pytest.fixture(autouse=True)
def built_command(monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))


def test_pairs_move_and_are_squeezed_as_the_equations_say(run_dir):
    """The last two pairs are sisters, of 30 and of 60 minutes."""
    gaps = np.array([0.6, 1.2, 1.6, 0.6, 0.6])
    left = pd.DataFrame(
        {"x": 4.0, "y": [0, 2, 4, 6, 8], "sisters.mother": [0, 0, 0, 4, 5], "sisters.age": [0, 0, 0, 30, 60]}
    )
    state = halosim.FirstState({"Cell": pd.concat([left, left.assign(x=4 + gaps)])})
    cells = halosim.run(EPITHELIUM, seed=1, steps=1, first_state=state, dir=run_dir, threads=1).agents()
    moves = 0.5 * 15 / 60 * np.array([np.log(0.6), 0.2 * np.exp(-1), 0, np.log(1 + 0.6 - 0.75), np.log(0.6)])
    assert list(cells.x) == pytest.approx([*(4 + moves), *(4 + gaps - moves)], abs=1e-6)
    assert list(cells.room[:2]) == pytest.approx([(1 - 0.4 / 6) ** 2, 1])


def test_contact_inhibition_ends_the_growth_of_a_sheet():
    def cells(least_room, steps):
        return halosim.observe(
            EPITHELIUM, seed=1, steps=steps, parameters={"least_room": least_room}, threads=1
        ).agents

    inhibited = cells(0.9, 1500)
    assert 115 < inhibited[1200] == inhibited[1500] < 250  # 115 fill the dish without touching
    assert cells(0, 900)[900] > 300


def test_nodes_agree_with_the_reference(run_dir):
    scenario = Scenario(EPITHELIUM, 400)
    check_equals_reference(scenario, run(scenario, run_dir, "--nodes", 3, "--random-layout-every", 30))
    delta = halosim.open_run(run_dir).agents()["levels.1"]
    assert delta.min() < 0.1 and delta.max() > 0.9
