"""Machines on one computer: each is a network namespace, an ext4 disk in memory, and a `halo node`.

This needs root, and expects mount, network and process namespaces of its own, which take everything with
them when they end. campaign.py makes those.
"""

import fcntl
import os
import signal
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

from lookout import wait_until

DISK_BYTES = 512 << 20
SHUT_DOWN_FILE_SYSTEM = 0x8004587D  # FS_IOC_SHUTDOWN
WITHOUT_FLUSHING = 2


def run(*words, text_in=None):
    subprocess.run([str(word) for word in words], input=text_in, text=True, check=True)


def make_switch(scratch):
    for folder in ("/run", scratch):
        run("mount", "-t", "tmpfs", "scratch", folder)
    run("ip", "link", "set", "dev", "lo", "up")
    run("ip", "link", "add", "name", "switch", "up", "type", "bridge")
    run("ip", "address", "add", "10.99.0.254/24", "dev", "switch")


class Disk:
    def __init__(self, folder):
        self.folder, self.image, self.backup = folder, folder.with_suffix(".ext4"), folder.with_suffix(".old")
        self._is_frozen = False
        folder.mkdir()
        self._format()

    def _format(self):
        with open(self.image, "wb") as image:
            image.truncate(DISK_BYTES)
        run("mkfs.ext4", "-q", "-m", "0", "-b", "4096", self.image)
        self._mount()

    def _mount(self):
        run("mount", "-o", "loop,discard,commit=600", self.image, self.folder)

    def _unmount(self):
        """It can stay busy for a moment after its node was killed."""
        if not wait_until(lambda: subprocess.call(["umount", "--quiet", self.folder]) == 0, 5, 0.02):
            raise OSError(f"something still uses {self.folder}")

    def cut_power(self):
        """Nothing that is not synced by now will ever be written. Call restore_power() next."""
        handle = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(handle, SHUT_DOWN_FILE_SYSTEM, struct.pack("I", WITHOUT_FLUSHING))
        os.close(handle)

    def restore_power(self):
        self._unmount()
        self._mount()

    def freeze(self):
        """Whoever writes to it then blocks, and cannot even be killed, until thaw()."""
        run("fsfreeze", "--freeze", self.folder)
        self._is_frozen = True

    def thaw(self):
        if self._is_frozen:
            run("fsfreeze", "--unfreeze", self.folder)
            self._is_frozen = False

    def wipe(self):
        self._unmount()
        self._format()

    def back_up(self):
        run("rm", "-rf", self.backup)
        run("cp", "-a", "--sparse=always", self.folder, self.backup)

    def roll_back(self):
        self.wipe()
        run("cp", "-a", "--sparse=always", f"{self.backup}/.", self.folder)
        run("sync", "--file-system", self.folder)

    def fill(self):
        """May be repeated, to take the room that the node has freed since."""
        with open(self.folder / "ballast", "ab") as ballast:
            for size in (64 << 20, 1 << 20, 4096):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, size)

    def make_room(self):
        (self.folder / "ballast").unlink(missing_ok=True)

    def files(self, below=""):
        paths = (Path(top, name) for top, _, names in os.walk(self.folder / "data" / below) for name in names)
        return sorted(path for path in paths if not path.is_socket())


def flip_a_bit(path, random):
    """Within the first megabyte, since etcd's files end in unused room. The file may have gone meanwhile."""
    with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
        if content := file.read(1 << 20).rstrip(b"\0"):
            place = random.randrange(len(content))
            os.pwrite(file.fileno(), bytes([content[place] ^ 1 << random.randrange(8)]), place)
            os.fsync(file.fileno())


class Machine:
    def __init__(self, index, halo, scratch, folder):
        self.name, self.ip = f"m{index}", f"10.99.0.{index + 1}"
        self.address = f"{self.ip}:7400"
        self.inside = ["nsenter", f"--net=/run/netns/{self.name}"]
        self.disk = Disk(scratch / self.name)
        self.process = None
        self._log = folder / f"{self.name}.log"
        self._command = [
            halo,
            "node",
            "--cluster",
            folder / "cluster.toml",
            "--data",
            self.disk.folder / "data",
        ]
        self._command += ["--address", self.address, "--machine", self.name, "--threads", str(1 + index % 2)]
        run("ip", "netns", "add", self.name)
        run(
            "ip", "link", "add", "name", self.name, "type", "veth", "peer", "name", "wire", "netns", self.name
        )
        run("ip", "link", "set", "dev", self.name, "master", "switch", "up")
        setup = f"link set dev lo up\nlink set dev wire up\naddress add {self.ip}/24 dev wire\n"
        run(*self.inside, "ip", "-batch", "-", text_in=setup)

    def start(self):
        if not self.process:
            with open(self._log, "a") as log:
                self.process = subprocess.Popen([*self.inside, *self._command], stdout=log, stderr=log)

    def children(self):
        """That is etcd, if this node runs it."""
        children = []
        with suppress(FileNotFoundError, ProcessLookupError):
            for thread in Path(f"/proc/{self.process.pid}/task").iterdir() if self.process else ():
                children += map(int, (thread / "children").read_text().split())
        return children

    def send(self, number, pids=None):
        if self.process:
            for pid in [self.process.pid, *self.children()] if pids is None else pids:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

    def kill(self):
        """Returns when none of its processes is left."""
        if self.process:
            self.send(signal.SIGSTOP)
            orphans = self.children()
            self.send(signal.SIGKILL)
            self.process.wait()
            self.process = None
            for pid in orphans:
                with suppress(ChildProcessError):
                    os.waitpid(pid, 0)  # they fall to this process, as the first of its namespace

    def drop(self, hook, condition):
        """Adds a rule for what comes in or goes out: `hook` is input or output."""
        device = "iif" if hook == "input" else "oif"
        chain = f"chain {hook} {{ type filter hook {hook} priority 0; {device} wire {condition} drop; }}"
        run(*self.inside, "nft", "-f", "-", text_in=f"table ip faults {{\n{chain}\n}}")

    def ignore(self, others):
        self.drop("input", f"ip saddr {{ {', '.join(other.ip for other in others)} }}")

    def reconnect(self):
        run(*self.inside, "nft", "flush", "ruleset")
