"""A node's memory follows its agents and voxels, and not their pairs, the world's size or the threads."""

import re

import pytest

from harness import Scenario, plugin_for_tests, reference, run, start_run
from peaks import run_with_peak, watch_peak

LIMIT_MIB = 320
LIMIT = f"--memory-limit={LIMIT_MIB}MiB"


def throngs(settings, steps=3):
    return Scenario(plugin_for_tests("throngs"), steps, settings)


@pytest.mark.parametrize("agents", ["cells=12000", "cells=8000 guests=8000"])
def test_a_pair_sum_over_a_dense_clump_takes_no_memory_by_the_pair(run_dir, tmp_path, agents):
    """All are each other's neighbours, so there are over 60 million pairs."""
    process, peak_mib = run_with_peak(throngs(f"{agents} filled=1", 2), run_dir, LIMIT)
    assert process.code == 0, process.errors
    assert peak_mib < LIMIT_MIB / 2
    by_lists = run(throngs(f"{agents} filled=1 lists=true", 2), tmp_path / "lists")
    assert process.done["digest"] == by_lists.done["digest"]


@pytest.mark.parametrize("guests", [0, 1500])
def test_pairs_that_are_too_many_to_keep_are_each_added_once(run_dir, guests):
    scenario = throngs(f"cells=1500 guests={guests} filled=5", 20)
    outcome = run(scenario, run_dir, "--block-agents=200", env={"HALO_AUDIT": "1"})
    assert outcome.done["digest"] == reference(scenario).done["digest"]


def test_billions_of_plots_take_no_memory_and_are_warned_of(run_dir):
    with start_run(throngs("side=20000 filled=20000"), run_dir, LIMIT) as process:
        pid = process.wait_for("node")["pid"]

        def has_worked_for_a_second():
            with open(f"/proc/{pid}/stat") as status:
                return sum(map(int, status.read().rpartition(")")[2].split()[11:13])) > 100

        assert watch_peak(process, has_worked_for_a_second) < LIMIT_MIB / 2
        assert "world.plot_side = 16 cuts world.populated into 1953125000" in process.output + process.errors


def test_a_node_runs_only_the_threads_that_it_has_memory_for(run_dir, tmp_path):
    scenario = Scenario("spheres", 4, "side=48")
    process, peak_mib = run_with_peak(scenario, run_dir, "--threads", 192, LIMIT)
    assert process.code == 0, process.errors
    assert peak_mib <= LIMIT_MIB
    assert process.done["digest"] == run(scenario, tmp_path / "one").done["digest"]


def test_a_first_state_that_is_far_too_large_is_refused_within_the_limit(run_dir):
    """It would take 5,000 times the 100 MiB that the state may have."""
    process, peak_mib = run_with_peak(throngs("cells=5000000000 side=1300 filled=1300"), run_dir, LIMIT)
    assert process.code == 1 and "the first state does not fit" in process.errors, process.errors
    assert peak_mib <= LIMIT_MIB
    needs = [float(times) for times in re.findall(r"(\S+) times the", process.errors)]
    assert len(needs) >= 2 and all(4000 < need < 10000 for need in needs), process.errors


def test_so_is_an_addition_of_which_one_plot_is_too_large(run_dir):
    process, peak_mib = run_with_peak(throngs("dose=10000000 plot_side=100"), run_dir, LIMIT)
    assert process.code == 1 and "in step 3 node node0 needs more" in process.errors, process.errors
    assert peak_mib <= LIMIT_MIB
