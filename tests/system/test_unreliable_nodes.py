"""Nodes that answer, and yet would keep a run from saving: they fail again and again, or are too small."""

import json
import os
import re
import signal
import sys
import time

import pytest

from cluster import CORTEX, ENDLESS, long
from harness import ROOT, Scenario, halo, processes_using, start_run, wait_until
from networks import needs_root

PACED = Scenario(ROOT / "tests" / "models" / "runaway.cpp", ENDLESS)
STEP_MS = 50


def begin_paced(cluster, seconds_between_saves):
    """Saves are at least that far apart. Returns once all nodes step."""
    for node in cluster.nodes:
        node.env = {"STEP_MS": str(STEP_MS)}
        node.start()
    cluster.submit(PACED, save_every=seconds_between_saves * 1000 // STEP_MS)
    cluster.watch().wait_for("progress", lambda event: event["step"] > 0)
    return cluster


def node_named(cluster, name):
    return next(node for node in cluster.status()["nodes"] if node["name"] == name)


def has_settled(cluster, node):
    """However slowly it starts, a node has been given work or refused it before it fails again."""
    states = {each["name"]: each["state"] for each in cluster.status()["nodes"]}
    return states.get(node.name) in ("STEPPING", "SET_ASIDE")


@pytest.mark.parametrize("role", ["coordinator", "worker", *long("keeper")])
@pytest.mark.parametrize(("life_s", "saves_s"), [(4, 6), pytest.param(10, 15, marks=pytest.mark.long)])
def test_node_that_keeps_restarting_is_left_out(make_cluster, role, life_s, saves_s):
    cluster = begin_paced(make_cluster(5), saves_s)
    node = cluster.role(role)
    next_restart = 0

    def restart_until_two_saves():
        nonlocal next_restart
        if time.monotonic() >= next_restart and has_settled(cluster, node):
            node.kill()
            node.start()
            next_restart = time.monotonic() + life_s
        return len(cluster.heard()) >= 2

    wait_until(restart_until_two_saves, "saved steps")
    assert cluster.logged(f"node {node.name} is set aside")
    cluster.finish()


@pytest.mark.long
def test_node_that_has_stopped_failing_gets_work_again(make_cluster):
    cluster = make_cluster(4).begin()
    node = cluster.role("worker")
    for _ in range(2):
        cluster.goes_on(cluster.nodes)
        node.kill()
        cluster.goes_on(cluster.without(node))
        node.start()
    cluster.goes_on(cluster.nodes)
    assert cluster.logged(f"node {node.name} is set aside for 20 s")
    cluster.finish()


def leads_etcd(node):
    if not node.etcd_pids():
        return False
    words = processes_using(node.data)[node.etcd_pids()[0]].split()
    flags = dict(word.split("=", 1) for word in words if "=" in word)
    script = f"""
import ssl, urllib.request
tls = ssl._create_unverified_context()
tls.load_cert_chain({flags["--peer-cert-file"]!r}, {flags["--peer-key-file"]!r})
direct = urllib.request.ProxyHandler({{}})
opener = urllib.request.build_opener(direct, urllib.request.HTTPSHandler(context=tls))
print(opener.open({flags["--advertise-client-urls"]!r} + "/metrics").read().decode())"""
    return "etcd_server_is_leader 1" in halo("-c", script, program=sys.executable, prefix=node.prefix).output


def node_in_role(cluster, role):
    if role == "etcd's leader":
        return next(node for node in cluster.nodes if leads_etcd(node))
    if role == "leader":
        return max(
            cluster.nodes,
            key=lambda node: re.findall(r".* now the keepers' leader", node.log.read_text())[-1:],
        )
    return cluster.role(role)


@needs_root
@pytest.mark.parametrize(
    ("role", "way"),
    [
        pytest.param(
            role,
            way,
            marks=[] if way == "in" and role in ("coordinator", "etcd's leader") else pytest.mark.long,
        )
        for role in ("coordinator", "etcd's leader", "leader", "worker")
        for way in ("in", "out")
    ],
)
def test_link_that_drops_only_large_packets(make_cluster, role, way):
    cluster = make_cluster(5)
    cluster.network.set_packet_size(9000)
    cluster.begin(CORTEX)
    node = node_in_role(cluster, role)
    cluster.watch(via=[node])
    if way == "in":
        cluster.network.filter(node.host, "meta length gt 1500 drop")
    else:
        for other in cluster.without(node):
            cluster.network.filter(other.host, f"ip saddr {node.host} meta length gt 1500 drop")
    cluster.watchers[0].wait_for("recovery")
    cluster.goes_on(cluster.without(node))
    assert "recover" not in cluster.ask("status", via=[node]).errors
    assert not any("cluster recover" in watcher.errors for watcher in cluster.watchers)
    cluster.network.heal()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@pytest.mark.parametrize("balance", ["off", *long("on")])
@pytest.mark.parametrize("when", ["joins", "is there from the start"])
def test_undersized_node_does_not_fail_a_sound_run(make_cluster, balance, when):
    cluster = make_cluster(4)
    small = cluster.nodes[3]
    small.options = ["--memory-limit=2MiB"]
    if when == "joins":
        cluster.nodes.remove(small)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario("spheres", ENDLESS, "side=30"), f"--balance={balance}")
    cluster.watch().wait_for("saved")
    if when == "joins":
        cluster.nodes.append(small)
        small.start()

    def has_found_its_place():
        status = cluster.status()
        assert status["runs"][-1]["phase"] == "RUN_ACTIVE", status["runs"][-1]["reason"]
        return any(node["name"] == small.name and node["state"] in places for node in status["nodes"])

    places = ["SET_ASIDE"] if balance == "off" else ["SET_ASIDE", "STEPPING"]
    wait_until(has_found_its_place, "the small node")
    cluster.goes_on()
    if balance == "off":
        assert "memory" in node_named(cluster, small.name)["reason"]
        assert when != "joins" or not cluster.heard("recovery")
    cluster.finish()


def test_bootstrap_the_store_anew_costs_no_rollback(run_dir):
    """A local run has one etcd member. So this was the second rollback after a pause of that one's node."""
    with start_run(PACED, run_dir, "--nodes", 4, "--save-every", 20, env={"STEP_MS": "5"}) as run:
        run.wait_for("saved")
        (etcd,) = (pid for pid, command in processes_using(run_dir).items() if "--initial-cluster" in command)
        os.kill(etcd, signal.SIGKILL)
        logs = list((run_dir / "logs").iterdir())
        wait_until(
            lambda: any("bootstrapping generation 2" in log.read_text() for log in logs), "a new store"
        )
        goal = int(json.loads(halo("status", run_dir, "--json").output)["runs"][-1]["saved_step"]) + 60
        run.wait_for("saved", lambda event: event["step"] >= goal)
        assert not run.events("recovery")


def test_recovery_s_covers_the_time_to_notice_a_paused_coordinator(make_cluster):
    cluster = make_cluster(4).begin()
    node = cluster.role("coordinator")
    with node.frozen():
        cluster.goes_on(cluster.without(node))
    (seconds,) = cluster.status()["runs"][-1]["figures"]["recovery_seconds"]
    assert seconds > 3.5, "its lease had at least 4 s left, in which no successor could be elected"
    cluster.finish()
