"""A real Slurm whose nodes are loopback addresses of this machine. Nothing is installed."""

import contextlib
import getpass
import os
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

from harness import HALO, UNPACKED, free_port, wait_until

PROGRAMS = UNPACKED / "usr" / "sbin"
PLUGINS = UNPACKED / "usr" / "lib" / "x86_64-linux-gnu" / "slurm-wlm"
SETTINGS = """
ClusterName=test
SlurmctldHost={machine}(127.0.0.1)
SlurmctldPort={port}
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge
PluginDir={plugins}
StateSaveLocation={folder}/state
SlurmdSpoolDir={spool}/%n
SlurmctldPidFile={folder}/controller.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
MpiDefault=none
MailProg=/bin/true
ReturnToService=2
MessageTimeout=60
PartitionName=all Nodes=ALL Default=YES
"""


class Slurm(contextlib.ExitStack):
    """Use it in `with`."""

    def __init__(self, folder, hosts, *settings):
        super().__init__()
        self.folder, self.hosts, self.settings = folder, hosts, settings
        self.env = os.environ | {"SLURM_CONF": str(folder / "slurm.conf"), "LD_LIBRARY_PATH": str(PLUGINS)}
        self.env["PATH"] = f"{HALO.parent}:{UNPACKED}/usr/bin:{os.environ['PATH']}"

    def start(self):
        folder = self.folder
        folder.mkdir(parents=True)
        names = {"machine": socket.gethostname().split(".")[0], "user": getpass.getuser()}
        names["spool"] = self.enter_context(tempfile.TemporaryDirectory())  # a socket's path must be short
        settings = SETTINGS.format(folder=folder, plugins=PLUGINS, port=free_port(), **names)
        nodes = [f"NodeName={host} NodeAddr={host} Port={free_port()} CPUs=2\n" for host in self.hosts]
        (folder / "slurm.conf").write_text("".join(nodes) + settings + "\n".join(self.settings))

        self.command(PROGRAMS / "mungekey", f"--keyfile={folder}/key")
        files = [f"--{kind}-file={folder}/{kind}" for kind in ("key", "pid", "seed")]
        self._daemon("munged", "--foreground", "--force", f"--socket={folder}/munge", *files)
        wait_until((folder / "munge").exists, "munged")
        self._daemon("slurmctld-wlm", "-D")
        # slurmd gives slurmstepd an environment of its own.
        step_daemon = folder / "slurmstepd"
        step_daemon.write_text(f'#!/bin/sh\nLD_LIBRARY_PATH={PLUGINS} exec {PROGRAMS}/slurmstepd-wlm "$@"\n')
        step_daemon.chmod(0o755)
        self._nodes = {
            host: self._daemon("slurmd-wlm", "-D", "-N", host, "-d", step_daemon) for host in self.hosts
        }
        self.callback(self._end_jobs)
        wait_until(
            lambda: self.command("sinfo", "-h", "-pall", "-o%T %D") == f"idle {len(self.hosts)}",
            "Slurm's nodes",
        )

    def _daemon(self, name, *arguments):
        with (self.folder / f"{name}.log").open("a") as log:
            daemon = subprocess.Popen([PROGRAMS / name, *arguments], env=self.env, stdout=log, stderr=log)
        self.callback(daemon.wait)
        self.callback(daemon.terminate)
        return daemon

    def destroy(self, host):
        """As at a power cut: none of that machine's processes is left to tell of it."""
        marks = {f"SLURMD_NODENAME={host}".encode(), f"SLURM_CONF={self.env['SLURM_CONF']}".encode()}
        victims = {self._nodes[host].pid}
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if marks <= set((process / "environ").read_bytes().split(b"\0")):
                    parent = (process / "stat").read_text().rpartition(")")[2].split()[1]
                    is_step_daemon = Path("/proc", parent, "comm").read_text().startswith("slurmstepd")
                    victims |= {int(process.name), *([int(parent)] if is_step_daemon else [])}
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in victims:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
        self.command("scontrol", "update", f"NodeName={host}", "State=DOWN", "Reason=destroyed")

    def _end_jobs(self):
        self.command("scancel", f"--user={getpass.getuser()}")
        self.wait_until_idle()

    def command(self, *words):
        words = [str(word) for word in words]
        return subprocess.check_output(words, env=self.env, cwd=self.folder, text=True).strip()

    def wait_until_idle(self):
        wait_until(lambda: not self.command("squeue", "-h"), "the jobs to end")
