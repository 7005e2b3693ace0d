"""The files of share/halo/cluster, with the real Slurm, Open MPI and systemd-analyze."""

import dataclasses
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import (
    HALO,
    Process,
    Scenario,
    free_port,
    halo,
    plugin_for_tests,
    processes_using,
    reference,
    wait_until,
)
from slurm import Slurm

EXAMPLES = HALO.parents[1] / "share" / "halo" / "cluster"
HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
ENDLESS = Scenario("jumpers", 10**9, "side=12 jump=5")


@pytest.fixture
def scratch(run_dir):
    """The nodes' local disk."""
    (run_dir / "scratch").mkdir(parents=True)
    return run_dir / "scratch"


@pytest.fixture
def slurm(run_dir, scratch):
    with Slurm(run_dir / "slurm", HOSTS) as slurm:
        slurm.env |= {"HALO_PORT": str(free_port()), "HALO_SCRATCH": str(scratch)}
        slurm.start()
        yield slurm


def last_saved_in(output):
    return max(map(int, re.findall(r"^Saved step (\d+)", output, re.MULTILINE)), default=0)


def step_of_right_archive(archive):
    (verdict,) = halo("verify", archive, "--json").events("verified")
    assert verdict["digest"] == reference(dataclasses.replace(ENDLESS, steps=verdict["step"])).done["digest"]
    return verdict["step"]


@pytest.mark.long
def test_a_requeued_slurm_job_archives_what_it_has_announced(run_dir, scratch, slurm):
    results = run_dir / "results"
    words = (EXAMPLES / "job.sbatch", results, *ENDLESS.arguments(), "--save-every=100", "--threads=1")
    job = slurm.command("sbatch", "--parsable", "--nodes=3", "--ntasks=6", *words, "--archive-every=9999")
    output = slurm.folder / f"slurm-{job}.out"
    wait_until((results / "latest").exists, "the first archive")
    first = step_of_right_archive(results / "latest")
    wait_until(lambda: last_saved_in(output.read_text()) > first, "a further save")
    nodes = {pid: command for pid, command in processes_using(scratch).items() if " node " in command}
    for pid, command in nodes.items():
        (machine,) = re.findall("SLURMD_NODENAME=([^\0]*)", Path(f"/proc/{pid}/environ").read_text())
        assert f"--machine {machine} " in command
    assert len(nodes) == 3
    announced = last_saved_in(output.read_text())
    slurm.command("scontrol", "requeuehold", job)
    wait_until(lambda: slurm.command("squeue", "-h", "-o%T") == "PENDING", "the job to end")
    assert step_of_right_archive(results / "latest") >= announced, output.read_text()
    assert list(scratch.iterdir()) == []


@pytest.mark.long
@pytest.mark.parametrize(
    ("mode", "options", "own_script"),
    [
        ("CANCEL", [], None),
        ("REQUEUE", [], None),
        ("REQUEUE", [], 'halo job "$@"'),
        ("REQUEUE", ["--signal=USR2"], None),
        ("REQUEUE", ["--signal=B:USR1"], None),
    ],
)
def test_a_preempted_slurm_job_archives_in_its_grace_time(run_dir, scratch, mode, options, own_script):
    results, script = run_dir / "results", EXAMPLES / "job.sbatch"
    if own_script:
        (script := run_dir / "own.sbatch").write_text(f"#!/bin/bash\n{own_script}\necho over\n")
    settings = ("KillWait=1", "PreemptType=preempt/partition_prio", f"PreemptMode={mode}")
    cheap = "PartitionName=cheap Nodes=ALL PriorityTier=0 GraceTime=40"
    with Slurm(
        run_dir / "slurm", HOSTS, *settings, "SlurmctldParameters=preempt_send_user_signal", cheap
    ) as slurm:
        slurm.env |= {"HALO_PORT": str(free_port()), "HALO_SCRATCH": str(scratch)}
        slurm.start()
        words = (
            script,
            results,
            *ENDLESS.arguments(),
            "--save-every=100",
            "--threads=1",
            "--archive-every=9999",
        )
        job = slurm.command("sbatch", "--parsable", "--nodes=3", "--exclusive", "-pcheap", *options, *words)
        output = slurm.folder / f"slurm-{job}.out"

        def state():
            return slurm.command("squeue", "-h", "-tall", "-j", job, "-o%T")

        wait_until((results / "latest").exists, "the first archive")
        first = step_of_right_archive(results / "latest")
        announced = wait_until(lambda: (step := last_saved_in(output.read_text())) > first and step, "a save")
        slurm.command("sbatch", "--nodes=3", "--exclusive", "--wrap=true")
        wait_until(lambda: "waits for Slurm" in output.read_text(), "the last archive")
        assert state() == "RUNNING"
        assert step_of_right_archive(results / "latest") >= announced
        assert list(scratch.iterdir()) == []
        wait_until(lambda: state() not in ("RUNNING", "COMPLETING"), "the preemption")
        assert state() == {"CANCEL": "PREEMPTED", "REQUEUE": "PENDING"}[mode]
        if mode == "REQUEUE":
            reached = step_of_right_archive(results / "latest")
            # Slurm kills a job that starts again in the second in which it has ended.
            slurm.command("scontrol", "update", f"JobId={job}", "StartTime=now+5")
            wait_until(lambda: (results / "latest").readlink().name != f"step-{reached}", "the second start")
            assert last_saved_in(output.read_text()) >= reached + 1


@pytest.mark.long
@pytest.mark.parametrize(("option", "state"), [("--requeue", "PENDING"), ("--no-requeue", "")])
def test_a_slurm_job_does_not_step_on_unarchived_without_its_first_machine(
    run_dir, scratch, slurm, option, state
):
    results = run_dir / "results"
    words = (EXAMPLES / "job.sbatch", results, *ENDLESS.arguments(), "--save-every=100", "--threads=1")
    slurm.command("sbatch", "--nodes=3", option, *words)
    wait_until((results / "latest").exists, "the first archive")
    slurm.destroy(slurm.command("squeue", "-h", "-o%B"))
    wait_until(lambda: slurm.command("squeue", "-h", "-o%T") == state, "the job to give up its machines")
    wait_until(lambda: not processes_using(scratch), "the nodes to end")
    assert step_of_right_archive(results / "latest") >= 100
    assert len(list(scratch.iterdir())) == 3


@pytest.mark.long
def test_a_heterogeneous_slurm_job_has_one_node_on_each_machine(run_dir, scratch):
    results, script = run_dir / "results", run_dir / "two.sbatch"
    script.write_text(
        '#!/bin/bash\n#SBATCH -N2 --exclusive\n#SBATCH hetjob\n#SBATCH -N1\nexec halo job "$@"\n'
    )
    settings = (
        "SchedulerParameters=bf_interval=2",
        "SelectType=select/cons_tres",
        "SelectTypeParameters=CR_Core",
    )
    with Slurm(run_dir / "slurm", HOSTS, *settings) as slurm:
        slurm.env |= {"HALO_PORT": str(free_port()), "HALO_SCRATCH": str(scratch)}
        slurm.start()
        job = slurm.command(
            "sbatch",
            "--parsable",
            script,
            results,
            *ENDLESS.arguments(),
            "--save-every=100",
            "--threads=1",
            "--nodes=3",
        )
        wait_until((results / "latest").exists, "the first archive")
        nodes = " ".join(command for command in processes_using(scratch).values() if " node " in command)
        assert sorted(re.findall(r"--machine (\S+)", nodes)) == HOSTS
        slurm.command("scancel", "--signal=USR1", job)
        slurm.wait_until_idle()
    assert step_of_right_archive(results / "latest") >= 100
    assert list(scratch.iterdir()) == []


@pytest.mark.long
def test_a_slurm_job_with_a_short_time_limit_steps_and_archives(run_dir, slurm):
    words = (EXAMPLES / "job.sbatch", run_dir / "results", *ENDLESS.arguments(), "--threads=1")
    job = slurm.command("sbatch", "--parsable", "--nodes=3", "--time=2", *words)
    slurm.wait_until_idle()
    record = slurm.command("scontrol", "show", "job", job)
    assert "JobState=COMPLETED" in record
    assert "RunTime=00:00:" not in record
    assert "Out of time at step" in (slurm.folder / f"slurm-{job}.out").read_text()


@pytest.mark.long
def test_a_slurm_job_archives_before_its_time_limit_and_the_next_goes_on(run_dir, scratch):
    results = run_dir / "results"

    def run_job(scenario, nodes):
        # Slurm may send the signal up to a minute early.
        limits = [f"--nodes={nodes}", "--time=3", "--signal=B:USR1@100"]
        job = slurm.command(
            "sbatch", "--parsable", *limits, EXAMPLES / "job.sbatch", results, *scenario.arguments()
        )
        slurm.wait_until_idle()
        output = (slurm.folder / f"slurm-{job}.out").read_text()
        assert "JobState=COMPLETED" in slurm.command("scontrol", "show", "job", job), output
        assert list(scratch.iterdir()) == []
        return output

    with Slurm(run_dir / "slurm", HOSTS) as slurm:
        slurm.env |= {"HALO_PORT": str(free_port()), "HALO_SCRATCH": str(scratch)}
        slurm.start()
        assert "Out of time" in run_job(ENDLESS, nodes=3)
        reached = int((results / "latest").readlink().name.removeprefix("step-"))
        assert reached > 0
        whole = dataclasses.replace(ENDLESS, steps=reached + 100)
        assert reference(whole).done["digest"] in run_job(whole, nodes=2)
    assert (results / "latest").readlink().name == f"step-{whole.steps}"
    halo("verify", results / "latest")


@pytest.mark.long
def test_a_second_slurm_job_leaves_a_run_that_has_ended_on_its_condition(run_dir, scratch):
    results = run_dir / "results"
    scenario = Scenario(plugin_for_tests("treatment"), 400)
    with Slurm(run_dir / "slurm", HOSTS) as slurm:
        slurm.env |= {"HALO_PORT": str(free_port()), "HALO_SCRATCH": str(scratch)}
        slurm.start()
        job = ("sbatch", "--parsable", "--nodes=3", EXAMPLES / "job.sbatch", results, *scenario.arguments())
        jobs = [slurm.command(*job) for _ in range(2)]
        slurm.wait_until_idle()
        assert all("JobState=COMPLETED" in slurm.command("scontrol", "show", "job", job) for job in jobs)
    last = f"step-{reference(scenario).done['step']}"
    assert [archive.name for archive in results.glob("step-*")] == [last] != ["step-400"]
    assert (results / "latest").readlink().name == last


@pytest.mark.long
def test_a_cluster_from_mpirun_outlives_a_killed_node_and_archives_at_ctrl_c(run_dir, scratch):
    no_ssh = run_dir / "rsh"
    no_ssh.write_text(f'#!/bin/sh\nexport OMPI_MCA_orte_tmpdir_base={run_dir}/$1\nshift\nexec sh -c "$*"\n')
    no_ssh.chmod(0o755)
    env = {
        "PATH": f"{HALO.parent}:{os.environ['PATH']}",
        "HALO_PORT": str(free_port()),
        "HALO_SCRATCH": str(scratch),
    }
    env |= {
        "OMPI_MCA_plm_rsh_agent": str(no_ssh),
        "OMPI_MCA_oob_tcp_if_include": "lo",
        "OMPI_MCA_rtc": "^hwloc",
    }
    env |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    cluster = f"--cluster={run_dir}/job/cluster.toml"
    with Process(run_dir / "job", *HOSTS, program=EXAMPLES / "mpirun-cluster", env=env) as launcher:
        try:
            wait_until(lambda: launcher.lines, "the cluster file")
            with Process(
                "submit", *ENDLESS.arguments(), cluster, "--save-every=20", "--watch", "--json"
            ) as job:
                job.wait_for("saved")
                nodes = processes_using(scratch).items()
                os.kill(
                    next(pid for pid, command in nodes if f"--machine {HOSTS[2]}" in command), signal.SIGKILL
                )
                back_to = job.wait_for("recovery")["from_step"]
                saved = job.wait_for("saved", lambda event: event["step"] > back_to)
                wait_until(
                    lambda: halo("status", cluster).output.count("stepping") == 3, "the node to return"
                )
        finally:
            os.killpg(launcher.popen.pid, signal.SIGINT)
            launcher.finish(code=None)
    assert launcher.code == 0, launcher.errors
    (latest,) = run_dir.glob("job/run-*/latest")
    assert step_of_right_archive(latest) >= saved["step"]
    assert list(scratch.iterdir()) == []
    assert saved["digest"] == reference(dataclasses.replace(ENDLESS, steps=saved["step"])).done["digest"]
    wait_until(lambda: not processes_using(scratch), "the nodes to end")


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_the_unit(tmp_path):
    unit = tmp_path / "halo-node.service"
    unit.write_text((EXAMPLES / unit.name).read_text().replace("/opt/halo/bin/halo", str(HALO)))
    verdict = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert (verdict.returncode, unit.name in verdict.stderr) == (0, False), verdict.stderr
