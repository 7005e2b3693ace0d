"""Where the machines of a test cluster are: in network namespaces if we may make them, else on loopback."""

import functools
import os
import random
import subprocess

import pytest


@functools.cache
def may_make_namespaces():
    command = ["unshare", "--net", "--mount", "true"]
    return os.geteuid() == 0 and subprocess.run(command, capture_output=True).returncode == 0


needs_root = pytest.mark.skipif(not may_make_namespaces(), reason="network and mount namespaces need root")


class Namespace:
    """A network and mount namespace with no name. It vanishes with the test, however that ends."""

    def __init__(self):
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", "ip link set lo up; echo; read _"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._holder.stdout.readline()
        self.pid = self._holder.pid
        self.prefix = ("nsenter", f"--target={self.pid}", "--net", "--mount")

    def run(self, script):
        subprocess.run([*self.prefix, "sh", "-ec", script], check=True)

    def close(self):
        self._holder.communicate()


class Bridge:
    """Each machine has a namespace of its own. Clients sit on the bridge between them."""

    def __init__(self):
        self._hub = Namespace()
        self._hub.run(
            "ip link add name hub type bridge; ip addr add 10.0.0.254/24 dev hub; ip link set hub up"
        )
        self.client_prefix = self._hub.prefix
        self._machines = {}

    def add_machine(self):
        """Returns its host, and the words that run a command there."""
        number = len(self._machines) + 1
        host = f"10.0.0.{number}"
        machine = self._machines[host] = Namespace()
        self._hub.run(
            f"ip link add name port{number} type veth peer name eth0 netns {machine.pid};"
            f"ip link set port{number} master hub up"
        )
        machine.run(
            f"ip addr add {host}/24 dev eth0; ip link set eth0 up; nft add table ip faults;"
            "nft add chain ip faults in '{ type filter hook input priority 0; }'"
        )
        return host, machine.prefix

    def filter(self, host, rule):
        """Adds an nftables rule for what arrives at `host` from elsewhere."""
        self._machines[host].run(f"nft add rule ip faults in iif eth0 {rule}")

    def set_packet_size(self, size):
        """On the whole network. No offload joins packets, so a filter sees them as a switch would."""
        ports = [f"port{number + 1}" for number in range(len(self._machines))]
        limits = f"mtu {size} gso_max_segs 1"
        self._hub.run(";".join(f"ip link set {device} {limits}" for device in [*ports, "hub"]))
        for machine in self._machines.values():
            machine.run(f"ip link set eth0 {limits}")

    def plug(self, host, plugged):
        self._machines[host].run(f"ip link set eth0 {'up' if plugged else 'down'}")

    def heal(self):
        for machine in self._machines.values():
            machine.run("nft flush chain ip faults in")

    def close(self):
        for namespace in (self._hub, *self._machines.values()):
            namespace.close()


class Loopback:
    """Each machine has an address of its own, in a range that no other test is likely to draw."""

    client_prefix = ()

    def __init__(self):
        draw = random.SystemRandom()
        self._range = f"127.{draw.randrange(1, 255)}.{draw.randrange(256)}"
        self._count = 0

    def add_machine(self):
        self._count += 1
        return f"{self._range}.{self._count}", ()

    def plug(self, host, plugged):
        """Loopback has no cable, so here a machine without power still closes its connections."""

    def close(self):
        pass
