"""The parts of halo/cell.hpp that need neighbours or a grid, against what their equations give by hand."""

import re
import subprocess

import numpy as np
import pytest

from checks import check_equals_reference, joined
from harness import ROOT, Scenario, plugin_for_tests, reference, run

ZOO = plugin_for_tests("zoo")
MINUTES = 0.1
VOLUME = 2494
RADIUS = 8.4127


def means(steps, settings):
    """Each observable, for one of the thousand pairs."""
    events = reference(Scenario(ZOO, steps, settings)).events("state")
    deaths = {"deaths": [row["deaths"] for row in joined(events, "ledger")]}
    return {
        name: np.array(values) / 1000 for name, values in (joined(events, "observables") | deaths).items()
    }


@pytest.mark.parametrize("flat", ["false", "true"])
def test_a_persistent_walk_follows_fuerths_formula(flat):
    speed, persistence = 2, 3
    time = MINUTES * np.array([10, 50, 200])
    expected = 2 * speed**2 * persistence * (time + persistence * np.expm1(-time / persistence))
    assert means(200, f"flat={flat}")["squared"][[9, 49, 199]] == pytest.approx(expected, rel=0.07)


@pytest.mark.parametrize(("bias", "mean_cosine"), [(0, 0), (0.5, 2 / 3), (1, 1)])
def test_chemotaxis_drifts_up_the_gradient(bias, mean_cosine):
    drift = means(100, f"part=chemotaxis bias={bias}")["drift"][-1]
    assert drift / (2 * 100 * MINUTES) == pytest.approx(mean_cosine, abs=0.04)


def test_contacts_settle_where_adhesion_balances_repulsion():
    root = np.sqrt(0.4 / 10)
    series = means(1000, "part=contact")
    assert series["gap"][-1] == pytest.approx(2 * RADIUS * (1 - root) / (1 - root / 1.25), rel=1e-4)


def test_attachments_come_and_go_at_their_rates():
    assert means(200, "part=attachment")["attached"][100:].mean() == pytest.approx(
        0.5 / (0.5 + 1 / 4), rel=0.03
    )


@pytest.mark.parametrize("seed", range(4))
def test_attachments_follow_a_chain_of_two_states_at_any_rates(seed):
    rate, lifetime = 10 ** np.random.default_rng(seed).uniform([-2, 0], [1, 3])
    on, off = MINUTES * rate, MINUTES / lifetime
    expected = on / (on + off) * (1 - (1 - on - off) ** np.arange(1, 61))
    attached = means(60, f"part=attachment rate={rate} lifetime={lifetime}")["attached"]
    assert (abs(attached - expected) < 0.002 + 4.5 * np.sqrt(expected * (1 - expected) / 1000)).all()


def test_a_spring_pulls_both_ends_alike():
    series = means(300, "part=attachment lifetime=1e30")
    assert series["attached"][199] == 1
    assert series["gap"][299] / series["gap"][199] == pytest.approx(
        np.exp(-2 * 0.01 * 100 * MINUTES), rel=1e-3
    )
    assert not series["momentum"].any()


def test_every_hit_arrives_once_and_repair_limits_the_damage():
    series = means(100, "part=attack")
    assert series["damage"][1:] == pytest.approx(3 * MINUTES * np.cumsum(series["attached"])[:-1], rel=1e-5)
    assert means(300, "part=attack lifetime=1e30 repair=0.5")["damage"][-1] == pytest.approx(
        3 / 0.5, rel=0.06
    )


def test_prey_that_two_want_is_eaten_once():
    series = means(30, "part=eating")
    assert series["deaths"].sum() == pytest.approx(1)
    assert np.array_equal(series["meals"][1:], series["deaths"][:-1])
    assert series["volume"] == pytest.approx(3 * VOLUME, rel=1e-6)


def test_an_eater_that_is_eaten_passes_its_meal_on():
    events = reference(Scenario(plugin_for_tests("food_chain"), 6)).events("state")
    assert joined(events, "ledger")[-1]["agents"] == 1
    assert joined(events, "observables")["volume"][-1] == pytest.approx(3 * VOLUME, rel=1e-6)


@pytest.mark.parametrize("part", ["attack", "eating"])
def test_nodes_agree_with_the_reference(part, run_dir):
    scenario = Scenario(ZOO, 20, f"part={part}")
    check_equals_reference(scenario, run(scenario, run_dir, "--nodes", 3, "--random-layout-every", 3))


def test_the_example_in_the_guide_grows(tmp_path):
    source = tmp_path / "colony.cpp"
    source.write_text(re.search(r"```cpp\n(.*?)```", (ROOT / "docs/cells.md").read_text(), re.DOTALL)[1])
    ledger = joined(run(Scenario(source, 3000), tmp_path / "run").events("saved"), "ledger")
    assert ledger[-1]["agents"] > 1.5 * ledger[0]["agents"]
    assert sum(row["deaths"] for row in ledger) > 0


@pytest.mark.long
@pytest.mark.parametrize("library", ["cell", "neurite"])
def test_each_header_compiles_alone(library):
    headers = sorted((ROOT / "include/halo" / library).glob("*.hpp"))
    assert headers
    flags = ["-std=c++20", "-fsyntax-only", "-w", "-I", ROOT / "include"]
    subprocess.run(["c++", *flags, *headers], check=True)
