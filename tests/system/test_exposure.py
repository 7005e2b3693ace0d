"""What SECURITY.md says of files' modes, of a local run's ports, of the live page, and of imports."""

import http.client
import ipaddress
import json
import re
import socket
import stat
import subprocess

import h5py
import numpy as np
import pytest

from harness import Process, Scenario, free_port, halo, processes_using, run, start_run, wait_until
from viewers import Served

ENDLESS = Scenario("spheres", 10**9, "side=12")
PERMISSIVE = ["sh", "-c", 'umask 0; exec "$@"', "sh"]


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
    halo("cluster", "init", "a", "b", "c", "--out", tmp_path / "cluster.toml", prefix=PERMISSIVE)
    assert is_private(tmp_path / "keys/cluster.key")
    assert [file for file in tmp_path.rglob("*") if file.stat().st_mode & 0o022] == []


def test_only_ordinary_outputs_follow_the_umask(tmp_path):
    rows, out = tmp_path / "rows", tmp_path / "out"
    words = Scenario("spheres", 2, "side=6").arguments()
    halo("reference", *words, "--frames=every=1", "--record-to", rows, prefix=PERMISSIVE)
    assert [file for file in (rows, *rows.rglob("*")) if not is_private(file)] == []
    halo("export", rows, "--table=frames", "--format=csv", "--out", out / "a.csv", prefix=PERMISSIVE)
    halo("new", out / "a.cpp", prefix=PERMISSIVE)
    assert [stat.S_IMODE(file.stat().st_mode) for file in (out, *out.iterdir())] == [0o777, 0o666, 0o666]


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
                    connection.request(method, path, body="{}", headers=served.credentials)
                    assert connection.getresponse().status >= 400, f"{method} {path}"
                    connection.close()
        (status,) = json.loads(halo("status", run_dir, "--json").output)["runs"]
        assert status["phase"] == "RUN_ACTIVE"


def test_only_its_owner_can_read_saved_data_whatever_the_umask(run_dir):
    run(Scenario("spheres", 3, "side=12"), run_dir, "--nodes=2", prefix=PERMISSIVE)
    halo("archive", run_dir, "--out", run_dir / "archive", prefix=PERMISSIVE)
    files = [run_dir, *run_dir.rglob("*")]
    assert {"vault", "keeper", "archive"} <= {file.name for file in files}
    assert [file for file in files if not is_private(file)] == []


def test_only_its_owner_can_read_etcds_files_which_last_only_while_the_run_does(run_dir):
    endless = Scenario("spheres", 10**9, "side=12")
    with start_run(endless, run_dir, "--nodes=2", "--save-every=0", prefix=PERMISSIVE) as process:
        process.wait_for("progress")
        files = [file for folder in run_dir.rglob("etcd") for file in (folder, *folder.rglob("*"))]
        assert any(file.suffix == ".wal" for file in files)
        assert [file for file in files if not is_private(file)] == []


def test_etcds_sockets_are_private_also_if_the_data_folder_can_have_none(run_dir, tmp_path, odd_disk):
    (scratch := tmp_path / "scratch").mkdir()
    env = odd_disk("no_sockets", str(run_dir)) | {"TMPDIR": str(scratch)}
    with start_run(ENDLESS, run_dir, "--nodes=2", "--save-every=50", env=env, prefix=PERMISSIVE) as process:
        process.wait_for("saved")
        assert [file for file in run_dir.rglob("*:*") if file.is_socket()] == []
        sockets = list(scratch.glob("*/*:*"))
        assert sockets and all(is_private(file.parent) for file in sockets)
        assert any(run_dir.glob("nodes/*/keeper/etcd/data/member"))


def test_a_node_keeps_its_data_private_and_closes_folders_that_were_open(tmp_path):
    host = f"127.0.0.1:{free_port()}"
    halo("cluster", "init", host, "--out", tmp_path / "cluster.toml")
    data = tmp_path / "data"
    (data / "vault").mkdir(parents=True)
    (data / "vault").chmod(0o755)
    options = ["--cluster", tmp_path / "cluster.toml", "--data", data, "--address", host, "--solo"]
    with Process("node", *options, prefix=PERMISSIVE) as node:
        wait_until(
            lambda: "listening" in node.errors and any((data / "keeper").glob("*")), "the keeper's state"
        )
    assert not (data / "vault").stat().st_mode & stat.S_IRWXO
    assert [file for file in data.rglob("*") if file.name != "vault" and not is_private(file)] == []


MEBIBYTE = b"a" * (1 << 20)
ENDLESS_REQUESTS = {
    "chunks": (
        b"POST /news HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
        b"100000\r\n" + MEBIBYTE + b"\r\n",
    ),
    "no length": (b"PUT /news HTTP/1.1\r\n\r\n", MEBIBYTE),
    "first line": (b"GET /", MEBIBYTE),
    "one header": (b"GET /news HTTP/1.1\r\nCookie: ", MEBIBYTE),
    "many headers": (b"GET /news HTTP/1.1\r\n", (b"Cookie: " + b"a" * 1014 + b"\r\n") * 1024),
}


def test_a_stranger_cannot_fill_the_memory_of_the_live_page(run_dir, tmp_path):
    def peak_mebibytes(pid):
        with open(f"/proc/{pid}/status") as status:
            return int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) >> 10

    run(Scenario("spheres", 3, "side=12"), run_dir)
    token = "0123456789abcdef" * 2
    (tmp_path / "token").write_text(token)
    with Served(run_dir, "--token-file", tmp_path / "token") as served:
        before = peak_mebibytes(served.popen.pid)
        for name, (start, part) in ENDLESS_REQUESTS.items():
            with (
                socket.create_connection(("127.0.0.1", served.port)) as stranger,
                pytest.raises(ConnectionError),
            ):
                stranger.sendall(start)
                for _ in range(200):
                    stranger.sendall(part)
            assert peak_mebibytes(served.popen.pid) < before + 50, name
        assert served.get("/news", Range="bytes=" + ",".join(["0-"] * 2600))[0] >= 400
        assert served.get("/news", Authorization=f"Bearer {token}")[0] == 200


@pytest.mark.parametrize("way", ["storage", "virtual", "link", "group link", "soft link"])
def test_an_import_reads_no_other_file(way, tmp_path):
    secret = np.full((1, 56), 7, np.uint32)
    (tmp_path / "secret").write_bytes(secret.tobytes())
    other = str(tmp_path / "secret.h5")
    with h5py.File(other, "w") as file:
        file["Sphere/words"] = secret
        file["Sphere/position"] = [[1.0, 1.0, 1.0]]
    with h5py.File(tmp_path / "cells.h5", "w") as file:
        if way == "group link":
            file["agents"] = h5py.ExternalLink(other, "/")
        else:
            spheres = file.create_group("agents/Sphere")
            spheres["position"] = [[1.0, 1.0, 1.0]]
        if way == "storage":
            spheres.create_dataset("words", (1, 56), np.uint32, external=[(tmp_path / "secret", 0, 224)])
        elif way == "virtual":
            layout = h5py.VirtualLayout((1, 56), np.uint32)
            layout[:] = h5py.VirtualSource(other, "Sphere/words", (1, 56))
            spheres.create_virtual_dataset("words", layout)
        elif way == "link":
            spheres["words"] = h5py.ExternalLink(other, "/Sphere/words")
        elif way == "soft link":
            file["door"] = h5py.ExternalLink(other, "/Sphere")
            spheres["words"] = h5py.SoftLink("/door/words")
    arguments = [*Scenario("spheres", 1, "side=12").arguments(), "--import", tmp_path / "cells.h5"]
    assert "reads no other file" in halo("reference", *arguments, code=2).errors
