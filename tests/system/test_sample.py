"""halo verify --sample: windows of a saved step, recomputed by the reference."""

import contextlib
import os
import pty
import subprocess

import pytest

from harness import HALO, PATIENCE_S, Scenario, halo, plugin_for_tests, run, start_run

LONG_MEDLEY = Scenario(plugin_for_tests("medley"), 8, "x=120 y=12 z=6")


def sample(folder, *arguments, code=0):
    return halo("verify", folder, "--sample", "--json", "--threads", 2, *arguments, code=code)


def check_agrees(windows, stretch, regions):
    assert windows
    for window in windows:
        assert (window["from_step"], window["step"]) == stretch
        assert window["equal"] and window["full_margin"]
        assert window["agents"] > 0
        assert window["regions"] >= regions


def test_windows_lie_on_corners_and_need_only_part_of_the_world(run_dir):
    done = run(Scenario("spheres", 3, "side=60"), run_dir, "--nodes", 8, "--balance", "off").done
    windows = sample(run_dir, "--windows", 3).events("window")
    check_agrees(windows, (0, 3), regions=8)
    assert len({tuple(window["centre"]) for window in windows}) == 3
    assert all(window["updates"] < done["updates"] / 5 for window in windows)


def test_any_two_kept_states_can_be_compared(run_dir):
    run(LONG_MEDLEY, run_dir, "--nodes", 5, "--keep", "3,6", "--random-layout-every", 2)
    windows = sample(run_dir).events("window")
    check_agrees(windows, (6, 8), regions=2)
    assert all(window["messages"] > 0 and window["voxels"] > 0 for window in windows)
    check_agrees(sample(run_dir, "--step", 3).events("window"), (0, 3), regions=2)
    chosen = sample(run_dir, "--from", 3, "--at", "0,6,3", "--at", "50,0,0").events("window")
    check_agrees(chosen, (3, 8), regions=1)
    assert sorted(window["centre"] for window in chosen) == [[0, 6, 3], [50, 0, 0]]

    assert "too narrow" in sample(run_dir, "--margin", 0.5, code=1).errors
    assert "choose from 3, 6, 8" in sample(run_dir, "--from", 4, code=2).errors
    assert "earlier" in sample(run_dir, "--from", 6, "--step", 3, code=2).errors
    assert "fewer steps" in sample(run_dir, "--memory-limit", "100KB", code=2).errors


@pytest.mark.parametrize("nodes", [1, 4])
def test_windows_find_a_tissue_in_empty_space(nodes, run_dir):
    run(Scenario("cortex", 300, "scale=0.01"), run_dir, "--nodes", nodes, "--keep", 295)
    check_agrees(sample(run_dir).events("window"), (295, 300), regions=min(nodes, 2))


def test_a_running_cluster_is_sampled(run_dir):
    endless = Scenario(LONG_MEDLEY.model, 10**7, LONG_MEDLEY.settings)
    with start_run(endless, run_dir, "--nodes", 3, "--keep", "2,5") as running:
        running.wait_for("saved", lambda event: event["step"] >= 5)
        check_agrees(sample(run_dir / "cluster.toml", "--step", 5).events("window"), (2, 5), regions=2)


def test_a_wrong_result_is_found_though_its_files_are_sound(run_dir):
    run(Scenario(plugin_for_tests("impure"), 4), run_dir, "--nodes", 2, "--keep", 2)
    halo("verify", run_dir)
    check_agrees(sample(run_dir, "--step", 2).events("window"), (0, 2), regions=2)
    failed = sample(run_dir, code=1)
    assert any("(Ticket) differs" in window["difference"] for window in failed.events("window"))


@pytest.mark.parametrize("start", ["own", "import", "branch"])
def test_an_archive_is_sampled_only_if_its_run_began_with_the_models_first_state(tmp_path, start):
    (tmp_path / "people.csv").write_text("x,y,z,health\n1,1,1,1\n2,2,2,0\n")
    run(Scenario("epidemic", 2, seed=7), tmp_path / "origin")
    options = {"import": ["--import", tmp_path / "people.csv"], "branch": ["--from", tmp_path / "origin"]}
    run(Scenario("epidemic", 4), tmp_path / "run", *options.get(start, []))
    halo("archive", tmp_path / "run", "--out", tmp_path / "archive")
    sample(tmp_path / "run")
    for chosen in ([], ["--from", 0]):
        if start == "own":
            check_agrees(sample(tmp_path / "archive", *chosen).events("window"), (0, 4), regions=1)
        else:
            assert "no earlier step" in sample(tmp_path / "archive", *chosen, code=2).errors


def test_a_terminal_shows_how_far_the_windows_are(run_dir):
    run(LONG_MEDLEY, run_dir)
    screen, terminal = pty.openpty()
    code = subprocess.run(
        [HALO, "verify", run_dir, "--sample"], stderr=terminal, timeout=PATIENCE_S
    ).returncode
    os.close(terminal)
    shown = b""
    with open(screen, "rb", 0) as lines, contextlib.suppress(OSError):  # how a terminal ends
        while more := lines.read(4096):
            shown += more
    assert code == 0
    assert all(b"step %d/8" % step in shown for step in range(9))
