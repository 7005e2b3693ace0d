"""The proof that a branch misses nothing takes no condition, and no first state, from its origin."""

import functools

import pytest

from harness import Scenario, halo, reference, run
from small_model import write_model

NAMES = {
    "threshold": 3,
    "follow_up": 100,
    "way": 0,
    "level": 0,
    "cells": 20,
    "late": 0,
    "voxels": 2,
    "lag": 1,
}


def model(folder, rule):
    """The condition is met when self.step() is `threshold` + 1. With `way` 1 it adds a cell."""
    return write_model(
        folder,
        fields="int age = 0; double drug = 0; HALO_PRIVATE(age, drug)",
        members="".join(f"int {name} = {value};" for name, value in NAMES.items())
        + "halo::Observable oldest; halo::Trigger therapy; halo::Grid bath;"
        + "void parameters(halo::Parameters& list) {"
        + "".join(f'list.add("{name}", {name}, {{0, 999}}, "");' for name in NAMES)
        + "}",
        setup="""oldest = world.max("oldest");
            bath = world.grid({.name = "bath", .voxels = voxels,
                               .initial = [this](halo::Vec3) { return 1.0 * level; }});
            therapy = world.when(world.reading(oldest, lag) > threshold);
            world.end_run(therapy.after(follow_up));
            if (way == 1) world.add_agents(therapy, {{}, world.size}, [](halo::Plot& plot) {
              for (auto n = plot.share(1); n > 0; --n) plot.add(Cell{}, plot.random_position()); });""",
        populate="for (auto n = plot.share(cells); n > 0; --n) plot.add(Cell{}, plot.random_position());",
        rule="self.observe(oldest, ++self->age); self->drug += self.concentration(bath);" + rule,
    )


@pytest.fixture(scope="module")
def by_setup(tmp_path_factory):
    return model(tmp_path_factory.mktemp("by_setup"), "")


@pytest.fixture(scope="module")
def by_rule(tmp_path_factory):
    rule = "self->drug += self.has_fired(therapy) + late * (self.step() == 11);"
    return model(tmp_path_factory.mktemp("by_rule"), rule)


def branch(origin, *words, code=0):
    return halo("reference", "--from", origin, "--steps=14", "--json", *words, code=code)


def check_arm(source, base, origin, setting, *words):
    whole = reference(Scenario(source, 14, f"{base} {setting}")).done
    arm = branch(origin, f"--set={setting}", *words).done
    assert (arm["step"], arm["digest"]) == (whole["step"], whole["digest"])


@pytest.mark.parametrize(("giver", "base"), [("by_rule", ""), ("by_setup", "way=1")])
def test_another_threshold_is_asked_about_if_it_moves_a_past_condition(giver, base, request, run_dir):
    source = request.getfixturevalue(giver)
    run(Scenario(source, 8, base), run_dir, "--keep=3")
    for threshold, met in (
        (1, "met when self.step() is 2"),
        (5, "met when self.step() is 6"),
        (9, "not yet met"),
    ):
        refusal = branch(run_dir, f"--set=threshold={threshold}", code=2).errors
        assert f"it is {met}, but" in refusal and "--from-here" in refusal
    assert (
        branch(run_dir, "--set=threshold=9", "--from-here").done["digest"] == branch(run_dir).done["digest"]
    )
    check_arm(source, base, run_dir, "threshold=9", "--from-step=3")
    assert "--from-here" in branch(run_dir, "--set=threshold=1", "--from-step=3", code=2).errors


def test_so_is_a_longer_lag_if_a_reading_that_is_gone_meets_the_condition(by_setup, run_dir):
    run(Scenario(by_setup, 8, "way=1 threshold=20"), run_dir)
    assert "has not kept" in branch(run_dir, "--set=lag=5", "--set=threshold=5", code=2).errors
    check_arm(by_setup, "way=1 threshold=20", run_dir, "lag=5")


def test_so_it_is_where_the_past_is_too_large_to_compute(by_setup, run_dir):
    halo(
        "run",
        *Scenario(by_setup, 52, "way=1 voxels=100 threshold=60").arguments(),
        "--threads=2",
        "--dir",
        run_dir,
    )
    check = functools.partial(halo, "observe", "--only-check", "--from", run_dir, "--steps=99")
    assert "it is met when self.step() is 4" in check("--set=threshold=3", code=2).errors
    check("--set=threshold=70")


def test_an_edit_that_meets_a_condition_later_is_asked_about(by_rule, run_dir, tmp_path):
    """It observes something else, and only in steps whose readings are gone."""
    run(Scenario(by_rule, 8), run_dir)
    edited = tmp_path / "edited.cpp"
    observe = "self.observe(oldest, ++self->age);"
    edited.write_text(
        by_rule.read_text().replace(observe, "self.observe(oldest, ++self->age < 6 ? 0 : self->age);")
    )
    assert "does not arrive" in branch(run_dir, edited, code=2).errors


@pytest.mark.parametrize("giver", ["by_rule", "by_setup"])
def test_an_ending_that_is_moved_before_the_branch_is_asked_about(giver, request, run_dir):
    source = request.getfixturevalue(giver)
    run(Scenario(source, 8), run_dir)
    assert "ends the run at step 6" in branch(run_dir, "--set=follow_up=1", code=2).errors
    check_arm(source, "", run_dir, "follow_up=6")


def test_an_ending_that_the_origin_has_passed_stops_no_arm(by_rule, run_dir):
    run(Scenario(by_rule, 8, "follow_up=1"), run_dir)
    halo("resume", run_dir, "--steps=8", "--threads=1")
    branch(run_dir, "--set=late=1")
    assert "ends the run at step 7" in branch(run_dir, "--set=follow_up=2", code=2).errors


@pytest.mark.parametrize("giver", ["by_rule", "by_setup"])
def test_an_import_has_taken_its_grids_from_the_origins_values(giver, request, run_dir, tmp_path):
    """`cells` is only for `populate`, which no run of an import calls."""
    (cells := tmp_path / "cells.csv").write_text("x,y,z\n5,5,5\n")
    run(Scenario(request.getfixturevalue(giver), 8), run_dir, "--import", cells, "--keep=0")
    for step in ("--from-step=0", "--from-step=8"):
        assert "--from-here" in branch(run_dir, "--set=level=1", step, code=2).errors
        branch(run_dir, "--set=late=1", "--set=cells=5", step)


@pytest.mark.parametrize("giver", ["by_rule", "by_setup"])
def test_a_run_from_step_0_of_another_has_taken_its_agents_from_them_too(giver, request, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    run(Scenario(request.getfixturevalue(giver), 1), first, "--keep=0")
    halo("run", "--from", first, "--from-step=0", "--steps=8", "--threads=1", "--dir", second)
    for setting in ("cells=5", "level=1"):
        assert "--from-here" in branch(second, f"--set={setting}", code=2).errors
    branch(second, "--set=late=1")
