"""What a batch job does with results, however it ends."""

import contextlib
import dataclasses
import os
import re
import shlex
import shutil
import signal
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from batch_queue import ENDLESS, JOB, SHORT, SRUN, last_announced, result_of
from harness import HALO, Process, Scenario, free_port, halo, processes_using, wait_until
from networks import Bridge, needs_root
from small_model import write_model

pytestmark = needs_root


def test_another_run_that_ends_at_the_same_step_keeps_its_own_result(queue):
    other = dataclasses.replace(SHORT, seed=SHORT.seed + 1)
    queue.run(SHORT)
    (queue.results / "latest").unlink()
    queue.run(other)
    assert queue.held_by("latest") == result_of(other)
    assert queue.held_by("step-10") == result_of(SHORT)


def test_an_archive_gets_a_name_though_that_of_its_job_is_taken_too(queue):
    """Jobs under mpirun all have one name, once their logs are deleted."""
    for name in ("step-10", "step-10-job-1-0"):
        (queue.results / name / "vault").mkdir(parents=True)
    queue.run(SHORT, "--archive-patience=1")
    assert len(queue.archives()) == 3
    assert queue.held_by("latest") == result_of(SHORT)


def test_a_job_that_saves_nothing_new_changes_nothing(queue):
    queue.run(SHORT)
    queue.run(dataclasses.replace(SHORT, steps=20), "--memory-limit=1KiB", code=1)
    assert result_of(SHORT)[1] in queue.run(SHORT).output
    assert queue.archives() == [queue.latest()] == ["step-10"]
    assert not list(queue.scratch.iterdir())


def test_a_job_with_watch_archives_at_the_signal_and_leaves_a_later_step_the_latest(queue):
    with queue.start(ENDLESS, "--save-every=20", "--watch", "--json") as job:
        wait_until(queue.latest, "the first archive")
        (queue.results / "later").symlink_to("step-999999999")
        (queue.results / "later").rename(queue.results / "latest")
        announced = last_announced(job)
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    (archive,) = queue.archives()
    step, digest = queue.held_by(archive)
    assert step >= announced
    assert (step, digest) == result_of(dataclasses.replace(SHORT, steps=step))
    assert queue.latest() == "step-999999999"


@pytest.mark.parametrize("how", ["requeue", "ctrl_c"])
def test_a_cancelled_job_archives_every_step_that_it_has_announced(queue, how):
    with queue.start(ENDLESS, "--save-every=20", "--json") as job:
        wait_until(lambda: last_announced(job) >= 40, "two saves")
        announced = last_announced(job)
        if how == "requeue":  # Slurm may signal every process
            for pid in (*queue.node_processes(), job.popen.pid):
                os.kill(pid, signal.SIGTERM)
        else:
            os.killpg(job.popen.pid, signal.SIGINT)
        assert "Interrupted at step" in job.finish(1).errors
    assert queue.require_right_latest(SHORT) >= announced
    assert queue.archives() == [queue.latest()]
    assert not list(queue.scratch.iterdir())


def test_a_job_that_is_killed_leaves_a_periodic_archive_and_few_others(queue):
    with queue.start(ENDLESS, "--save-every=20", "--keep=3", "--archive-every=1") as job:
        wait_until(lambda: job.errors.count("Archived step") >= 5, "four periodic archives")
    queue.wait_until_idle()
    reached = queue.require_right_latest(SHORT)
    assert f"step-{reached}" != re.findall(r"step-\d+", job.errors)[1]
    assert len(queue.archives()) <= 3
    assert len(list(queue.scratch.iterdir())) == 3, "the nodes' data stays"

    whole = dataclasses.replace(SHORT, steps=reached + 5)
    assert "job-1-0/RESCUE.txt" in queue.run(whole).errors
    assert queue.held_by("latest") == result_of(whole)
    assert {"step-3", f"step-{reached}", f"step-{whole.steps}"} <= set(queue.archives())
    assert not [name for name in queue.archives() if 3 < int(name[5:]) < reached]
    assert not list(queue.results.glob("*/periodic")), "each holds the observables of its job"


def test_a_users_copy_of_a_periodic_archive_is_not_deleted(queue):
    with queue.start(ENDLESS, "--save-every=20", "--archive-every=1000", "--json") as job:
        first = wait_until(queue.latest, "an archive")
        shutil.copytree(queue.results / first, queue.results / (copy := f"{first}-before-the-drug"))
        step, digest = queue.held_by(copy)
        wait_until(lambda: last_announced(job) > step, "a further save")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    queue.run(dataclasses.replace(SHORT, steps=queue.held_by("latest")[0]))
    assert queue.archives() == sorted([copy, queue.latest()])
    assert queue.held_by(copy) == (step, digest)


def test_the_first_save_is_archived_with_no_option(queue):
    with queue.start(ENDLESS, "--save-every=20"):
        wait_until(queue.latest, "an archive")
    assert queue.require_right_latest(SHORT) >= 20


def test_a_result_that_the_folder_has_no_room_for_stays_with_the_nodes_and_can_be_fetched(queue):
    queue.results.mkdir()
    queue.namespace.run(f"mount -t tmpfs -o size=400k none {queue.results}")
    large = Scenario("spheres", 2, "side=36")
    errors = queue.run(large, "--archive-patience=1", code=1).errors
    assert "No space left" in errors
    node, archive = (shlex.split(line) for line in errors.splitlines() if line.startswith("  halo "))
    with queue.process("srun", *node) as nodes:
        with queue.process(*archive[:-1], "fetched") as client:
            client.finish()
        nodes.popen.send_signal(signal.SIGUSR1)
        nodes.finish()
    assert queue.held_by("../fetched") == result_of(large)
    assert len(list(queue.scratch.iterdir())) == 3


def test_a_folder_that_takes_no_archive_is_found_at_the_first_save(queue):
    (queue.held / "quota").touch()
    errors = queue.run(ENDLESS, "--save-every=20", "--archive-patience=1", code=1).errors
    assert "quota" in errors
    assert str(queue.scratch) in errors
    assert len(list(queue.scratch.glob("*/vault"))) == 3


def test_a_folder_that_cannot_be_written_is_refused_before_any_node_starts(queue):
    queue.results.mkdir()
    queue.namespace.run(f"mount -t tmpfs -o ro none {queue.results}")
    assert "Read-only" in queue.run(SHORT, code=2).errors
    assert not (queue.folder / "srun-calls").exists()


def test_a_folder_that_fills_later_holds_up_nothing_and_keeps_its_archive(queue):
    with queue.start(ENDLESS, "--save-every=20", "--archive-every=1", "--json") as job:
        wait_until(queue.latest, "an archive")
        (queue.held / "quota").touch()
        wait_until(lambda: "an archive has failed" in job.errors, "a failure")
        before = queue.held_by("latest")[0]
        announced = last_announced(job)
        wait_until(lambda: last_announced(job) > announced, "a further save")
        job.popen.send_signal(signal.SIGUSR1)
        wait_until(lambda: "While the job tries" in job.errors, "the last archive to fail")
        (queue.held / "quota").unlink()
        job.finish()
    assert queue.require_right_latest(SHORT) > max(before, announced)


def test_a_job_whose_own_output_has_no_room_goes_on(queue):
    words = (JOB, queue.results, *SHORT.arguments(), "--keep=3")
    with queue.process("sh", "-c", 'exec bash "$@" >/dev/full 2>&1', "-", *words, SLURM_JOB_ID="1") as job:
        job.finish()
    assert queue.archives() == ["step-10", "step-3"]
    assert queue.held_by("latest") == result_of(SHORT)


def test_an_archive_that_fails_for_some_seconds_is_tried_again(queue):
    (queue.held / "quota").touch()
    with queue.start(SHORT) as job:
        wait_until(lambda: "While the job tries" in job.errors, "the last archive to fail")
        time.sleep(5)
        (queue.held / "refused").unlink()
        wait_until((queue.held / "refused").exists, "another attempt")
        (queue.held / "quota").unlink()
        job.finish()
    assert queue.held_by("latest") == result_of(SHORT)


def test_a_folder_has_one_job_at_a_time_and_is_free_once_that_is_killed(queue):
    other = dataclasses.replace(SHORT, seed=2)
    with queue.start(ENDLESS, "--save-every=0", "--json") as job:
        job.wait_for("submitted")
        assert "another job is using" in queue.run(other, "--timeout=1", code=2, HALO_PORT="7500").errors
    queue.run(other, HALO_PORT="7500")
    assert queue.archives() == ["step-10"]
    assert queue.held_by("latest") == result_of(other)


def test_a_job_whose_lock_is_removed_leaves_the_folder_to_the_next_and_loses_nothing(queue, odd_disk):
    """As by `rm RESULTS/*`, which a user gives to start anew. On GPFS nothing else keeps another host out."""
    other, gpfs = dataclasses.replace(SHORT, seed=2), odd_disk("gpfs")
    held = gpfs | {"LD_PRELOAD": f"{gpfs['LD_PRELOAD']} {queue.env['LD_PRELOAD']}"}
    (queue.held / "step-30").touch()
    with queue.start(ENDLESS, "--save-every=0", "--keep=30", **held) as job:
        wait_until((queue.held / "waiting").exists, "an archive to begin")
        (queue.results / "halo.lock").unlink()
        queue.run(other, HALO_PORT="7500", **gpfs)
        (queue.held / "step-30").unlink()
        wait_until(lambda: job.popen.poll() is not None or queue.latest() != "step-10", "the first job")
        assert queue.held_by("latest") == result_of(other)
        assert "lost its hold" in job.finish(1).errors
    assert queue.archives() == ["step-10"]
    (own,) = queue.results.glob("job-1-0/run-*")
    assert queue.held_by(own / "step-30") == result_of(dataclasses.replace(SHORT, steps=30))
    assert queue.held_by(own / "latest")[0] >= 30


def test_a_latest_that_leads_nowhere_is_not_taken_for_a_first_start(queue):
    queue.results.mkdir()
    (queue.results / "latest").symlink_to("step-50")
    queue.run(SHORT, code=2)
    assert (queue.results / "latest").readlink().name == "step-50"


@pytest.mark.sample
def test_kept_steps_are_archived_too(queue):
    queue.run(SHORT, "--keep=3", "--keep-every=5")
    queue.run(dataclasses.replace(SHORT, steps=16), "--keep=3", "--keep-every=5")
    assert queue.archives() == ["step-10", "step-15", "step-16", "step-3", "step-5"]
    assert queue.held_by("step-3") == result_of(dataclasses.replace(SHORT, steps=3))
    assert (queue.results / "latest").readlink().name == "step-16"


def test_kept_steps_that_a_job_had_no_time_to_archive_are_made_by_the_next(queue):
    (queue.held / "step-4").touch()
    with queue.start(SHORT, "--keep-every=2"):
        wait_until(lambda: "step-10" in queue.archives(), "the last archive")
        wait_until((queue.held / "waiting").exists, "the archive that the time limit cuts short")
    assert queue.latest() in (None, "step-0", "step-2")
    queue.wait_until_idle()
    (queue.held / "step-4").unlink()
    queue.run(SHORT, "--keep-every=2")
    for step in (2, 4, 6, 8, 10):
        assert f"step-{step}" in queue.archives()
        assert queue.held_by(f"step-{step}") == result_of(dataclasses.replace(SHORT, steps=step))
    assert queue.held_by("latest") == result_of(SHORT)


def test_kept_steps_are_archived_while_the_run_goes_on_and_do_not_hold_up_its_stop(queue):
    (queue.held / "step-5").touch()
    with queue.start(ENDLESS, "--save-every=0", "--keep=3,5", "--json") as job:
        wait_until((queue.held / "waiting").exists, "the second archive")
        assert queue.archives() == [queue.latest()] == ["step-3"]
        job.wait_for("progress", lambda event: event["step"] >= 20)
        job.popen.send_signal(signal.SIGUSR1)
        wait_until(lambda: len(queue.archives()) == 2, "the archive of the last step")
        assert queue.latest() == "step-3"
        (queue.held / "step-5").unlink()
        job.finish()
    step, _ = queue.held_by("latest")
    assert step >= 20
    assert queue.archives() == sorted(["step-3", "step-5", f"step-{step}"])


def test_nor_do_they_if_the_run_saves_meanwhile(queue):
    (queue.held / "step-5").touch()
    with queue.start(ENDLESS, "--save-every=20", "--keep=3,5", "--json") as job:
        wait_until((queue.held / "waiting").exists, "the archive of step 5")
        wait_until(lambda: last_announced(job) >= 40, "two further saves")
        announced = last_announced(job)
        job.popen.send_signal(signal.SIGUSR1)
        wait_until(lambda: any(int(name[5:]) >= announced for name in queue.archives()), "the last archive")
        assert queue.latest() in (None, "step-3")
        (queue.held / "step-5").unlink()
        job.finish()
    assert queue.require_right_latest(SHORT) >= announced
    assert queue.archives() == sorted(["step-3", "step-5", queue.latest()])


@pytest.mark.parametrize("keep", ["--keep=3,500", "--keep-every=500"])
def test_a_kept_step_is_archived_while_it_is_the_last_saved_one(queue, keep):
    rule = "if (self.step() > 520) usleep(100'000); self.move_by(self.jitter(0.5));"
    scenario = Scenario(write_model(queue.folder, head="#include <unistd.h>", rule=rule), 999)
    with queue.start(scenario, "--save-every=0", keep):
        wait_until(lambda: "step-500" in queue.archives(), "the archive of the last saved step")
    assert queue.held_by("step-500") == result_of(dataclasses.replace(scenario, steps=500))


def test_a_job_archives_although_halo_is_upgraded_under_it(queue):
    (installed := queue.folder / "bin").mkdir()
    shutil.copy(HALO, installed)
    (installed / "etcd").symlink_to(HALO.with_name("etcd"))
    (queue.folder / "tools" / "halo").symlink_to(installed / "halo")
    for name in "include", "lib", "share":
        (queue.folder / name).symlink_to(HALO.parents[1] / name)
    with queue.start(ENDLESS, "--save-every=20", "--nodes=3", "--json") as job:
        wait_until(queue.latest, "the first archive")
        queue.add_tool("halo", "echo 'the nodes speak another protocol' >&2; exit 1")
        (installed / "halo").unlink()
        shutil.copy(queue.folder / "tools" / "halo", installed)
        first = int(queue.latest().removeprefix("step-"))
        wait_until(lambda: last_announced(job) > first, "a further save")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    assert queue.held_by("latest")[0] > first


@pytest.mark.parametrize(
    ("left", "limit", "ends"),
    [("9:59", "10:00", False), ("9:59", "1-00:00:00", True), ("0:20", "2:00", True)],
)
def test_a_job_leaves_a_share_of_its_time_limit_for_the_last_archive(queue, left, limit, ends):
    queue.add_tool("squeue", f"echo 99 0:01 10:00; echo $SLURM_JOB_ID {left} {limit}")
    job = queue.run(SHORT, code=int(ends))
    assert ("Out of time before the first save" in job.errors) == ends
    assert queue.archives() == ([] if ends else ["step-10"])
    assert not list(queue.scratch.iterdir())


def test_each_node_has_the_name_that_slurm_gives_its_machine(queue):
    with queue.start(ENDLESS, "--nodes=3", "--json", SLURM_NTASKS="6") as job:
        job.wait_for("progress")
        for machine in ("127.0.0.2", "127.0.0.3", "127.0.0.4"):
            task, _ = queue.node_processes(machine)
            assert f"SLURMD_NODENAME={machine}\0" in Path(f"/proc/{task}/environ").read_text()
    assert "--ntasks=3" in (queue.folder / "srun-calls").read_text()


def test_a_job_on_one_machine(queue):
    queue.set_machines(1)
    queue.run(SHORT)
    assert queue.held_by("latest") == result_of(SHORT)


def test_a_job_whose_scratch_is_in_memory_saves_in_its_own_folder(queue):
    queue.namespace.run(f"mount -t tmpfs -o ro none {queue.scratch}")
    queue.run(SHORT)
    assert queue.held_by("latest") == result_of(SHORT)
    assert not list(queue.results.glob("job-*/halo-*"))


def test_a_job_whose_machines_have_only_shared_storage(queue, odd_disk):
    saved = queue.run(SHORT, "--json", **odd_disk("lustre", "flock")).events("saved")
    assert [(event["storage"], event["durable"]) for event in saved] == [("shared", True)]
    assert queue.held_by("latest") == result_of(SHORT)
    assert not list(queue.scratch.iterdir())


def test_an_interface_gives_the_nodes_their_addresses(queue):
    """No name of a machine can be looked up here."""
    queue.add_tool("scontrol", "printf '%s\\n' one two")
    with contextlib.closing(Bridge()) as bridge:
        queue.namespace = SimpleNamespace(prefix=bridge.client_prefix)
        for name in ("one", "two"):
            _, prefix = bridge.add_machine()
            (queue.folder / f"prefix-{name}").write_text(" ".join(prefix))
        assert "It has: eth0 (10.0.0.1)" in queue.run(SHORT, "--interface=ib0", code=2).errors
        queue.run(SHORT, HALO_INTERFACE="eth0")
    assert queue.held_by("latest") == result_of(SHORT)


def test_a_job_whose_nodes_cannot_start_says_why(queue):
    queue.add_tool("srun", "echo 'srun: error: Unable to create step' >&2; exit 1")
    assert "Unable to create step" in queue.run(SHORT, code=1).errors


@pytest.mark.parametrize("words", [["--cluster=other.toml"], ["--via=host:7400"], ["--hosts=a,a"]])
def test_a_job_makes_its_own_cluster(queue, words):
    queue.run(SHORT, *words, code=2)
    assert not queue.results.exists()


@pytest.mark.parametrize("code", [1, 2], ids=["after_a_crash", "within_the_process"])
def test_a_node_that_has_run_keeps_its_data_if_a_later_start_is_refused(tmp_path, code):
    """As when the shared disk with the cluster's file fails for a moment."""
    address = f"127.0.0.2:{free_port()}"
    no_fixed_ports = ("--etcd-client-port=0", "--etcd-peer-port=0")
    halo("cluster", "init", address, *no_fixed_ports, "--out", tmp_path / "cluster.toml")
    (tmp_path / "addresses").write_text(f"one {address}\n")
    (tmp_path / "RESCUE.txt").touch()
    (tmp_path / "bin").mkdir()
    program = Path(shutil.copy(HALO, tmp_path / "bin"))
    (tmp_path / "bin" / "etcd").symlink_to(
        HALO.with_name("etcd")
    )  # so the first node runs until it is killed
    (tool := tmp_path / "tool").write_text(
        f"#!/bin/bash\necho >>{tmp_path}/starts\ncase $(wc -l <{tmp_path}/starts) in\n"
        f'1) mkdir -p "$5/vault"; touch "$5/vault/shard"; exit {code} ;;\n'
        f"2) exit 2 ;; *) touch {tmp_path}/third; exec sleep 600 ;; esac\n"
    )
    tool.chmod(0o755)
    (tmp_path / "lib").symlink_to(HALO.parents[1] / "lib")
    words = ("job-node", tmp_path, "--scratch", tmp_path, "--machine=one")
    with Process(*words, program=program) as task:
        (node,) = wait_until(
            lambda: [pid for pid, command in processes_using(tmp_path).items() if " node " in command],
            "the first start",
        )
        tool.rename(program)
        os.kill(node, signal.SIGKILL)
        wait_until(lambda: task.popen.poll() is not None or (tmp_path / "third").exists(), "a third start")
        task.popen.terminate()
        task.finish()
    assert list(tmp_path.glob("halo-*/vault/shard"))


def test_a_job_goes_on_if_its_cluster_starts_just_after_the_submission_gave_up(queue):
    queue.add_tool("srun", f"until [[ -e go ]]; do sleep 0.1; done\n{SRUN}")
    with queue.start(SHORT, "--timeout=5") as job:
        wait_until(lambda: "submitted again" in job.errors, "the submission to give up")
        (queue.folder / "go").touch()
        job.finish()
    assert queue.held_by("latest") == result_of(SHORT)


@pytest.mark.long
def test_a_job_goes_on_without_a_keeper_that_never_starts(queue):
    queue.run(SHORT, "--timeout=20", ABSENT="127.0.0.3")
    assert queue.held_by("latest") == result_of(SHORT)


@pytest.mark.long
@pytest.mark.parametrize("machines", [2, 4])
def test_a_job_that_has_lost_half_its_machines_archives_at_the_signal(queue, machines):
    queue.set_machines(machines)
    options = ("--save-every=20", f"--copies={machines // 2 + 1}", f"--nodes={machines}", "--json")
    with queue.start(ENDLESS, *options) as job:
        first = int(wait_until(queue.latest, "an archive").removeprefix("step-"))
        wait_until(lambda: last_announced(job) > first, "a further save")
        announced = last_announced(job)
        for machine in range(machines // 2, machines):
            queue.destroy(f"127.0.0.{machine + 2}")
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    assert queue.require_right_latest(SHORT) >= announced
