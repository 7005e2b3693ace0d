"""A rule that never returns, takes all memory or kills its node ends its run, and not the cluster."""

import itertools
import os
import re
import signal

import pytest

from cluster import long
from harness import ROOT, Scenario, halo, plugin_for_tests, reference, run, start_run, wait_until

RUNAWAY = ROOT / "tests" / "models" / "runaway.cpp"
SOUND = Scenario(RUNAWAY, 20)


def scenario_with(fault):
    return Scenario(RUNAWAY, 20, f"fault={fault}")


def guilty_agent():
    errors = halo("reference", *scenario_with("not_text").arguments(), code=1).errors
    return re.search(r"[0-9a-f]{32}", errors).group()


def started(cluster, *options):
    for node in cluster.nodes:
        node.options = list(options)
        node.start()
    return cluster


def check_is_usable(cluster):
    """No test restarts a node from here on."""
    cluster.submit(SOUND)
    assert cluster.watch().finish().done["digest"] == reference(SOUND).done["digest"]
    assert all(node.running() for node in cluster.nodes)


def check_names_the_place(errors):
    assert re.search(rf"the run has failed.*step 7\b.*{guilty_agent()} \(Walker\)", errors), errors[:2000]


def test_stop_ends_a_run_whose_rule_loops_for_ever(make_cluster):
    cluster = started(make_cluster(3))
    cluster.submit(scenario_with("loop"))
    cluster.watch().wait_for("saved")
    with cluster.command("stop") as stop:
        stop.finish(code=None)
    errors = cluster.watchers[0].finish(code=1).errors
    check_names_the_place(errors)
    assert "at (1, 2, 3)" in errors
    assert "--rule-timeout" in errors
    check_is_usable(cluster)


@pytest.mark.parametrize("fault", [*long("loop"), "all_loop"])
def test_the_next_run_does_not_wait_for_a_rule_that_was_stopped(make_cluster, fault):
    cluster = started(make_cluster(3))
    cluster.submit(scenario_with(fault))
    cluster.watch().wait_for("saved")
    cluster.ask("stop", "--now")
    check_is_usable(cluster)


@pytest.mark.parametrize(
    ("fault", "words"),
    [
        ("loop", r"step 7: agent \w+ \(Walker\)"),
        ("populate", "step 0: populate, in plot 0,"),
        ("grid", "grid 'scent'"),
    ],
)
def test_a_local_run_names_the_code_that_does_not_return(fault, words, run_dir):
    failed = run(scenario_with(fault), run_dir, "--threads", 3, "--rule-timeout", 1, code=1)
    assert re.search(f"the run has failed: .*{words}.* has not returned", failed.errors)


def test_the_timeout_is_for_one_agent_and_not_for_a_step(run_dir):
    slow = Scenario(RUNAWAY, 2, "work_ms=10")  # for each of 271 agents
    assert not run(slow, run_dir, "--rule-timeout", 1).events("recovery")


def test_a_rule_that_takes_all_memory_is_stopped_before_its_node_is_killed(make_cluster):
    cluster = started(make_cluster(3), "--memory-limit=300MiB")
    cluster.submit(scenario_with("memory"))
    errors = cluster.watch().finish(code=1).errors
    check_names_the_place(errors)
    assert "memory" in errors
    check_is_usable(cluster)


@pytest.mark.parametrize("fault", ["killed", *long("memory")])
def test_a_rule_that_gets_its_node_killed_is_not_tried_for_ever(make_cluster, fault):
    """Here the nodes believe that they have more memory than they get."""
    cluster = started(make_cluster(3))
    cluster.submit(scenario_with(fault))
    watcher = cluster.watch()
    restarts = []

    def restart_until_it_fails():
        for node in cluster.nodes:
            if not node.running():
                restarts.append(node)
                node.start()
        assert len(restarts) <= 6
        return watcher.popen.poll() is not None

    wait_until(restart_until_it_fails, "the run to fail")
    restart_until_it_fails()
    check_names_the_place(watcher.finish(code=1).errors)
    check_is_usable(cluster)


def test_a_rule_that_kills_the_only_node_of_a_local_run(run_dir):
    check_names_the_place(run(scenario_with("killed"), run_dir, "--save-every", 5, code=1).errors)


def test_kills_from_outside_are_not_blamed_on_a_slow_law(run_dir):
    """Nearly all the time is spent in the law, and no step is saved between the kills."""
    endless = Scenario(plugin_for_tests("slow_law"), 10**9)
    with start_run(endless, run_dir, "--save-every", 0) as process:
        for kills in range(8):

            def has_stepped_anew(kills=kills):
                assert process.popen.poll() is None, process.errors
                events = [event["event"] for event in process.events()]
                since = itertools.takewhile(lambda event: event != "recovery", reversed(events))
                return events.count("recovery") >= kills and list(since).count("progress") > 1 + kills

            wait_until(has_stepped_anew, "steps")
            if kills < 7:
                os.kill(process.node_pid(0), signal.SIGKILL)


def test_a_rule_that_crashes_costs_no_node(make_cluster):
    cluster = started(make_cluster(3))
    cluster.submit(scenario_with("segfault"))
    check_names_the_place(cluster.watch().finish(code=1).errors)
    check_is_usable(cluster)


@pytest.mark.parametrize("fault", ["long_text", "not_text"])
def test_any_exception_can_be_reported(make_cluster, fault):
    cluster = started(make_cluster(3))
    cluster.submit(scenario_with(fault))
    errors = cluster.watch().finish(code=1).errors
    check_names_the_place(errors)
    assert "the walker said" in errors
    assert len(errors) < 4000
    check_is_usable(cluster)
