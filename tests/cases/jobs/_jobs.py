"""Runs `halo job` with scripts in Slurm's place, in network, mount and process namespaces of its own."""

import contextlib
import itertools
import json
import math
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

HALO = Path(os.environ["HALO"])
HERE = Path(__file__).absolute().parent
CONTROL = "--control" in sys.argv
JUMPERS = ("jumpers", "--seed=1", "--set=side=12", "--set=jump=5")
ENDLESS = "--steps=1000000000"
SRUN = """while [[ $1 == --* ]]; do shift; done
for machine in $(scontrol); do
  [[ " $ABSENT " == *" $machine "* ]] ||
    { SLURMD_NODENAME=$machine $(cat "prefix-$machine" 2>/dev/null) "$@" --threads=1 & }
done
trap 'kill -USR1 $(jobs -p)' USR1
until wait; do :; done"""


def paced(ms, model=HERE / "paced.cpp"):
    """A small model whose steps take at least that long."""
    return (model, "--seed=1", f"--set=ms={ms}")


class NoCase(Exception):
    """The case could not be set up."""


def need(condition, what):
    if not condition:
        raise NoCase(what)


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def wait_for(what, condition, seconds=90):
    need(value := within(seconds, condition), f"waited in vain for {what}")
    return value


class Process:
    numbers = itertools.count()

    def __init__(self, *words, **env):
        number = next(self.numbers)
        self.files = Path(f"log-{number}.out").absolute(), Path(f"log-{number}.err").absolute()
        with self.files[0].open("w") as out, self.files[1].open("w") as err:
            self.popen = subprocess.Popen(
                [str(word) for word in words],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
                env=os.environ | env,
            )

    output = property(lambda self: self.files[0].read_text())
    errors = property(lambda self: self.files[1].read_text())
    code = property(lambda self: self.popen.poll())
    last_words = property(lambda self: " ".join(self.errors.split())[-300:])

    def events(self, name):
        lines = [
            json.loads(line)
            for line in self.output.split("\n")[:-1]
            if line.startswith(f'{{"event":"{name}"')
        ]
        return lines

    def told(self):
        return max((event["step"] for event in self.events("saved")), default=-1)

    def signal(self, number=signal.SIGUSR1):
        self.popen.send_signal(number)
        return self

    def ends(self, seconds):
        return within(seconds, lambda: self.code is not None)

    def finish(self, code=0, seconds=150):
        need(self.ends(seconds), f"{self.popen.args[1:3]} did not end: {self.last_words}")
        need(
            code is None or self.code == code,
            f"{self.popen.args[1:3]} ended with {self.code}: {self.last_words}",
        )
        return self


def halo(*words, code=0, **env):
    return Process(HALO, *words, **env).finish(code)


def add_tool(name, text):
    Path("tools/draft").write_text(f"#!/bin/bash\n{text}\n")
    Path("tools/draft").chmod(0o755)
    Path("tools/draft").rename(f"tools/{name}")


def set_machines(count):
    add_tool("scontrol", f"seq -f 127.0.0.%g 2 {count + 1}")
    return [f"127.0.0.{number + 2}" for number in range(count)]


_ids = itertools.count(1)


def start_job(*words, **env):
    return Process(HALO, "job", "results", *words, "--json", **{"SLURM_JOB_ID": str(next(_ids))} | env)


def run_job(*words, code=0, **env):
    return start_job(*words, **env).finish(code)


def latest(folder="results"):
    link = Path(folder, "latest")
    return int(link.readlink().name.split("-")[1]) if link.is_symlink() else None


def archives(folder="results"):
    return sorted(int(path.name.split("-")[1]) for path in Path(folder).glob("step-*"))


def stored():
    """The furthest step of which a scratch disk has a shard."""
    return max(int(path.name.split("-")[0]) for path in Path("scratch").glob("*/vault/*/[0-9]*.piece"))


def held_by(archive):
    """Step and digest, or None."""
    verdicts = halo("verify", archive, "--json", code=None).events("verified")
    return next(((one["step"], one["digest"]) for one in verdicts if one["intact"]), None)


def reference(*words):
    (done,) = halo("reference", *words, "--json").events("done")
    return done["step"], done["digest"]


def exported(source, *words):
    """The lines of an export, or None if it fails."""
    out = Path(f"export-{next(Process.numbers)}.csv")
    return (
        out.read_text().splitlines()
        if halo("export", source, *words, "--out", out, code=None).code == 0
        else None
    )


def table(source, name):
    return exported(source, "--table", name, "--format=csv")


def processes(word):
    """Of this namespace, which holds only what the script has started."""
    found = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (path / "cmdline").read_text().split("\0")
            if word in (Path(words[0]).name, *words[1:2]):
                names = [
                    one
                    for one in (path / "environ").read_text().split("\0")
                    if one.startswith("SLURMD_NODENAME=")
                ]
                found[int(path.name)] = names[0].split("=")[1] if names else ""
    return found


def send(number, *words, machines=None):
    for word in words:
        for pid, machine in processes(word).items():
            if machines is None or machine in machines:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)


def lose(*patterns, spare=lambda path: False):
    """Kills every node, and deletes these of their files. Their tasks start new nodes."""
    send(signal.SIGSTOP, "job-node")
    send(signal.SIGKILL, "node", "etcd")
    wait_for("the nodes to end", lambda: not processes("node") and not processes("etcd"))
    paths = [path for pattern in patterns for path in Path("scratch").glob(pattern) if not spare(path)]
    for path in paths:
        shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
    send(signal.SIGCONT, "job-node")
    return paths


def cut_power():
    for number in (signal.SIGSTOP, signal.SIGKILL):
        send(number, "job", "job-node", "node", "etcd")
    wait_for(
        "the end of all", lambda: not any(processes(word) for word in ("job", "job-node", "node", "etcd"))
    )


def start_job_to_kill():
    """Returns it, and a step that it has confirmed and not archived."""
    job = start_job(*JUMPERS, ENDLESS, "--save-every=20", "--archive-every=1000", "--nodes=3")
    wait_for("saves after an archive", lambda: latest() and job.told() > latest() + 40)
    told = job.told()
    wait_for("its note of that", lambda: noted() >= told)
    return job, told


def noted():
    """The step that the first job has last noted as told."""
    return int(Path("results/job-1-0/told").read_text())


def repeated_step(job, told, noted):
    """Waits for a save of the job's own. Returns a step that it has computed again though that was `told`, or
    told again though that was `noted` too; or else None.
    """

    def computed():
        lines = job.output.partition('{"event":"submitted"')[2].split("\n")[1:-1]
        return [json.loads(line)["step"] for line in lines if line.startswith('{"event":"saved"')]

    own = wait_for("a save", computed)[0]
    first = job.events("saved")[0]["step"]
    return own if own <= told else first if first < told or first <= min(told, noted) else None


def goes_on_from(told, noted=math.inf):
    """The verdict on the job after that one."""
    job = start_job(*JUMPERS, ENDLESS, "--save-every=20")
    first = repeated_step(job, told, noted)
    job.signal().finish()
    if first is not None:
        return f"BUG: step {told} was confirmed, but the next job has computed step {first} again"
    if held_by("results/latest") != reference(*JUMPERS, f"--steps={latest()}"):
        return "BUG: the next job's archive is wrong"
    return f"ok: the next job has gone on from beyond step {told}"


def rescue(note, out):
    """Gives the commands of a RESCUE.txt. Returns the last that was given."""
    node, *clients = (
        shlex.split(line) for line in Path(note).read_text().splitlines() if line.startswith("  halo ")
    )
    nodes = Process("srun", *node)
    for words in clients:
        client = Process(*(word.replace("FOLDER", str(out)) for word in words)).finish(None)
        if client.code != 0:
            break
    nodes.signal().ends(20)
    return client


def _inside(case):
    os.chdir(os.environ["JOBS_FOLDER"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name in ("tools", "scratch", "cache"):
        os.mkdir(name, 0o700)
    os.environ.setdefault("HALO_CACHE", f"{os.getcwd()}/cache")
    os.environ.update(
        PATH=f"{os.getcwd()}/tools:{HALO.parent}:{os.environ['PATH']}", HALO_SCRATCH=f"{os.getcwd()}/scratch"
    )
    add_tool("srun", SRUN)
    add_tool("squeue", "echo $SLURM_JOB_ID UNLIMITED UNLIMITED")
    set_machines(3)
    verdict = case()
    print(verdict)
    return int(verdict.startswith("BUG"))


def main(case, seconds=400):
    """`case` returns the line to print."""
    if "JOBS_FOLDER" in os.environ:
        try:
            code = _inside(case)
        except Exception:
            traceback.print_exc()
            code = 2
        sys.exit(code)
    with tempfile.TemporaryDirectory(prefix="job") as folder:
        words = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        words += [sys.executable, "-B", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
        env = os.environ | {"JOBS_FOLDER": folder, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
        try:
            code = subprocess.run(words, env=env, timeout=seconds).returncode
        except subprocess.TimeoutExpired:
            code = 2
            time.sleep(2)
    sys.exit(code)
