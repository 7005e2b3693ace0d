"""The shipped models, written in Python, have the shipped models' results."""

import os
import signal
from dataclasses import replace
from pathlib import Path

import pytest

from halosim.lang import translate
from harness import HALO, Scenario, halo, start_run
from python_models.digests import by_cpython, by_halo, load

FOLDER = Path(__file__).with_name("python_models")
# What halo runs, and the smaller case that CPython does.
CASES = {
    "epidemic": (Scenario("epidemic", 500, "scale=4", 7), Scenario("epidemic", 20, "scale=0.5", 7)),
    "spheres": (Scenario("spheres", 210, "side=24", 7), Scenario("spheres", 8, "side=6", 7)),
    "cortex": (Scenario("cortex", 1000, "scale=0.02", 7), Scenario("cortex", 110, "scale=0.003", 7)),
    "spheroid": (
        Scenario(
            "spheroid",
            400,
            "side=400 first_radius=90 therapy_radius=80 immune_cells=300 diffusion=2000 minutes=0.5",
            7,
        ),
        Scenario(
            "spheroid",
            30,
            "side=160 first_radius=35 therapy_radius=30 immune_cells=30 diffusion=300 minutes=0.5",
            7,
        ),
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_translated_it_has_the_shipped_results_on_one_node_and_on_five_with_a_kill(name, run_dir):
    shipped, plugin = CASES[name][0], run_dir.with_name(f"{name}.so")
    assert halo("compile", FOLDER / f"{name}.py", "--out", plugin).errors == ""
    scenario, one_node = (
        replace(shipped, model=plugin),
        ("run", "--dir", run_dir, "--overwrite", "--threads", 1),
    )
    expected = by_halo(shipped, *one_node)
    assert by_halo(scenario, *one_node) == expected
    endless = replace(scenario, steps=10**6)  # so that it cannot end before the kill
    with start_run(endless, run_dir, "--overwrite", "--nodes", 5, "--save-every", 50) as run:
        run.wait_for("saved", lambda event: event["step"] > 0)
        os.kill(run.node_pid(3), signal.SIGKILL)
        later = max(run.wait_for("recovery")["from_step"], shipped.steps // 2)
        saved = run.wait_for("saved", lambda event: event["step"] > later)
        run.popen.terminate()
        run.finish(code=1)
    assert saved["digest"] == by_halo(replace(shipped, steps=saved["step"]), *one_node)[0]


@pytest.mark.parametrize("name", CASES)
def test_under_cpython_it_has_the_shipped_results(name, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    module, scenario = load(FOLDER / f"{name}.py"), CASES[name][1]
    assert by_cpython(getattr(module, name.title()), scenario) == by_halo(scenario, "reference")


def test_odd_shapes_of_fields_and_terms_have_the_results_that_cpython_gives(run_dir):
    module, scenario = load(FOLDER / "corners.py"), Scenario(FOLDER / "corners.py", 6)
    assert translate(module.Corners).cpp.count("in_two_forms") == 2
    expected = by_cpython(module.Corners, scenario)
    assert halo("compile", scenario.model, "--out", run_dir.with_name("corners.so")).errors == ""
    assert by_halo(scenario, "reference") == expected
    assert by_halo(scenario, "run", "--dir", run_dir, "--threads", 1) == expected
