"""Faults between a run's files and its metadata file: slow and lost replicas, and lost coordinators."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import test_metadata_files_under_faults
from confirmed_data import eventually
from harness import Process, processes_using, wait_until
from networks import needs_root
from recorded_clients import FAR
from test_metadata_files_under_faults import finish_a_run, grow, reach

pytestmark = [needs_root, pytest.mark.long]
begin = test_metadata_files_under_faults.begin

TIME_FOR_DELETIONS_S = 10


def refuse_metadata_files(node):
    """They can be read, and not written."""
    folder = node.data / "entries"
    subprocess.run([*node.prefix, "mount", "--bind", "-o", "ro", folder, folder], check=True)


def take_metadata_files(node):
    subprocess.run([*node.prefix, "umount", node.data / "entries"], check=True)


def slow_metadata_files(node, run, seconds):
    """Until the Process that is returned ends."""
    draft = node.data / "entries" / f"{run.id:016x}.replacing"
    syncs = "fsync,fdatasync"
    words = ["-f", "-p", node.process.pid, "-o", "/dev/null", "-P", draft, f"--trace={syncs}"]
    tracer = Process(*words, f"--inject={syncs}:delay_enter={seconds}s", program="strace")
    wait_until(lambda: "attached" in tracer.errors, "strace")
    return tracer


def shown_step(clients, run, **where):
    status = clients.status(**where)
    return status and int(status["runs"][run.name].get("saved_step", 0))


def coordinator_of(attack):
    name = eventually(attack.clients.status)["coordinator"]
    return next(node for node in attack.cluster.nodes if node.name == name)


def pause_client_after_upload(attack, pool, replicas):
    """Submits an import to a cluster of two. Returns the submission, and the client's process id."""
    earlier = set(replicas[0].shards(0))
    with replicas[1].at_each_sync("delay_exit=1s"):
        submission = pool.submit(attack.clients.submit, 20, imported=True, timeout_s=200)
        wait_until(lambda: set(replicas[0].shards(0)) - earlier, "the upload")
        (client,) = [
            pid for pid, words in processes_using(attack.cluster.folder).items() if "--import" in words
        ]
        os.kill(client, signal.SIGSTOP)
    return submission, client


def confirmed_by_the_third_copy(submission, others):
    """The import's first two replicas are dead, and lack the metadata file. Returns its run."""
    run = submission.result()
    assert run.confirmed
    assert any(
        list(node.data.glob(f"vault/{run.id:016x}/0-0-*.piece"))
        and (node.data / f"entries/{run.id:016x}").exists()
        for node in others
    ), "the client has not waited for a replica with the metadata file"
    return run


@pytest.mark.parametrize("fault", ["none", "killed", "refuse the metadata file"])
def test_replicas_that_miss_the_metadata_file_do_not_delete_a_confirmed_import(begin, fault):
    """Their metadata lists the run as an upload, and the next submission abandons that. No disk is lost."""
    attack, clients, replicas = begin(2)
    finish_a_run(clients)
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as tracers:
        submission, client = pause_client_after_upload(attack, pool, replicas)
        others = grow(attack, 3)
        attack.await_voters(replicas + others)
        snapshots = attack.snapshot(replicas)
        for node in replicas:
            if fault == "killed":
                tracers.enter_context(node.at_each_sync("delay_enter=4s"))
            elif fault == "refuse the metadata file":
                refuse_metadata_files(node)
        os.kill(client, signal.SIGCONT)
        if fault == "killed":
            wait_until(
                lambda: len(list(others[0].data.glob("entries/" + "?" * 16))) == 2, "the metadata file"
            )
            attack.kill(replicas)
            run = confirmed_by_the_third_copy(submission, others)
        else:
            run = submission.result()
            assert run.confirmed
    imported = {file.name for node in replicas for file in node.data.glob(f"vault/{run.id:016x}/0-0-*.piece")}
    assert imported

    attack.kill(replicas + others)
    for node in replicas:
        attack.put_back_metadata(node, snapshots[node])
        if fault == "refuse the metadata file":
            take_metadata_files(node)
    attack.start(replicas)
    assert attack.recover(others, at=replicas[0], timeout_s=120)
    if fault == "refuse the metadata file":
        attack.recover_again(others, at=replicas[0])
    clients.status(at=replicas[0])
    if fault == "none":
        reach(clients, run, 20, at=replicas[0])
    finish_a_run(clients, at=replicas[0])
    time.sleep(TIME_FOR_DELETIONS_S)
    for node in others:
        attack.put_back_metadata(node)
    attack.start(others)
    assert attack.gather(replicas + others)
    shown = clients.status()["runs"][run.name]
    left = {file.name for node in replicas for file in node.data.glob(f"vault/{run.id:016x}/*")}
    assert imported <= left, f"the nodes have deleted the imported state of {shown}"
    attack.finish()


@pytest.mark.parametrize("coordinator", ["stays", "restarts"])
def test_slow_replicas_of_a_whole_copy_bring_back_every_step_that_was_shown(begin, coordinator):
    """Three of five disks hold a whole copy, since there are three. The two quick ones are then lost."""
    attack, clients, nodes = begin(5)
    run = clients.submit(FAR, "--copies", 3)
    reach(clients, run, 10)
    for pause_s in (0, 3, 7):
        leader = coordinator_of(attack)
        *slow, other = attack.cluster.without(leader)
        with contextlib.ExitStack() as tracers:
            for node in slow:
                tracers.enter_context(slow_metadata_files(node, run, 9))
            time.sleep(2 + pause_s)
            if coordinator == "restarts":
                attack.kill([leader])
                attack.start([leader])
            before = eventually(lambda: shown_step(clients, run))
            wait_until(lambda: (shown_step(clients, run) or 0) > before, "a further step")  # noqa: B023
            attack.kill(nodes)
        told = run.told_step()
        attack.put_back_disks(dict.fromkeys([leader, other]))
        for node in nodes:
            attack.put_back_metadata(node)
            attack.give_files(node)
        with attack.confirmed.excusing_destroyed_files():
            attack.start(nodes)
        assert attack.recover(timeout_s=120)
        assert attack.gather(nodes)
        recoveries = run.watchers[0].events("recovery")
        assert not any("recomputed" in event["reason"] for event in recoveries)
        reach(clients, run, told + 20)
        assert run.watchers[0].events("recovery")[-1]["from_step"] >= told
    attack.finish()


def test_status_never_goes_back_while_coordinators_lose_their_power_after_a_commit(begin):
    """Each leaves its connections open, and comes back with no metadata and no metadata file."""
    attack, clients, nodes = begin(5)
    run = clients.submit(FAR, "--copies", 3, imported=True)
    reach(clients, run, 10)
    shown = []
    for turn in range(8):
        leader = coordinator_of(attack)
        with contextlib.ExitStack() as tracers:
            for node in attack.cluster.without(leader)[: 1 + turn % 4]:
                tracers.enter_context(slow_metadata_files(node, run, 2))
            time.sleep(1 + turn / 4)
            shown.append(eventually(lambda: shown_step(clients, run)))
            attack.cluster.network.plug(leader.host, False)
            attack.kill([leader])
            for node in attack.cluster.without(leader):
                shown.append(shown_step(clients, run, at=node) or shown[-1])
        attack.put_back_metadata(leader)
        for file in leader.data.glob("entries/*"):
            file.unlink()
        attack.start([leader])
        assert attack.gather(nodes)
        reach(clients, run, run.told_step() + 10)
    assert shown == sorted(shown)
    attack.finish()


def test_status_does_not_show_a_run_as_stopped_at_the_step_before_its_last(begin):
    attack, clients, nodes = begin(3)
    run = clients.submit()
    reach(clients, run, 10)
    for node in nodes[1:]:
        refuse_metadata_files(node)
    eventually(lambda: clients.status()["runs"][run.name].get("warning"))
    clients.stop(run, "--now", timeout_s=10)
    during = clients.status()["runs"][run.name]
    for node in nodes[1:]:
        take_metadata_files(node)
    stopped = clients.stop(run)
    assert during["phase"] == "RUN_ACTIVE" or int(during["saved_step"]) == stopped, during
    attack.finish()


def test_hopeless_gaps_are_recomputed_when_the_import_returns_though_the_metadata_goes_back(begin):
    attack, clients, nodes = begin(5)
    finish_a_run(clients, 700, imported=True)
    *replicas, third = [node for node in nodes if node.shards(0)]
    others = attack.cluster.without(*replicas)
    assert len(replicas) == 2
    with attack.confirmed.excusing_destroyed_files():
        for file in third.shards(0):
            file.unlink()
        attack.kill(replicas)
        for node in nodes:
            for file in set(node.shards()) - set(node.shards(0)):
                file.unlink()
    wait_until(lambda: attack.cluster.logged("cannot recompute"), "the gaps to be hopeless")
    snapshots = attack.snapshot(others)
    attack.start(replicas)
    wait_until(lambda: attack.cluster.logged("step 300 is recomputed"), "some to be recomputed")
    attack.kill(nodes)
    attack.put_back_disks(snapshots)
    attack.start(others)
    reach(clients, clients.submit(FAR, timeout_s=120), 50)
    attack.start(replicas)
    assert attack.gather(nodes)
    attack.finish()


def test_recover_on_the_side_of_an_imports_replicas_does_not_delete_it(begin):
    """No disk or metadata is touched. The replicas are slow, and then lose power before the others do."""
    attack, clients, replicas = begin(2)
    finish_a_run(clients)
    with ThreadPoolExecutor() as pool:
        submission, client = pause_client_after_upload(attack, pool, replicas)
        others = grow(attack, 3)
        attack.await_voters(replicas + others)
        with replicas[0].at_each_sync("delay_enter=4s"), replicas[1].at_each_sync("delay_enter=4s"):
            os.kill(client, signal.SIGCONT)
            wait_until(
                lambda: len(list(others[0].data.glob("entries/" + "?" * 16))) == 2, "the metadata file"
            )
            attack.kill(replicas)
        run = confirmed_by_the_third_copy(submission, others)
    attack.cluster.partition(replicas)
    attack.start(replicas)
    assert attack.recover(others, at=replicas[0], timeout_s=120)
    finish_a_run(clients, at=replicas[0])
    time.sleep(TIME_FOR_DELETIONS_S)
    attack.cluster.network.heal()
    assert attack.gather(replicas + others)
    copies = [file for node in replicas for file in node.data.glob(f"vault/{run.id:016x}/0-0-*.piece")]
    assert copies, f"the nodes have deleted the imported state of {clients.status()['runs'][run.name]}"
    attack.finish()
