"""`halo doctor` finds what would stop a node, and `halo plan` comes close to what a run takes."""

import json
import shutil
import socket

import pytest

from harness import Process, Scenario, free_port, halo, start_run, wait_until


@pytest.fixture
def cluster_file(tmp_path):
    """Of one node that is not started."""
    address = f"127.0.0.1:{free_port()}"
    ports = ["--etcd-client-port=0", "--etcd-peer-port=0"]
    halo("cluster", "init", address, "--out", tmp_path / "cluster.toml", *ports)
    return tmp_path / "cluster.toml", address


def problems(*arguments, **options):
    outcome = halo("doctor", *arguments, code=None, **options)
    found = [line.split()[1] for line in outcome.lines if line.startswith("PROBLEM")]
    assert outcome.code == (1 if found else 0)
    return found


def test_the_doctor_names_what_is_wrong(cluster_file, tmp_path):
    file, address = cluster_file
    node = ["--cluster", file, "--data", tmp_path / "data"]
    assert problems(*node) == []
    assert not (tmp_path / "data").exists()
    assert problems(*node, env={"HALO_ETCD": "/bin/false"}) == ["etcd"]
    assert problems("--data", "/proc/halo") == ["disk"]
    assert problems("--cluster", tmp_path / "none.toml") == ["file"]
    with socket.socket() as squatter:
        squatter.bind(("127.0.0.1", int(address.split(":")[1])))
        assert problems(*node) == ["ports"]
    (tmp_path / "keys" / "cluster.key").write_text("damaged")
    assert problems(*node) == ["keys"]


def test_the_doctor_notices_the_keys_of_another_cluster(cluster_file, tmp_path):
    file, address = cluster_file
    node = ["--cluster", file, "--data", tmp_path / "data"]
    with Process("node", *node) as running:
        halo("status", file, "--timeout=280")
        assert problems(*node) == []
        halo("cluster", "init", address, "--out", tmp_path / "other" / "cluster.toml")
        shutil.copy(file, tmp_path / "other")
        assert problems("--cluster", tmp_path / "other" / "cluster.toml") == ["cluster"]
        assert running.popen.poll() is None


def plan(*arguments):
    return json.loads(halo("plan", *arguments, "--json").output)


def test_a_plan_is_close_to_the_run(run_dir):
    planned = plan("spheres", "--set=side=48")
    with start_run(Scenario("spheres", 10**9, "side=48"), run_dir, "--nodes=2", "--save-every=25") as job:
        assert planned["agents"] == job.wait_for("saved")["agents"]
        status = {}

        def both_report():
            status.update(json.loads(halo("status", run_dir, "--json").output))
            return all(int(node["memory_bytes"]) for node in status["nodes"])

        wait_until(both_report, "the nodes' memory")
    figures = status["runs"][0]["figures"]
    assert 1 <= planned["state_bytes"] / sum(int(node["memory_bytes"]) for node in status["nodes"]) < 1.4
    assert 0.99 <= planned["save_bytes"] * int(figures["saves"]) / int(figures["save_bytes"]) < 1.3


def test_a_memory_limit_may_have_a_fraction():
    limits = ("3GiB", "3.6GiB", "3865470567", "4GiB")
    machines = [plan("spheres", "--set=side=1200", f"--memory-limit={x}")["fewest_machines"] for x in limits]
    assert machines[0] > machines[1] == machines[2] > machines[3]


def test_a_plan_scales_to_what_this_machine_cannot_hold():
    small = plan("spheres", "--set=side=120", "--memory-limit=4GiB")
    large = plan("spheres", "--set=side=1200", "--memory-limit=4GiB")
    assert large["agents"] == pytest.approx(1000 * small["agents"], rel=0.01)
    assert small["fewest_machines"] == 1
    assert 1.7 < large["fewest_machines"] * 2**32 / large["state_bytes"] < 1.85  # 90% of a budget of 2.5 GiB
    grown = plan("spheres", "--set=side=120", "--agents", large["agents"])
    assert grown["state_bytes"] == pytest.approx(large["state_bytes"], rel=0.01)
    too_few = halo("plan", "spheres", "--set=side=1200", "--memory-limit=4GiB", "--machines=100", code=2)
    assert f"--machines {large['fewest_machines']}" in too_few.errors
