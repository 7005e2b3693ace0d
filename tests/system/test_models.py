"""Each shipped model does what its README says, and still gives the bits that it gave when it was frozen."""

import re
import subprocess
import sys

import matplotlib.image
import numpy as np
import pytest

from checks import joined
from harness import ROOT, Scenario, halo, reference, run

# Benchmarks are comparable only while these hold. A change of the engine must never change them.
PINNED = {
    Scenario("spheres", 20, "side=18"): "ba8cd24d6464a814805afc9992c9655c",
    Scenario("spheres", 20, "side=18 precision=double"): "4f884ff0e84d776a8b833731e1141c6b",
    Scenario("tumour", 30, "side=18 grow_steps=25"): "c2681dfd3e52f9fcb58b0b1352141535",
    Scenario("jumpers", 20, "side=18 jump=8"): "1e101ef501799c96116d6b25c2af60c7",
    Scenario("jumpers", 20, "side=18 jump=0"): "e326259be1f400712a6591264a5410be",
    Scenario("epidemic", 120): "0d8f29bd9b6da2d51f69ba5bf6cc44ab",
    Scenario("clustering", 20, "scale=0.1"): "9ae71fe4e05afe3a5c006bf9bf410bb1",
    Scenario("cortex", 400, "scale=0.005"): "1cc1233be9155e03eee0ac971be2625c",
    Scenario("monolayer", 3000, "minutes=0.5"): "d302b29a1a17f4d814d29baa874bb48a",
    Scenario("network", 220, "neurons=20"): "98e89446527831084e786cfce7a265e3",
    Scenario(
        "spheroid", 120, "minutes=0.5 side=200 first_radius=50 therapy_radius=0 immune_cells=99"
    ): "740b30d982f04f96fc1df27a375e45a6",
    Scenario("wide_spheres", 10, "side=12"): "50df596575377f5807f2971a82b4a99f",
    Scenario("churning_spheres", 10, "side=12"): "dc09bb597f35fea4cc12f6a0d8f531f7",
    Scenario("plain_spheres", 10, "side=12"): "fa976650cc3120dd85a37d26852d508a",
}


def series_of(events):
    """The ledger's columns and the observables, as arrays in which place t is the step that reads state t."""
    ledger = joined(events, "ledger")
    columns = {name: [row[name] for row in ledger] for name in ("agents", "births", "deaths")}
    return {name: np.array(values) for name, values in (columns | joined(events, "observables")).items()}


def measure(scenario, folder):
    return series_of(run(scenario, folder, "--threads", 4, "--save-every", 0).events("saved"))


@pytest.mark.smoke
@pytest.mark.parametrize("scenario", PINNED, ids=str)
def test_digests_are_pinned(scenario):
    assert reference(scenario).done["digest"] == PINNED[scenario]


@pytest.mark.parametrize("simd", ["scalar", "avx512"])
def test_cortex_is_pinned_past_the_step_where_a_compiler_once_skipped_a_rounding(simd, run_dir):
    """That was step 224. Smaller runs never showed it: see journal/skipped-rounding.md."""
    scenario = Scenario("cortex", 280, "scale=0.3", seed=3)
    outcome = run(scenario, run_dir, "--threads", 2, "--save-every", 0, "--simd", simd)
    assert outcome.done["digest"] == "fe31210c23dc210639bce7a1031cc1b7"


@pytest.mark.parametrize(
    "scenario",
    [
        Scenario("spheres", 201, "side=60"),
        Scenario("spheres", 201, "side=60 precision=double", seed=2),
        Scenario("plain_spheres", 201, "side=60", seed=3),
    ],
    ids=str,
)
def test_spheres_relax_to_the_known_energies(scenario, run_dir):
    series = measure(scenario, run_dir)
    assert set(series["agents"]) == {250_000}
    assert series["energy"][[100, 200]] / 250_000 == pytest.approx([0.01629, 0.00758], rel=0.02)


def test_tumour_grows_tenfold_and_stops(run_dir):
    series = measure(Scenario("tumour", 220, "side=36 grow_steps=200"), run_dir)
    tumour_cells = 2000 + np.cumsum(series["births"])
    assert tumour_cells[[99, 199]] == pytest.approx([2000 * 10**0.5, 20_000], rel=0.08)
    assert series["births"][199] > 0
    assert not series["births"][200:].any()
    assert not series["deaths"].any()


@pytest.mark.parametrize("jump", [40, 3, 0])
def test_jumpers_jump_divide_and_die_at_their_rates(jump, run_dir):
    series = measure(Scenario("jumpers", 200, f"side=36 jump={jump}"), run_dir)
    rates = {"jumps": 0.01, "lured_jumps": 0.005, "births": 0.001, "deaths": 0.001}
    measured = {name: series[name].sum() / series["agents"].sum() for name in rates}
    assert measured == pytest.approx(rates, rel=0.04)


def sir(steps, beta=0.06719, gamma=0.00521, sub_steps=100):
    """The fractions that are susceptible, infected and recovered in each state."""
    s, i, states = 2000 / 2010, 10 / 2010, []
    for _ in range(steps):
        states.append((s, i, 1 - s - i))
        for _ in range(sub_steps):
            s, i = s - beta * s * i / sub_steps, i + (beta * s - gamma) * i / sub_steps
    return np.array(states).T


def test_epidemic_follows_the_sir_equations():
    scenarios = [Scenario("epidemic", 1000, seed=seed) for seed in range(1, 21)]
    runs = [series_of(reference(scenario).events("state")) for scenario in scenarios]
    counts = [[series[name] for name in ("susceptible", "infected", "recovered")] for series in runs]
    error = np.mean(counts, axis=0) / 2010 - sir(1000)
    assert np.sqrt(np.mean(error**2)) < 0.02


@pytest.mark.parametrize("scale", [0.125, pytest.param(1, marks=pytest.mark.long)])
def test_clustering_sorts_the_two_types(scale, run_dir):
    series = measure(Scenario("clustering", 6001, f"scale={scale}"), run_dir)
    first, last = series["mixed_pairs"][[0, 6000]] / series["pairs"][[0, 6000]]
    assert first == pytest.approx(0.5, abs=0.02)
    assert last <= 0.1


@pytest.mark.parametrize(
    ("scale", "seed"), [(0.02, 1), (0.02, 2), (0.1, 3), pytest.param(2, 4, marks=pytest.mark.long)]
)
def test_cortex_reaches_its_size_and_loses_no_signal(scale, seed, run_dir):
    series = measure(Scenario("cortex", 1001, f"scale={scale}", seed), run_dir)
    assert series["agents"][999] == pytest.approx(scale * 1e6, rel=0.02 + 0.03 / scale**0.5)
    assert series["agents"][999] > 10 * series["agents"][0]

    assert series["signals_taken_up"].sum() > 0
    gone = series["signals_taken_up"] + series["signals_decayed"]
    assert np.array_equal(np.cumsum(series["signals_released"] - gone)[:-1], series["signals_alive"][1:])


def cortex_parameters():
    found = re.findall(
        r"^parameter (\w+) = (\S+):.* from (\S+) to (\S+)\)", halo("describe", "cortex").output, re.M
    )
    return {name: values for name, *values in found if name != "scale"}


def small_cortex(settings):
    return reference(Scenario("cortex", 200, f"scale=0.01 {settings}")).done["digest"]


def test_each_parameter_of_cortex_matters_and_its_stated_default_is_exact():
    parameters = cortex_parameters()
    assert len(parameters) > 20
    usual = small_cortex("")
    assert small_cortex(" ".join(f"{name}={default}" for name, (default, *_) in parameters.items())) == usual
    for name, (default, lowest, _) in parameters.items():
        assert small_cortex(f"{name}={(float(default) + float(lowest)) / 2}") != usual, name


def test_cortex_breaks_no_link_at_its_highest_speeds():
    small_cortex("apical_speed=2 basal_speed=2 migration_speed=2 waver=1 signal_attraction=1 capture_range=8")


@pytest.mark.parametrize("settings", ["first_layer=30", "first_layer=280 layer_spacing=0"])
def test_cortex_starts_at_any_height_of_its_first_layer(settings):
    reference(Scenario("cortex", 2, f"scale=0.01 {settings}"))


def test_cortex_takes_the_scale_of_40_billion_agents():
    halo("describe", "cortex", "--set", "scale=40000")


def test_cortex_refuses_layers_above_its_surface():
    assert "lower first_layer" in halo("describe", "cortex", "--set", "layer_spacing=45", code=2).errors


def test_cortex_can_be_drawn(run_dir, tmp_path):
    table, picture = tmp_path / "tissue.csv", tmp_path / "cortex.png"
    run(Scenario("cortex", 300, "scale=0.02"), run_dir)
    halo("export", run_dir, "--format", "csv", "--out", table)
    subprocess.run([sys.executable, ROOT / "models/cortex/draw.py", table, picture], check=True)
    brightness = matplotlib.image.imread(picture)[..., :3].max(axis=-1)
    assert np.mean(brightness > 0.2) > 0.05, "neurites cover more than cell bodies alone would"
