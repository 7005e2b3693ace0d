"""Substances on real nodes, which solve for them together in every step that they advance."""

import csv
import dataclasses
import math
import os
import signal

import pytest

from checks import check_equals_reference, joined
from harness import Scenario, halo, plugin_for_tests, run, start_run, wait_until

CULTURE = Scenario(plugin_for_tests("culture"), 12)
ENDLESS = Scenario(plugin_for_tests("culture"), 10**9, "side=10 every=2")


def test_oxygen_in_a_ball_does_not_depend_on_the_step(tmp_path):
    def lowest(steps, minutes):
        outcome = run(
            Scenario("oxygen_ball", steps, f"minutes={minutes}", seed=1),
            tmp_path / str(minutes),
            "--nodes",
            2,
        )
        return joined(outcome.events("saved"), "observables")["lowest"]

    converged = 14.858  # from tests/models/oxygen.cpp, with steps so short that its grid has one sub-step
    assert lowest(20, 0.1)[-1] == pytest.approx(converged, rel=0.002)
    _, after_one, after_two = lowest(3, 1)
    assert after_one == pytest.approx(converged, rel=0.05)
    assert after_two == pytest.approx(converged, rel=0.005)


@pytest.mark.smoke
def test_threads_and_changing_layouts_equal_the_reference(run_dir):
    options = ("--nodes", 3, "--threads", 3, "--random-layout-every", 2, "--save-every", 5)
    check_equals_reference(CULTURE, run(CULTURE, run_dir, *options), save_every=5)
    halo("verify", run_dir)


def test_more_nodes_than_tell_each_other_their_totals_equal_the_reference(run_dir):
    check_equals_reference(CULTURE, run(CULTURE, run_dir, "--nodes", 18))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_nodes_lost_in_the_middle_of_solving_change_nothing(fault, run_dir):
    def wait_until_saved_after_recovery(count):
        wait_until(lambda: len(first.events("recovery")) >= count, "a recovery")
        step = first.events("recovery")[-1]["from_step"]
        first.wait_for("saved", lambda event: event["step"] > step + 10)

    with start_run(ENDLESS, run_dir, "--nodes", 5, "--save-every", 10) as first:
        first.wait_for("saved")
        victims = [first.node_pid(node) for node in (0, 3)]
        os.kill(victims[0], fault)
        wait_until_saved_after_recovery(1)
        if fault == signal.SIGSTOP:
            os.kill(victims[0], signal.SIGCONT)  # with frames of the old epoch in its queues
        os.kill(victims[1], signal.SIGKILL)
        wait_until_saved_after_recovery(2)
        first.popen.send_signal(signal.SIGINT)
        first.finish(code=1)
    ended = dataclasses.replace(ENDLESS, steps=first.events("saved")[-1]["step"] + 5)
    second = halo("resume", run_dir, "--steps", ended.steps, "--nodes", 2, "--json")
    check_equals_reference(ended, first, second, save_every=10)


def test_an_export_has_all_the_mass_and_a_resumed_run_has_the_meters(run_dir, tmp_path):
    first = run(dataclasses.replace(CULTURE, steps=7), run_dir, "--nodes", 4)
    halo("export", run_dir, "--format", "csv", "--out", tmp_path / "state.csv")
    second = halo("resume", run_dir, "--steps", CULTURE.steps, "--nodes", 3, "--json")
    check_equals_reference(CULTURE, first, second)

    with open(tmp_path / "state.grids.csv") as file:
        values = [float(row["value"]) for row in csv.DictReader(file) if row["kind"] in ("food", "waste")]
    stored = joined(second.events("saved"), "observables")["stored"][0]
    assert math.fsum(values) * (24 / 23) * (10 / 9) + stored == pytest.approx(3 * 24 * 24 * 10, rel=1e-14)


def test_a_sample_recomputes_the_whole_world_or_says_why_it_cannot(run_dir):
    run(dataclasses.replace(CULTURE, steps=4), run_dir, "--nodes", 4, "--keep", 2)
    (window,) = halo("verify", run_dir, "--sample", "--json", "--at", "12,12,5").events("window")
    assert window["equal"] and window["voxels"] > 0
    for limit in (("--margin", 5), ("--memory-limit", "10KB")):
        assert "solved over the whole world" in halo("verify", run_dir, "--sample", *limit, code=2).errors


def test_an_unstable_reaction_fails_the_run_and_says_what_to_change(run_dir):
    errors = run(dataclasses.replace(CULTURE, settings="binding=5"), run_dir, "--nodes", 3, code=1).errors
    assert "reaction 'binding' is unstable" in errors and "sub_steps to at least" in errors
