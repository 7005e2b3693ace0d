"""Drives the real program, as a script would: through its arguments, events and exit code."""

import functools
import json
import os
import socket
import subprocess
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / os.environ.get("HALO_BUILD", "build")
HALO = BUILD / "bin" / "halo"
# Debian packages that scripts/test does not install, for their services.
UNPACKED = ROOT / "build" / "unpacked"
PATIENCE_S = 300  # only ends a test that hangs; no test depends on speed
# Without these rights root too is bound by a file's mode.
BOUND_BY_MODES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []


def plugin_for_tests(name):
    """A model of tests/models."""
    return BUILD / "lib" / "halo" / "test_models" / f"{name}.so"


@dataclass(frozen=True)
class Scenario:
    """All that decides a result. `settings` is KEY=VALUE words."""

    model: str | Path
    steps: int
    settings: str = ""
    seed: int = 1

    def arguments(self):
        settings = [f"--set={setting}" for setting in self.settings.split()]
        return [self.model, "--seed", self.seed, "--steps", self.steps, *settings]

    def __str__(self):
        return "-".join([Path(self.model).stem, *self.settings.split()])


@dataclass
class Outcome:
    code: int | None = None
    lines: list[str] = field(default_factory=list)
    errors: str = ""

    @property
    def output(self):
        return "".join(self.lines)

    def events(self, kind=None):
        return [event for event in map(json.loads, self.lines[:]) if kind in (None, event["event"])]

    @property
    def done(self):
        (event,) = self.events("done")
        return event


class Process(Outcome):
    """A halo command in the background. Use it in `with`, which kills it if it is still there."""

    def __init__(self, *arguments, env=None, cwd=None, program=HALO, prefix=()):
        super().__init__()
        self.command = [str(word) for word in (*prefix, program, *arguments)]
        self.popen = subprocess.Popen(
            self.command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
            env=os.environ | (env or {}),
            cwd=cwd,
            start_new_session=True,
        )
        self._readers = [threading.Thread(target=read) for read in (self._read_output, self._read_errors)]
        for reader in self._readers:
            reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.popen.kill()
        self.finish(code=None)

    def _read_output(self):
        with self.popen.stdout as stream:
            for line in stream:
                self.lines.append(line)

    def _read_errors(self):
        with self.popen.stderr as stream:
            for line in stream:
                self.errors += line

    def wait_for(self, kind, test=lambda event: True):
        """The first event of this kind that passes the test, whether it has come already or is to come."""

        def look():
            ended = not self._readers[0].is_alive()
            event = next(filter(test, self.events(kind)), None)
            assert event or not ended, f"it ended without such a `{kind}` event:\n{self.errors}"
            return event

        return wait_until(look, f"a `{kind}` event")

    def node_pid(self, node):
        """Of the latest process for that node."""
        return [event["pid"] for event in self.events("node") if event["node"] == node][-1]

    def finish(self, code=0):
        """Waits for the end, and checks the exit code unless `code` is None."""
        self.code = self.popen.wait(PATIENCE_S)
        for reader in self._readers:
            reader.join()
        command = " ".join(self.command).encode(errors="replace").decode()  # a report must be UTF-8
        assert code in (None, self.code), f"{command} exited with {self.code}:\n{self.errors}"
        return self


def halo(*arguments, code=0, **options):
    """Runs a command to its end."""
    with Process(*arguments, **options) as process:
        return process.finish(code)


def start_run(scenario, folder, *arguments, **options):
    """One thread a node unless told otherwise, since many tests share the machine."""
    threads = [] if "--threads" in arguments else ["--threads", 1]
    return Process("run", *scenario.arguments(), "--dir", folder, "--json", *threads, *arguments, **options)


def run(scenario, folder, *arguments, code=0, **options):
    with start_run(scenario, folder, *arguments, **options) as process:
        return process.finish(code)


@functools.cache
def reference(scenario, save_every=0):
    return halo("reference", *scenario.arguments(), "--save-every", save_every, "--json")


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def wait_until(look, what):
    """Returns the first true value of look()."""
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return found


def processes_using(folder):
    """The command lines, by process id, of the living processes that name something in the folder."""
    found = {}
    for file in (Path("/proc", name, "cmdline") for name in os.listdir("/proc") if name.isdigit()):
        try:
            command = file.read_bytes().decode(errors="replace").replace("\0", " ")
        except OSError:
            continue
        if f"{folder}/" in command:
            found[int(file.parent.name)] = command
    return found
