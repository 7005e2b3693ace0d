"""A job hears Slurm's first notice, however it comes. test_launchers.py has the real Slurm."""

import contextlib
import dataclasses
import os
import signal

import pytest

from batch_queue import ENDLESS, SHORT, last_announced, result_of
from harness import processes_using, wait_until
from known_bugs import expect, known_bug
from networks import needs_root

pytestmark = needs_root

OPTIONS = ("--save-every=20", "--archive-every=9999", "--nodes=3", "--json")
WAITS = "waits for Slurm"


def await_unarchived_step(queue, job):
    first = int(wait_until(queue.latest, "the first archive").removeprefix("step-"))
    wait_until(lambda: last_announced(job) > first, "a further save")
    return last_announced(job)


def signal_steps(queue, number, machine=""):
    for pid in queue.node_processes(machine):
        os.kill(pid, number)


def show_in_squeue(queue, state, started_at, preempted_at):
    queue.add_tool("squeue", f"echo $SLURM_JOB_ID 3:00:00 4:00:00 {state} {started_at} {preempted_at}")


@pytest.mark.parametrize(("name", "code"), [("SIGTERM", 1), ("SIGUSR1", 0), ("SIGUSR2", 0)])
def test_a_job_archives_at_a_signal_that_only_its_tasks_get(queue, name, code):
    with queue.start(ENDLESS, *OPTIONS) as job:
        announced = await_unarchived_step(queue, job)
        queue.add_tool("squeue", "exit 1")
        signal_steps(queue, signal.Signals[name])
        job.finish(code)
    assert queue.require_right_latest(SHORT) >= announced
    assert not list(queue.scratch.iterdir())


@known_bug("a job's script without exec", race=True)
def test_so_does_one_whose_script_has_no_exec(queue):
    """Slurm signals the script, and kills all the rest once that has ended."""
    words = ("bash", "-c", 'halo job "$@"; exit', "script", queue.results, *ENDLESS.arguments(), *OPTIONS)
    with queue.process(*words, SLURM_JOB_ID="1") as job:
        announced = await_unarchived_step(queue, job)
        job.popen.terminate()
        job.popen.wait()
        while left := processes_using(queue.folder):
            for pid in left:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
    expect(queue.require_right_latest(SHORT) >= announced, "an announced step is in no archive")


def test_a_job_outlasts_the_signal_of_one_machine_that_shuts_down(queue):
    with queue.start(ENDLESS, *OPTIONS) as job:
        await_unarchived_step(queue, job)
        queue.add_tool("squeue", "touch asked; echo $SLURM_JOB_ID 3:00:00 4:00:00 RUNNING 100 N/A")
        signal_steps(queue, signal.SIGTERM, "127.0.0.3")
        wait_until((queue.folder / "asked").exists, "the job to ask whether it is preempted")
        announced = last_announced(job)
        wait_until(lambda: last_announced(job) >= announced + 200, "further saves")
        assert "is ending" not in job.errors


@pytest.mark.parametrize("signalled", ["tasks", "script", "nobody"])
def test_a_preempted_job_archives_and_then_leaves_its_end_to_slurm(queue, signalled):
    """Slurm does not requeue a job that exits in its grace time."""
    with queue.start(ENDLESS, *OPTIONS) as job:
        announced = await_unarchived_step(queue, job)
        show_in_squeue(queue, "RUNNING", 100, 200)
        if signalled == "tasks":
            signal_steps(queue, signal.SIGTERM)
        elif signalled == "script":
            job.popen.send_signal(signal.SIGUSR1)
        wait_until(lambda: WAITS in job.errors, "the job to wait")
        assert queue.require_right_latest(SHORT) >= announced
        assert not list(queue.scratch.iterdir())
        assert job.popen.poll() is None
        job.popen.terminate()
        job.finish(0 if signalled == "script" else 1)


def test_a_job_whose_grace_time_is_over_waits_for_nothing(queue):
    with queue.start(ENDLESS, *OPTIONS) as job:
        await_unarchived_step(queue, job)
        show_in_squeue(queue, "COMPLETING", 100, 200)
        job.popen.terminate()
        assert WAITS not in job.finish(1).errors


def test_a_requeued_job_is_not_ended_by_the_preemption_of_its_earlier_start(queue):
    show_in_squeue(queue, "RUNNING", 300, 200)
    queue.run(scenario := dataclasses.replace(SHORT, steps=100), SLURM_RESTART_COUNT="1")
    assert queue.held_by("latest") == result_of(scenario)
