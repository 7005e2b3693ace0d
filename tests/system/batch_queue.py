"""Runs job.sbatch in a namespace, with scripts in Slurm's place. test_launchers.py has the real one."""

import contextlib
import dataclasses
import itertools
import os
import signal
import subprocess
from pathlib import Path

from harness import HALO, Process, Scenario, halo, processes_using, reference, wait_until

JOB = HALO.parents[1] / "share" / "halo" / "cluster" / "job.sbatch"
SHORT = Scenario("jumpers", 10, "side=12 jump=5")
ENDLESS = dataclasses.replace(SHORT, steps=10**9)
# The tasks' ranks are in another order than the machines, as Slurm's may be.
SRUN = """echo "$*" >>srun-calls
while [[ $1 == --* ]]; do shift; done
rank=0
for machine in $(scontrol | tac); do
  [[ " $ABSENT " == *" $machine "* ]] ||
    { SLURMD_NODENAME=$machine SLURM_PROCID=$rank $(cat "prefix-$machine" 2>/dev/null) "$@" --threads=1 & }
  ((++rank))
done
trap 'kill -USR1 $(jobs -p)' USR1
until wait; do :; done"""


class Queue:
    def __init__(self, folder, namespace):
        self.folder, self.results, self.namespace = folder, folder / "results", namespace
        self.scratch = folder / "scratch"
        library = folder / "held_archives.so"
        self.held = folder / "held"  # see held_archives.c
        self.env = {"LD_PRELOAD": str(library), "HELD": str(self.held), "HALO_SCRATCH": str(self.scratch)}
        self.env["ASAN_OPTIONS"] = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
        self._ids = itertools.count(1)
        for part in (folder / "tools", self.scratch, self.held):
            part.mkdir(parents=True)
        source = Path(__file__).with_name("held_archives.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
        self.add_tool("srun", SRUN)
        self.add_tool("squeue", "echo $SLURM_JOB_ID UNLIMITED UNLIMITED")
        self.set_machines(3)

    def add_tool(self, name, text):
        (draft := self.folder / "tools" / "draft").write_text(f"#!/bin/bash\n{text}\n")
        draft.chmod(0o755)
        draft.rename(draft.with_name(name))

    def set_machines(self, count):
        self.add_tool("scontrol", f"seq -f 127.0.0.%g 2 {count + 1}")

    def process(self, *words, **env):
        """A command as the job's script would run it."""
        path = f"{self.folder}/tools:{HALO.parent}:{os.environ['PATH']}"
        prefix = (*self.namespace.prefix, f"--wd={self.folder}")
        return Process(*words, program="env", prefix=prefix, env=self.env | {"PATH": path} | env)

    def start(self, scenario, *options, **env):
        words = (JOB, self.results, *(scenario.arguments() if scenario else ()), *options)
        return self.process("bash", *words, **{"SLURM_JOB_ID": str(next(self._ids))} | env)

    def run(self, scenario, *options, code=0, **env):
        with self.start(scenario, *options, **env) as job:
            return job.finish(code)

    def node_processes(self, machine=""):
        """The tasks and their nodes, the tasks first."""
        nodes = [
            pid
            for pid, command in processes_using(self.scratch).items()
            if " node " in command and f"--machine {machine}" in command
        ]
        return [int(Path(f"/proc/{pid}/stat").read_text().split()[3]) for pid in nodes] + nodes

    def destroy(self, machine=""):
        for pid in self.node_processes(machine):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def wait_until_idle(self):
        wait_until(lambda: not processes_using(self.folder), "the nodes to end")

    def held_by(self, name):
        (verdict,) = halo("verify", self.results / name, "--json").events("verified")
        return verdict["step"], verdict["digest"]

    def archives(self):
        return sorted(path.name for path in self.results.glob("step-*"))

    def latest(self):
        link = self.results / "latest"
        return link.readlink().name if link.is_symlink() else None

    def require_right_latest(self, scenario):
        """Returns its step."""
        step, digest = self.held_by("latest")
        assert (step, digest) == result_of(dataclasses.replace(scenario, steps=step))
        return step


def result_of(scenario):
    return scenario.steps, reference(scenario).done["digest"]


def last_announced(job):
    """The last step that a job with --json has announced as saved, or -1."""
    return max((event["step"] for event in job.events("saved")), default=-1)
