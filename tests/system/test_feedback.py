"""Runs that read their own observables, are dosed, and end on a condition."""

import dataclasses
import os
import signal

import pytest

from checks import check_equals_reference, joined
from harness import Scenario, halo, plugin_for_tests, reference, run, start_run


def treatment(settings=""):
    """As it is submitted, and as it turns out."""
    submitted = Scenario(plugin_for_tests("treatment"), 100000, settings)
    return submitted, dataclasses.replace(submitted, steps=reference(submitted).done["step"])


def test_the_run_ends_as_many_steps_after_the_condition_as_the_lag_and_the_delay_say():
    submitted, ended = treatment()
    alive = joined(reference(submitted).events("state"), "observables")["alive"]
    first_below = next(step for step, count in enumerate(alive) if count < 300)
    assert max(alive) >= 1500
    assert ended.steps == first_below + 3 + 1 + 1


@pytest.mark.parametrize(
    ("settings", "options"),
    [
        ("lag=1", ("--nodes", 3)),
        ("lag=3", ("--nodes", 5, "--threads", 2, "--random-layout-every", 2)),
        ("lag=40", ("--nodes", 1)),
    ],
)
def test_any_layout_equals_the_reference(settings, options, run_dir):
    submitted, ended = treatment(settings)
    check_equals_reference(ended, run(submitted, run_dir, "--save-every", 7, *options), save_every=7)
    halo("verify", run_dir)


def test_values_still_to_be_read_outlive_a_stop_an_archive_and_the_end(run_dir, tmp_path):
    submitted, ended = treatment()
    first = run(dataclasses.replace(submitted, steps=20), run_dir, "--nodes", 2)
    halo("archive", run_dir, "--out", tmp_path / "archive")
    second = halo("resume", run_dir, "--steps", submitted.steps, "--nodes", 3, "--json")
    check_equals_reference(ended, first, second)
    again = ("--from", tmp_path / "archive", "--steps", submitted.steps, "--json")
    assert halo("run", *again, "--dir", tmp_path / "again").done["digest"] == second.done["digest"]
    assert halo("reference", *again).done["digest"] == second.done["digest"]
    assert halo("resume", run_dir, "--json").done["step"] == ended.steps
    assert halo("resume", run_dir, "--steps", ended.steps + 9, "--json").done["step"] == ended.steps + 9


PASSES_THE_ENDING = "goes on past"


def warnings_of(command):
    """All but the one that this model always draws, about its grid."""
    texts = [event["text"] for event in command.events("warning")]
    return [text for text in texts if not text.startswith("grid 'drug' cannot be trusted")]


def test_a_run_that_continues_one_which_has_ended_makes_no_step(run_dir, tmp_path):
    submitted, ended = treatment()
    first = run(submitted, run_dir).done
    halo("archive", run_dir, "--out", tmp_path / "archive")
    again = (*submitted.arguments(), "--from", tmp_path / "archive", "--json")
    for second in halo("run", *again, "--dir", tmp_path / "again"), halo("reference", *again):
        assert (second.done["step"], second.done["digest"]) == (ended.steps, first["digest"])
        assert f"ends the run at step {ended.steps}" in warnings_of(second)[0]
    further = halo("resume", tmp_path / "again", "--steps", ended.steps + 9, "--json")
    assert further.done["step"] == ended.steps + 9
    assert PASSES_THE_ENDING in further.errors


def test_whatever_goes_on_past_an_ending_says_so(run_dir, tmp_path):
    submitted, ended = treatment()
    run(submitted, run_dir)
    later = ("--steps", ended.steps + 9, "--json")
    assert not warnings_of(halo("resume", run_dir, "--json"))
    branch = halo("run", "--from", run_dir, "--seed", 99, *later, "--dir", tmp_path / "branch")
    for command in branch, halo("resume", run_dir, *later):
        assert command.done["step"] == ended.steps + 9
        assert PASSES_THE_ENDING in warnings_of(command)[0]
    assert not warnings_of(halo("resume", run_dir, "--steps", ended.steps + 10, "--json"))


def test_a_branch_that_is_continued_from_its_first_step_still_goes_past_the_ending(run_dir, tmp_path):
    submitted, ended = treatment()
    run(submitted, run_dir)
    at_once, later = ("--steps", ended.steps), ("--steps", ended.steps + 9, "--json")
    whole = halo("reference", "--from", run_dir, "--seed", 99, *later).done
    halo("run", "--from", run_dir, "--seed", 99, *at_once, "--dir", tmp_path / "branch")
    halo("run", "--from", tmp_path / "branch", *at_once, "--dir", tmp_path / "branch again")
    for origin in ("branch", "branch again"):
        rest = halo("reference", "--from", tmp_path / origin, *later)
        assert (rest.done["step"], rest.done["digest"]) == (ended.steps + 9, whole["digest"])
        assert PASSES_THE_ENDING in warnings_of(rest)[0]
    halo("run", "--from", run_dir, *at_once, "--dir", tmp_path / "no branch")
    assert halo("reference", "--from", tmp_path / "no branch", *later).done["step"] == ended.steps


def test_the_same_command_again_finds_the_run_that_has_ended(run_dir):
    submitted, ended = treatment()
    run(submitted, run_dir)
    again = run(submitted, run_dir, "--reuse")
    assert (again.events("folder")[0]["found"], again.done["step"]) == ("finished", ended.steps)


def test_a_lost_node_changes_nothing(run_dir):
    submitted, ended = treatment("delay=2500")
    with start_run(submitted, run_dir, "--nodes", 4, "--save-every", 50) as process:
        process.wait_for("saved")
        os.kill(process.node_pid(3), signal.SIGKILL)
        process.finish()
    assert process.events("recovery")
    check_equals_reference(ended, process, save_every=50)


def test_a_window_is_recomputed_with_the_readings_of_the_whole(run_dir):
    submitted, _ = treatment()
    run(dataclasses.replace(submitted, steps=28), run_dir, "--nodes", 4, "--save-every", 7, "--keep-every", 7)
    sample = halo("verify", run_dir, "--sample", "--json", "--at", "48,6,4", "--side", 8)
    (window,) = sample.events("window")
    assert window["equal"] and window["agents"] > 0


@pytest.mark.parametrize(
    ("settings", "advice"),
    [
        ("lag=0", "must be from 1 to"),
        ("flaw=histogram", "observe a count, sum, min or max"),
        ("flaw=dose_outside", "change_grid runs from 0 to 9 along z, but must lie within 0 to 8"),
        ("flaw=dose_between_centres", "make it larger"),
        ("flaw=addition_outside", "add_agents runs from 20 to 97 along x"),
    ],
)
def test_bad_settings_are_refused(settings, advice, run_dir):
    assert advice in run(Scenario(plugin_for_tests("treatment"), 5, settings), run_dir, code=2).errors


@pytest.mark.parametrize(
    ("flaw", "words"), [("throws", "no hunters today"), ("not_a_number", "NaN or infinite")]
)
def test_a_bad_dose_fails_in_the_same_step_as_in_the_reference(flaw, words, run_dir):
    scenario = Scenario(plugin_for_tests("treatment"), 100, f"flaw={flaw}")
    expected = halo("reference", *scenario.arguments(), code=1).errors
    errors = run(scenario, run_dir, "--nodes", 3, code=1).errors
    step = expected[expected.index("step ") :].split(":")[0]
    assert words in expected and words in errors and f"{step}:" in errors
