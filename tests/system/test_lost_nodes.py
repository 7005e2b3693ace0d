"""Nodes that crash or freeze, and nodes that only seem to."""

import contextlib
import dataclasses
import os
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest

from checks import check_equals_reference
from cluster import CORTEX, ENDLESS, JUMPERS, long
from harness import Process, Scenario, halo, plugin_for_tests, reference, start_run, wait_until
from networks import may_make_namespaces, needs_root

ROLES = ["coordinator", *long("keeper", "worker")]


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.sample
def test_crashed_node_is_dropped_and_rejoins(make_cluster, role):
    cluster = make_cluster(5).begin(CORTEX)
    node = cluster.role(role)
    node.kill()
    cluster.goes_on(cluster.without(node))
    assert cluster.heard("recovery")
    node.start()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@pytest.mark.parametrize("role", ROLES)
def test_frozen_node_wakes_up_and_changes_nothing(make_cluster, role):
    cluster = make_cluster(5).begin()
    node = cluster.role(role)
    cluster.watch(via=[node])
    with node.frozen():
        cluster.goes_on(cluster.without(node))
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@needs_root
@pytest.mark.parametrize("role", ["coordinator", "worker"])
@pytest.mark.parametrize("sync", [2, *long(1, 3, 5)])
def test_crash_inside_a_save(make_cluster, role, sync):
    cluster = make_cluster(5).begin(save_every=2)
    node = cluster.role(role)
    with node.at_each_sync(f"signal=KILL:when={sync}"):
        wait_until(lambda: not node.running(), "the node to reach that sync")
    node.kill()
    cluster.goes_on(cluster.without(node))
    cluster.finish()


def test_coordinator_dies_during_a_recovery(make_cluster):
    cluster = make_cluster(5).begin()
    coordinator, first, slow = cluster.role("coordinator"), cluster.role("worker"), cluster.role("keeper")
    with slow.frozen():  # so that the recovery cannot be over in time
        first.kill()
        wait_until(lambda: first.name not in {node["name"] for node in cluster.status()["nodes"]}, "its loss")
        coordinator.kill()
    coordinator.start()
    cluster.goes_on(cluster.without(first))
    cluster.finish()


@pytest.mark.parametrize("fault", ["cut_power", *long("kill")])
def test_copies_are_restored_so_that_machines_can_go_one_by_one(make_cluster, fault):
    cluster = make_cluster(5).begin(JUMPERS, "--keep", 5)
    for count, node in enumerate(cluster.nodes[:3], start=1):
        getattr(node, fault)()
        node.swap_disk()
        left = cluster.nodes[count:]
        cluster.goes_on(left)
        wait_until(lambda: cluster.status()["runs"][-1]["machines"] >= 2, "two copies again")
        members = min(3, len(left))
        wait_until(lambda: sum(len(each.etcd_pids()) for each in left) == members, "etcd's members")  # noqa: B023
    cluster.finish()
    cluster.verify("--step", 5)


@needs_root
@pytest.mark.parametrize("save_every", [5, *long(2000)])
def test_replacing_a_silent_etcd_member_costs_no_second_rollback(make_cluster, save_every):
    cluster = make_cluster(4).begin(Scenario("epidemic", ENDLESS), save_every=save_every)
    gone = cluster.role("keeper")
    gone.cut_power()
    wait_until(lambda: cluster.logged(f"{cluster.nodes[3].address} is serving"), "its replacement")
    cluster.goes_on(cluster.without(gone))
    assert len(cluster.heard("recovery")) == 1
    assert not cluster.logged("bootstrapping generation 2")
    cluster.finish()


def test_last_machine_waits_and_says_why(make_cluster):
    cluster = make_cluster(2).begin()
    cluster.nodes[1].kill()
    cluster.waits_because(cluster.nodes[1].address)
    heard = cluster.heard()
    cluster.waits_because(cluster.nodes[1].address)
    assert cluster.heard() == heard
    cluster.nodes[1].start()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_survivors_without_the_memory_wait_for_machines(make_cluster):
    cluster = make_cluster(3)
    large, *small = cluster.nodes
    for node in small:
        node.options = ["--memory-limit=16MiB"]
    cluster.begin(Scenario("spheres", ENDLESS, "side=36"))
    large.kill()
    cluster.waits_because("memory")
    large.start()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_all_of_etcd_dies(make_cluster):
    cluster = make_cluster(3).begin()
    for pid in [pid for node in cluster.nodes for pid in node.etcd_pids()]:
        os.kill(pid, signal.SIGKILL)
    cluster.goes_on(cluster.nodes)
    assert cluster.logged("bootstrapping generation 2")
    cluster.finish()


def test_restarted_etcd_members_rejoin_as_learners(make_cluster):
    cluster = make_cluster(3).begin()
    for node in cluster.nodes:
        node.kill()
        node.start()
        wait_until(lambda: cluster.logged(f"{node.address} is serving")[1:], "its promotion")  # noqa: B023
        assert cluster.logged(f"{node.address} as a learner")
    cluster.goes_on(cluster.nodes)
    assert not cluster.logged("bootstrapping generation 2")
    cluster.finish()


@pytest.mark.parametrize("is_needed", [True, False], ids=["needed", "dispensable"])
def test_busy_node_on_one_core_is_not_taken_for_dead(make_cluster, is_needed):
    """It steps on if the copies need it. Otherwise it may lose its region, but only for being slow."""
    cluster = make_cluster(3)
    one_core = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    cluster.nodes[0].wrapper = one_core
    copies = 3 if is_needed else 2
    cluster.begin(Scenario("spheres", ENDLESS, "side=30"), "--balance=off", f"--copies={copies}")

    def is_in_service(node):
        is_too_slow = node["name"] == cluster.nodes[0].name and "so slow" in node.get("reason", "")
        return node["state"] == "STEPPING" or (is_too_slow and not is_needed)

    with contextlib.ExitStack() as rivals:
        for _ in range(6):
            rivals.enter_context(Process("-c", "while :; do :; done", program="sh", prefix=one_core))
        for _ in range(2):
            wait_until(lambda: sum(map(is_in_service, cluster.status()["nodes"])) == 3, "all three to serve")
            cluster.goes_on()
    assert not cluster.heard("recovery")
    assert not cluster.logged("is dropped")
    cluster.finish()


def build_skewed_clock(folder):
    library = folder / "skewed_clock.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", Path(__file__).with_name("skewed_clock.c"), "-o", library], check=True
    )
    return library


def test_clocks_may_jump(make_cluster):
    cluster = make_cluster(4)
    library = build_skewed_clock(cluster.folder)
    for node, period_s in zip(cluster.nodes, [1, 2, 3, 5], strict=True):
        node.env = {"LD_PRELOAD": str(library), "SKEW_S": str(400 * 24 * 3600), "JUMP_EVERY_S": str(period_s)}
    cluster.begin()
    coordinator = cluster.role("coordinator")
    coordinator.kill()
    cluster.goes_on(cluster.without(coordinator))
    coordinator.start()
    cluster.goes_on(cluster.nodes)
    cluster.finish()
    assert len({line[:4] for line in cluster.logged("info")}) > 1, "the logs should show several years"


def test_clocks_need_not_agree(make_cluster):
    cluster = make_cluster(4)
    library = build_skewed_clock(cluster.folder)
    day_s = 24 * 3600
    for node, skew_s in zip(cluster.nodes, [-400 * day_s, 400 * day_s, 7200, -30], strict=True):
        node.env = {"LD_PRELOAD": str(library), "SKEW_S": str(skew_s)}
        if may_make_namespaces():
            node.wrapper = ["unshare", "--time", f"--monotonic={abs(skew_s)}"]
    cluster.begin()
    assert len({line[:4] for line in cluster.logged("listening on")}) == 3, "the logs should show three years"
    coordinator = cluster.role("coordinator")
    coordinator.kill()
    cluster.goes_on(cluster.without(coordinator))
    cluster.finish()


def test_a_node_whose_clock_is_ahead_removes_only_old_call_traces(run_dir, tmp_path):
    ahead = {"LD_PRELOAD": str(build_skewed_clock(tmp_path)), "SKEW_S": str(400 * 24 * 3600)}
    fresh, old = (Path(f"/dev/shm/halo-calls-{uuid.uuid4()}") for _ in range(2))
    try:
        fresh.touch()
        with old.open("w") as file:
            os.utime(file.fileno(), (0, 0))
        halo(
            "run", *Scenario("jumpers", 1, "side=12").arguments(), "--threads=1", "--dir", run_dir, env=ahead
        )
        assert (fresh.exists(), old.exists()) == (True, False)
    finally:
        for file in (fresh, old):
            file.unlink(missing_ok=True)


def test_model_that_always_crashes_fails_the_run_and_names_the_step(make_cluster):
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario(plugin_for_tests("faulty"), 50, "fault=segfault at=23"))
    watcher = cluster.watch()
    restarts = []

    def restart_until_it_fails():
        for node in cluster.nodes:
            if not node.running():
                restarts.append(node)
                node.start()
        return watcher.popen.poll() is not None

    wait_until(restart_until_it_fails, "the run to fail")
    assert "step 23" in watcher.finish(code=1).errors
    assert len(restarts) <= 3
    assert all(event["step"] < 23 for event in watcher.events("saved"))


def test_run_goes_on_without_clients_and_submitting_again_is_safe(make_cluster):
    cluster = make_cluster(3).begin()
    while cluster.watchers:
        cluster.watchers.pop().__exit__()
    (run,) = cluster.status()["runs"]
    left_at = cluster.saved_step()
    coordinator = cluster.role("coordinator")
    coordinator.kill()
    assert cluster.submit(JUMPERS)["run"] == int(run["run"])
    wait_until(lambda: cluster.saved_step() > left_at + 20, "steps with nobody watching")
    with cluster.command("watch", "--json", "--from", left_at + 1) as returned:
        everything = cluster.watch()
        cluster.finish()
        returned.wait_for("stopped")
    assert returned.events("saved") == [
        event for event in everything.events("saved") if event["step"] > left_at
    ]


def test_resume_follows_the_run_from_where_it_had_stopped(make_cluster):
    cluster = make_cluster(2).begin()
    (stopped,) = cluster.ask("stop", "--json").events("stopped")
    first, last = stopped["step"] + 1, stopped["step"] + 12
    resumed = cluster.ask("resume", "--steps", last, "--watch", "--json")
    due = [step for step in range(first, last) if step % cluster.save_every == 0]
    assert [event["step"] for event in resumed.events("saved")] == [*due, last]
    assert resumed.done["digest"] == reference(dataclasses.replace(JUMPERS, steps=last)).done["digest"]


@pytest.mark.parametrize("stage", ["own", "copied"])
def test_power_loss_in_a_save_that_is_streamed(make_cluster, tmp_path, stage):
    """Each node has 14 MB to save, of which it may hold 8. Saves are far enough apart not to be hurried."""
    scenario = Scenario("spheres", 1200, "side=54")
    with start_run(scenario, tmp_path / "undisturbed", "--threads", 2) as undisturbed:
        digest = undisturbed.wait_for("done")["digest"]
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.submit(scenario, save_every=150)
    watcher = cluster.watch()
    watcher.wait_for("saved")
    node = cluster.role("keeper")

    def is_in_that_stage():
        arriving = list(node.data.glob("incoming/*.piece.*"))
        steps = {path.name.split("+")[-1].split("-")[0] for path in arriving}
        return any(bool(node.shards(step)) == (stage == "copied") for step in steps)

    deadline = time.monotonic() + 120
    while not is_in_that_stage():  # a stage lasts for milliseconds
        assert time.monotonic() < deadline, "no save was seen"
    node.cut_power()
    watcher.wait_for("recovery")
    node.start()
    assert watcher.wait_for("done")["digest"] == digest
    cluster.verify()


@pytest.mark.long
@pytest.mark.timeout(1800)
def test_cortex_on_eight_nodes_of_which_one_is_destroyed_ends_as_the_reference_does(make_cluster):
    scenario = Scenario("cortex", 1000, "scale=0.1", seed=3917)
    cluster = make_cluster(8)
    for node in cluster.nodes:
        node.start()
    cluster.submit(scenario, save_every=25)
    watcher = cluster.watch()
    watcher.wait_for("saved", lambda saved: saved["step"] >= 500)
    victim = cluster.role("coordinator")
    victim.cut_power()
    victim.swap_disk()
    watcher.popen.wait(600)
    assert watcher.finish().events("recovery")
    check_equals_reference(scenario, watcher, save_every=25)
