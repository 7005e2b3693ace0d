"""The libraries mean what their settings say, far from the defaults too, and pair agents fairly."""

import math
import random

import pytest

from checks import check_equals_reference, joined
from harness import Scenario, halo, plugin_for_tests, reference, run

HEAPS, PARTNERS, TWIGS = (plugin_for_tests(name) for name in ("heaps", "partners", "twigs"))
NEURONS = 36
CROWD = "spacing=14 height=10 reach=30 speed=1"


def series(model, steps: int, settings: str) -> dict[str, list[float]]:
    events = reference(Scenario(model, steps, settings)).events("state")
    return joined(events, "observables") | {"agents": [row["agents"] for row in joined(events, "ledger")]}


def last(model, steps: int, settings: str) -> dict[str, float]:
    return {name: values[-1] for name, values in series(model, steps, settings).items()}


@pytest.mark.parametrize("rate", [0.1, 0.5, 100])
def test_a_cell_takes_hold_of_any_of_six_neighbours_alike(rate):
    seen = last(PARTNERS, 1, f"rate={rate}")
    assert seen["holders"] == pytest.approx(1000 * (1 - max(1 - rate, 0) ** 6), abs=50)
    assert seen["ranks"] / seen["holders"] == pytest.approx(2.5, abs=0.2)


@pytest.mark.parametrize("rate", [0.05, 0.5, 100])
def test_cells_that_eat_each_other_keep_their_volume(rate):
    seen = last(PARTNERS, 63, f"eats=true rate={rate}")
    assert seen["agents"] < 500
    assert seen["volume"] == pytest.approx(1000 * 2494, rel=1e-6)


@pytest.mark.parametrize("springs", ["false", "true"])
@pytest.mark.parametrize(("height", "along_x"), [(0, 2 / math.pi), (200, 0.5)])
def test_cells_on_one_point_part_in_any_direction(springs: str, height: int, along_x: float) -> None:
    settings = f"springs={springs} height={height}"
    assert last(HEAPS, 300, f"{settings} cells=5")["nearest"] > 10
    assert last(HEAPS, 5, settings)["along_x"] / 800 == pytest.approx(along_x, abs=0.06)


@pytest.mark.parametrize("seed", range(8))
def test_damage_is_repaired_at_any_rate(seed: int) -> None:
    dice = random.Random(seed)
    minutes, share = 10 ** dice.uniform(-3, 1), 10 ** (dice.random() * 0.6 + seed * 0.6 - 7.8)
    left = last(HEAPS, 1001, f"cells=1 minutes={minutes} repair_rate={share / minutes}")["damage"] / 400
    assert -math.log(left) == pytest.approx(1000 * share, rel=0.01)


def test_a_hit_counts_once_for_each_field_however_often_a_cell_suffers() -> None:
    seen = last(HEAPS, 11, "cells=1 is_hit=true")
    assert (seen["damage"] / 400, seen["scars"] / 400) == (1 + 9, 10)


@pytest.mark.parametrize(
    "history",
    [
        "dendrites_at=1",
        "dendrites_at=60",
        "dendrites_at=1 retract_from=18 retract_until=34",
        "dendrites_at=40 retract_from=58 retract_until=74 dendrites_retract=true",
    ],
)
def test_no_free_axon_is_left_beside_a_free_dendrite(history):
    seen = series(TWIGS, 181, f"{CROWD} {history}")
    assert 0 in seen["waiting"][140::20]  # now and then two more creep into range
    assert seen["synapses"][-1] == seen["taken_axons"][-1] > 40


def test_the_chance_of_a_synapse_does_not_add_up_with_time():
    few, most = (last(TWIGS, 181, f"{CROWD} dendrites_at=1 chance={p}")["synapses"] for p in (0.2, 1))
    assert 0.1 * most < few < 0.5 * most


def test_the_neurites_setup_only_raises_limits():
    low, high = (last(TWIGS, 1, f"first_radius={limit} first_move={limit}") for limit in (1, 27))
    assert (low["radius"], low["longest_move"], high["radius"], high["longest_move"]) == (8, 2, 27, 27)


@pytest.mark.parametrize(
    "settings",
    [
        "link_stiffness=0.6",
        "link_stiffness=50 contact_stiffness=20",
        "link_stiffness=0.45 forking=0.015",
        "contact_stiffness=3",
        "segment_length=0.5",
        "segment_length=0.25 speed=0.25",
        "segment_length=1 tip_diameter=1.5",
        "tip_diameter=3 thickest_segment=3",
        "diameter=20 largest_soma=20",
        "height=0 forking=0.015",
        "height=0 absorbing=true",
    ],
)
def test_a_lone_neurite_ends_at_its_reach_and_rests(settings):
    seen = series(TWIGS, 241, f"reach=30 {settings}")
    paths = [seen["paths"][step] / seen["tips"][step] for step in (220, 240)]
    assert paths[1] == pytest.approx(30, rel=0.1)
    assert paths[0] == pytest.approx(paths[1], abs=0.02)


@pytest.mark.parametrize("height", [0, 400])
@pytest.mark.parametrize("speed", [0.3, 0.9, 1.5, 1.9])
def test_neurites_grow_and_retract_at_their_speed(speed, height):
    settings = (
        f"height={height} speed={speed} retraction={speed} reach=1000 retract_from=81 retract_until=999"
    )
    seen = series(TWIGS, 141, settings)
    for measure, count in (("lengths", [NEURONS] * 81), ("paths", seen["tips"])):
        grown = seen[measure][80] / count[80] - seen[measure][20] / count[20]
        assert grown / 60 == pytest.approx(speed, rel=0.03)
    assert (seen["lengths"][100] - seen["lengths"][140]) / (40 * NEURONS) == pytest.approx(speed, rel=0.04)


@pytest.mark.parametrize("seed", range(12))
def test_a_neurite_with_drawn_settings_has_its_speed_and_its_reach(seed: int) -> None:
    dice = random.Random(seed)
    speed = 10 ** dice.uniform(-1, 0.3)
    drawn = {
        "speed": speed,
        "segment_length": dice.uniform(max(speed, 0.25), 7.5),
        "link_stiffness": 10 ** dice.uniform(-2, 2),
        "contact_stiffness": 10 ** dice.uniform(-2, 2),
        "tip_diameter": dice.uniform(0, 1.5),
        "height": dice.choice([0, 400]),
    }
    settings = " ".join(f"{name}={value}" for name, value in drawn.items())
    seen = series(TWIGS, 20 * math.ceil(8 / speed) + 1, f"reach=80 {settings}")
    assert seen["paths"][-1] / NEURONS == pytest.approx(80, rel=0.1)
    growing = 20 * math.floor(2.5 / speed)
    assert seen["paths"][growing] / seen["tips"][growing] / growing == pytest.approx(speed, rel=0.08)


@pytest.mark.parametrize(
    ("speed", "settings"), [(0.05, ""), (0.03, "segment_length=7"), (0.02, "height=0"), (0.5, "waver=1")]
)
def test_a_cone_that_wavers_often_within_a_segment_keeps_its_speed(speed: float, settings: str) -> None:
    steps = 20 * round(1 / speed)
    seen = series(TWIGS, steps + 1, f"reach=1000 speed={speed} {settings}")
    assert seen["lengths"][steps] / NEURONS / steps == pytest.approx(speed, rel=0.04)


def test_no_cylinder_rests_inside_a_cell_body() -> None:
    settings = "spacing=10 height=4 reach=40 segment_length=7 dendrites_at=1 chance=0"
    beads, cylinders = (last(TWIGS, 601, f"{settings} cylinder_length={length}") for length in (0, 7))
    assert (beads["piercing"] > 5, cylinders["piercing"]) == (True, 0)


def test_neurons_stop_at_absorbing_walls():
    assert last(TWIGS, 201, "height=12 spacing=30 absorbing=true reach=30")["agents"] > 12 * NEURONS


@pytest.mark.parametrize(
    ("settings", "name"),
    [
        ("diameter=20", "largest_soma"),
        ("speed=3", "longest_move"),
        ("speed=-0.5", "speed"),
        ("link_stiffness=-0.1", "link_stiffness"),
        ("retraction=3 retract_from=30 retract_until=40", "segment_length"),
    ],
)
def test_a_setting_that_cannot_work_is_named(settings, name):
    code = 2 if name == "link_stiffness" else 1
    assert name in halo("reference", *Scenario(TWIGS, 40, settings).arguments(), code=code).errors


@pytest.mark.parametrize(
    "scenario",
    [
        Scenario(HEAPS, 12, "cells=3 repair_rate=1e-6"),
        Scenario(PARTNERS, 12, "eats=true rate=0.2"),
        Scenario(TWIGS, 60, f"{CROWD} absorbing=true dendrites_at=1 retract_from=18 retract_until=34"),
    ],
    ids=["heaps", "partners", "twigs"],
)
def test_nodes_pair_agents_as_the_reference_does(scenario, run_dir):
    check_equals_reference(scenario, run(scenario, run_dir, "--nodes", 3, "--random-layout-every", 3))
