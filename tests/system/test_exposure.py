"""What SECURITY.md says of the key's file, of a local run's ports, and of the live page taking no orders."""

import http.client
import ipaddress
import json
import re
import stat
import subprocess

from harness import Scenario, halo, processes_using, start_run
from viewers import Served

ENDLESS = Scenario("spheres", 10**9, "side=12")


def listening_hosts(pids):
    sockets = subprocess.run(["ss", "-Hlntup"], check=True, capture_output=True, text=True).stdout
    return [
        ipaddress.ip_address(line.split()[4].rpartition(":")[0].strip("[]").replace("*", "::"))
        for line in sockets.splitlines()
        if any(int(pid) in pids for pid in re.findall(r"pid=(\d+)", line))
    ]


def is_private(file):
    return not file.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)


def test_only_its_owner_can_read_a_key_whatever_the_umask(tmp_path):
    permissive = ["sh", "-c", 'umask 0; exec "$@"', "sh"]
    halo("cluster", "init", "a", "b", "c", "--out", tmp_path / "cluster.toml", prefix=permissive)
    assert is_private(tmp_path / "keys/cluster.key")


def test_a_local_run_listens_on_loopback_only_and_keeps_its_key_private(run_dir):
    with start_run(ENDLESS, run_dir, "--nodes=3", "--save-every=50") as job:
        job.wait_for("saved")
        hosts = listening_hosts({job.popen.pid, *processes_using(run_dir)})
        assert len(hosts) > 3, "the nodes and etcd should all have been found"
        assert [host for host in hosts if not host.is_loopback] == []
        assert is_private(run_dir / "keys/cluster.key")


def test_the_live_page_takes_no_orders(run_dir):
    with start_run(ENDLESS, run_dir, "--nodes=2", "--save-every=50") as job:
        job.wait_for("saved")
        with Served(run_dir) as served:
            served.json("/news")
            for method in ("POST", "PUT", "PATCH", "DELETE"):
                for path in ("/", "/news", "/metrics", "/stop", "/resume", "/submit", "/forget", "/drain"):
                    connection = http.client.HTTPConnection("127.0.0.1", served.port)
                    connection.request(method, path, body="{}")
                    assert connection.getresponse().status >= 400, f"{method} {path}"
                    connection.close()
        (run,) = json.loads(halo("status", run_dir, "--json").output)["runs"]
        assert run["phase"] == "RUN_ACTIVE"
