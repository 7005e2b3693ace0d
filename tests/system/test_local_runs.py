"""What `halo run` and `halo resume` do with their processes and their folder."""

import dataclasses
import json
import os
import pty
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from checks import check_equals_reference, joined
from harness import HALO, Process, Scenario, halo, processes_using, reference, run, start_run, wait_until

SHORT = Scenario("jumpers", 20, "side=18 jump=6")
ENDLESS = dataclasses.replace(SHORT, steps=10**9)


def with_steps(steps):
    return dataclasses.replace(SHORT, steps=steps)


def resume(folder, *arguments):
    return halo("resume", folder, "--threads", 1, "--json", *arguments)


def check_can_be_finished(first, folder, *arguments):
    """Ends an endless run a few steps after the last one that it has saved."""
    (status,) = json.loads(halo("status", folder, "--json").output)["runs"]
    assert int(status["saved_step"]) == first.events("saved")[-1]["step"]
    steps = int(status["saved_step"]) + 5
    check_equals_reference(with_steps(steps), first, resume(folder, "--steps", steps, *arguments))


@pytest.mark.smoke
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_run_reports_truthfully_and_leaves_nothing_running(nodes, run_dir):
    outcome = run(SHORT, run_dir, "--nodes", nodes, "--save-every", 1)
    assert processes_using(run_dir) == {}
    check_equals_reference(SHORT, outcome, save_every=1)
    assert [event["step"] for event in outcome.events("saved")] == list(range(1, 21))
    assert {(event["copies"], event["machines"]) for event in outcome.events("saved")} == {(min(nodes, 2), 1)}
    assert outcome.errors.count("share this machine") == 1
    assert len({event["data_dir"] for event in outcome.events("node")}) == nodes
    assert outcome.events()[-1] == outcome.done
    assert outcome.done["step_ms"]["p50"] <= outcome.done["step_ms"]["p99"] <= outcome.done["step_ms"]["max"]
    assert 1 <= outcome.done["imbalance"]["median"] <= outcome.done["imbalance"]["worst"]


def test_no_steps_saves_the_first_state(run_dir):
    check_equals_reference(with_steps(0), run(with_steps(0), run_dir, "--nodes", 2))


@pytest.mark.parametrize("nodes", [1, 3])
@pytest.mark.parametrize("interrupt", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupt_saves_first(interrupt, nodes, run_dir):
    with start_run(ENDLESS, run_dir, "--nodes", nodes, "--save-every", 0) as first:
        reached = first.wait_for("progress", lambda event: event["step"] > 0)["step"]
        os.killpg(first.popen.pid, interrupt)  # as a terminal does
        first.finish(code=1)
    assert processes_using(run_dir) == {}
    assert first.events()[-1]["event"] == "stopped"
    assert first.events("saved")[-1]["step"] >= reached
    check_can_be_finished(first, run_dir)


def test_an_interrupt_loses_no_event_while_the_reader_lags(run_dir):
    arguments = [*ENDLESS.arguments(), "--threads", 1, "--save-every", 5, "--dir", run_dir, "--json"]
    with subprocess.Popen(map(str, [HALO, "run", *arguments]), stdout=subprocess.PIPE, text=True) as process:
        try:
            state = Path(f"/proc/{process.pid}")
            wait_until(lambda: "pipe_write" in (state / "wchan").read_text(), "a full pipe")
            process.terminate()
            wait_until(
                lambda: "ShdPnd:\t" + "0" * 16 in (state / "status").read_text(), "the signal's delivery"
            )
            events = [json.loads(line) for line in process.stdout]
        finally:
            process.kill()
    saved = [event for event in events if event["event"] == "saved"]
    assert [row["step"] for row in joined(saved, "ledger")] == list(range(1, events[-1]["step"] + 1))


def test_status_watch_and_stop_reach_a_local_run(run_dir):
    with start_run(ENDLESS, run_dir, "--nodes", 2, "--save-every", 50) as first:
        first.wait_for("saved")
        assert "node1" in halo("status", run_dir).output
        with Process("watch", run_dir, "--json") as watcher:
            assert watcher.wait_for("saved") == first.events("saved")[0]
            stopped = halo("stop", run_dir, "--json").events("stopped")
            watcher.finish(code=1)
        first.finish(code=1)
    assert stopped == first.events("stopped") == watcher.events("stopped")
    assert watcher.events("saved") == first.events("saved")
    assert halo("watch", run_dir, "--from", 51, "--json", code=1).events("saved") == first.events("saved")[1:]
    check_can_be_finished(first, run_dir)


def test_a_folder_has_one_user_at_a_time(run_dir):
    with start_run(ENDLESS, run_dir) as first:
        first.wait_for("progress")
        assert "another halo process" in halo("resume", run_dir, code=2).errors


@pytest.mark.parametrize("nodes", [1, 4])
def test_a_killed_run_leaves_nothing_running_and_resumes(nodes, run_dir):
    with start_run(ENDLESS, run_dir, "--nodes", nodes, "--save-every", 20) as first:
        first.wait_for("saved")
        etcds = [command for command in processes_using(run_dir).values() if "etcd" in command.split()[0]]
        assert len(etcds) == (nodes > 1)
        os.kill(first.node_pid(0), signal.SIGSTOP)
        first.popen.kill()
    wait_until(lambda: not processes_using(run_dir), "the nodes to end")

    (status,) = json.loads(halo("status", run_dir, "--json").output)["runs"]
    assert int(status["saved_step"]) >= first.events("saved")[-1]["step"]
    steps = int(status["saved_step"]) + 5
    second = resume(run_dir, "--steps", steps)
    assert [row["step"] for row in joined(second.events("saved"), "ledger")] == list(
        range(steps - 4, steps + 1)
    )
    assert second.done["digest"] == reference(with_steps(steps)).done["digest"]


@pytest.mark.parametrize(
    ("nodes", "victim", "fault"),
    [
        (1, 0, "SIGKILL"),
        (2, 1, "SIGKILL"),
        (4, 0, "SIGKILL"),
        (4, 3, "SIGKILL"),
        (4, 0, "SIGSTOP"),
        (4, 2, "SIGSTOP"),
    ],
)
def test_the_run_outlives_a_node(nodes, victim, fault, run_dir):
    with start_run(ENDLESS, run_dir, "--nodes", nodes, "--save-every", 50) as first:
        first.wait_for("saved")
        os.kill(first.node_pid(victim), signal.Signals[fault])
        back_to = first.wait_for("recovery")["from_step"]
        first.wait_for("saved", lambda event: event["step"] > back_to)
        first.popen.terminate()
        first.finish(code=1)
    assert processes_using(run_dir) == {}
    check_can_be_finished(first, run_dir)


@pytest.mark.parametrize("counts", [(1, 4, 1), (5, 2, 7)])
def test_a_finished_run_is_extended_on_other_node_counts(counts, run_dir):
    first, *later = counts
    outcomes = [run(SHORT, run_dir, "--nodes", first)]
    outcomes += [resume(run_dir, "--nodes", nodes, "--steps", 30 + 10 * i) for i, nodes in enumerate(later)]
    check_equals_reference(with_steps(40), *outcomes, save_every=10)
    assert all(event["from_step"] >= 20 for outcome in outcomes for event in outcome.events("recovery"))

    again = resume(run_dir)
    assert len(again.events("node")) == counts[-1]
    assert (again.events("saved"), again.done["digest"]) == ([], outcomes[-1].done["digest"])
    assert "40" in halo("resume", run_dir, "--steps", 10, code=2).errors


@pytest.mark.parametrize("node", [0, 1])
def test_a_half_written_copy_keeps_no_node_from_being_dropped(node, run_dir):
    """A run can end while a copy is on its way."""
    run(SHORT, run_dir, "--nodes", 2)
    for shard in (run_dir / "nodes" / str(node)).rglob("*.piece"):
        os.truncate(shard, shard.stat().st_size // 2)
    later = resume(run_dir, "--nodes", 1, "--steps", 30)
    assert not any(event["from_step"] < 20 for event in later.events("recovery"))
    assert later.done["digest"] == reference(with_steps(30)).done["digest"]
    assert len(resume(run_dir).events("node")) == 1


def test_a_run_whose_nodes_have_lost_everything_is_recomputed(run_dir):
    run(SHORT, run_dir)
    shutil.rmtree(run_dir / "nodes")
    check_equals_reference(SHORT, resume(run_dir))


def test_many_runs_at_once_do_not_meet(run_dir):
    scenarios = [dataclasses.replace(SHORT, seed=seed) for seed in range(8)]
    runs = [start_run(scenario, run_dir / str(scenario.seed), "--nodes", 3) for scenario in scenarios]
    for scenario, process in zip(scenarios, runs, strict=True):
        with process:
            check_equals_reference(scenario, process.finish())


def test_a_terminal_shows_rate_and_time_left(run_dir):
    screen, terminal = pty.openpty()
    command = [str(word) for word in (HALO, "run", *ENDLESS.arguments(), "--threads", 1, "--dir", run_dir)]
    with (
        subprocess.Popen(command, stdout=terminal, stderr=terminal) as process,
        open(screen, "rb", 0) as shown,
    ):
        os.close(terminal)
        try:
            seen = b""
            while b" left" not in seen:
                seen += shown.read(4096)
        finally:
            process.kill()
    assert b"steps/s" in seen
    wait_until(lambda: not processes_using(run_dir), "the node to end")


def test_a_run_saves_when_its_terminal_closes(run_dir):
    screen, terminal = pty.openpty()
    words = [HALO, "run", *ENDLESS.arguments(), "--threads=1", "--save-every=0", "--dir", run_dir]
    command = ["env", "--default-signal=HUP", "setsid", "--ctty", *map(str, words)]
    with subprocess.Popen(command, stdin=terminal, stdout=terminal, stderr=terminal) as process:
        os.close(terminal)
        try:
            with open(screen, "rb", 0) as shown:
                seen = b""
                while b" left" not in seen:
                    seen += shown.read(4096)
            assert process.wait(120) == 1
        finally:
            process.kill()
    (status,) = json.loads(halo("status", run_dir, "--json").output)["runs"]
    assert status["phase"] == "RUN_STOPPED" and int(status["saved_step"]) > 0
