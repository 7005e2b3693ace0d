"""Attacks on confirmed data, each aimed at a weak place that a review of the metadata files had suggested."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import long
from confirmed_data import eventually
from harness import wait_until
from metadata_attack import MetadataAttack
from networks import needs_root
from recorded_clients import FAR

pytestmark = needs_root


@pytest.fixture
def begin(make_cluster):
    def begin(size):
        attack = MetadataAttack(make_cluster(size))
        attack.start(attack.cluster.nodes)
        attack.await_voters(attack.cluster.nodes[:5])
        return attack, attack.clients, attack.cluster.nodes[:]

    return begin


def reach(clients, run, step, at=None):
    assert run.confirmed
    watcher = clients.watch(run, at)
    watcher.wait_for("saved", lambda event: event["step"] >= step)
    return watcher


def finish_a_run(clients, steps=20, *options, at=None, imported=False):
    run = clients.submit(steps, *options, at=at, imported=imported, timeout_s=120)
    reach(clients, run, steps, at)
    clients.status(at=at)
    return run


def grow(attack, count):
    nodes = attack.add_nodes(count)
    attack.start(nodes)
    assert attack.gather(nodes)
    return nodes


def replace(attack, nodes, count):
    successors = grow(attack, count)
    for node in nodes:
        assert attack.clients.call("drain", node.name, timeout_s=120).code == 0
        attack.put_back_disks({node: None})
    return successors


@pytest.mark.long
@pytest.mark.parametrize("absence", ["never", "killed", "paused", "cut off"])
@pytest.mark.parametrize("keepers", ["kept", "replaced"])
def test_two_voters_come_back_from_snapshots_beside_three_later_ones(begin, keepers, absence):
    """Both sides have a quorum of the voters that they know of."""
    attack, clients, first = begin(2)
    finish_a_run(clients)
    if keepers == "replaced":
        first = replace(attack, first, 2)
        attack.await_voters(first)
    snapshots = attack.snapshot(first)
    later = grow(attack, 3)
    attack.await_voters(first + later)
    finish_a_run(clients, 20, "--copies", 4)
    attack.put_back_disks(snapshots)
    attack.await_voters(later)

    if absence == "cut off":
        attack.cluster.partition(later)
    elif absence != "never":
        attack.kill(later) if absence == "killed" else attack.pause(later)
    attack.start(first)
    if absence != "never":
        finish_a_run(clients, at=first[0])
        attack.cluster.network.heal() if absence == "cut off" else attack.start(later)
    if not attack.gather(first + later):
        runs = [list(clients.status(at=side[0])["runs"]) for side in (first, later)]
        pytest.fail(f"there are two clusters, with the runs {runs[0]} and {runs[1]}")
    attack.finish()


@pytest.mark.long
def test_a_finished_step_outlives_two_other_histories_of_its_run(begin):
    """Each replica returns with a history of its own, and the one that had finished is not the last."""
    attack, clients, keepers = begin(3)
    run = clients.submit()
    reach(clients, run, 5)
    start = clients.stop(run)
    snapshots = attack.snapshot(keepers)
    replicas, result = [], start + 23
    for steps in (result, start + 203):
        replicas.append(grow(attack, 1))
        assert clients.resume(run, steps)
        reach(clients, run, steps)
        attack.kill(keepers + replicas[-1])
        attack.put_back_disks(snapshots)
        attack.start(keepers)
    assert clients.resume(run, start + 103)
    reach(clients, run, start + 103)

    for nodes in replicas:
        attack.start(nodes)
        assert attack.gather(nodes)
        kept = clients.status()["runs"][run.name]["kept_steps"]
        assert str(result) in kept, f"after {nodes[0].name} has returned"
    attack.finish()


@pytest.mark.long
def test_a_stop_is_not_undone_by_a_resume_that_came_before_it(begin):
    attack, clients, keepers = begin(3)
    run = clients.submit()
    reach(clients, run, 5)
    snapshots = attack.snapshot(keepers)
    replica = grow(attack, 1)
    clients.stop(run)
    assert clients.resume(run)
    attack.kill(keepers + replica)
    attack.put_back_disks(snapshots)
    attack.start(keepers)
    reach(clients, run, run.told_step() + 300)
    stopped = clients.stop(run)

    attack.start(replica)
    assert attack.gather(replica)
    shown = clients.status()["runs"][run.name]
    assert (shown["phase"], shown["saved_step"]) == ("RUN_STOPPED", str(stopped))
    attack.finish()


@pytest.mark.long
def test_status_tells_no_step_whose_metadata_file_is_on_no_disk(begin):
    attack, clients, nodes = begin(3)
    run = clients.submit()
    reach(clients, run, 5)
    clients.stop(run)
    assert clients.resume(run)
    for node in nodes:  # The metadata files can be read, and not written.
        subprocess.run(
            [*node.prefix, "mount", "--bind", "-o", "ro", *[node.data / "entries"] * 2], check=True
        )
    time.sleep(5)
    clients.status()
    attack.kill(nodes)
    told = run.told_step()
    for node in nodes:
        subprocess.run([*node.prefix, "umount", node.data / "entries"], check=True)
        attack.put_back_metadata(node)
    attack.start(nodes)
    assert attack.recover()
    assert int(clients.status()["runs"][run.name]["saved_step"]) >= told
    attack.finish()


@pytest.mark.long
@pytest.mark.parametrize("metadata", ["kept", "none"])
def test_recover_on_both_sides_of_a_partition_loses_no_run(begin, metadata):
    """The operator wrongly declares the other side gone, and later does what the documents ask."""
    attack, clients, nodes = begin(4)
    finish_a_run(clients, imported=True)
    sides = nodes[:2], nodes[2:]
    attack.cluster.partition(sides[0])
    if metadata == "none":
        attack.kill(nodes)
        for node in nodes:
            attack.put_back_metadata(node)
        attack.start(nodes)
    for side, other in (sides, sides[::-1]):
        assert attack.recover(other, at=side[0], timeout_s=120)
        finish_a_run(clients, at=side[0], imported=True)
        reach(clients, clients.submit(at=side[0]), 50, at=side[0])

    attack.kill(sides[1])
    attack.cluster.network.heal()
    for node in sides[1]:
        attack.put_back_metadata(node)
    attack.start(sides[1])
    assert attack.gather(nodes)
    attack.finish()


@pytest.mark.parametrize("disks", ["metadata", *long("whole")])
def test_metadata_from_the_middle_of_an_upload_does_not_delete_the_import(begin, disks):
    """The stale metadata lists the run as an upload, and the next submission abandons that."""
    attack, clients, keepers = begin(3)
    replicas = grow(attack, 1)
    attack.await_voters(keepers + replicas)
    with ThreadPoolExecutor() as pool:
        with replicas[0].at_each_sync("delay_exit=1s"):
            submission = pool.submit(clients.submit, 20, "--copies", 4, imported=True, timeout_s=120)
            wait_until(lambda: all(node.shards(0) for node in keepers), "the upload")
            snapshots = attack.snapshot(keepers)
        assert not any(any(folder.glob("data/entries/*")) for folder in snapshots.values())
        reach(clients, submission.result(), 20)
    attack.kill(keepers + replicas)
    for node in keepers:
        (attack.put_back_metadata if disks == "metadata" else attack.put_back_disk)(node, snapshots[node])
    attack.start(keepers)
    finish_a_run(clients)
    attack.start(replicas)
    assert attack.gather(replicas)
    attack.finish()


@pytest.mark.long
def test_a_forgotten_run_stays_forgotten_when_every_machine_that_knew_is_replaced(begin):
    attack, clients, (absent, *first) = begin(4)
    forgotten = finish_a_run(clients, 20, "--copies", 4)
    attack.kill([absent])
    attack.await_voters(first)
    clients.forget(forgotten)
    finish_a_run(clients, imported=True)
    later = replace(attack, first, 3)
    attack.kill(later)
    for node in later:
        attack.put_back_metadata(node)
    attack.start([absent, *later])
    assert attack.recover(first + later, timeout_s=120)
    assert attack.gather([absent, *later])
    attack.finish()


@pytest.mark.long
@pytest.mark.parametrize(("watcher_calls", "can_rebuild"), [(True, True), (False, True), (False, False)])
def test_one_metadata_file_among_damaged_ones_brings_every_run_back(begin, watcher_calls, can_rebuild):
    """The two must wait for the third, whether or not a watcher tells them that its run is missing."""
    attack, clients, nodes = begin(3)
    finish_a_run(clients, imported=True)
    clients.forget(finish_a_run(clients))
    watcher = reach(clients, clients.submit(), 120)
    if not watcher_calls:
        watcher.popen.send_signal(signal.SIGSTOP)
    attack.kill(nodes)
    for node in nodes:
        attack.put_back_metadata(node)
    for file in nodes[0].data.glob("entries/*"):
        file.write_bytes(file.read_bytes()[:-1])
    for file in nodes[1].data.glob("entries/*"):
        file.unlink()
    if not can_rebuild:
        # Only the third has sketches and the manifests of saves. No file is lost, so none is excused.
        for file in [file for node in nodes[:2] for file in node.data.glob("vault/*/*")]:
            if file.suffix == ".sketch" or (file.suffix == ".manifest" and file.name.split("-")[1] != "0"):
                file.replace(nodes[2].data.joinpath(*file.parts[-3:]))
    attack.start(nodes[:2])
    assert attack.recover(nodes[2:], timeout_s=120)

    def say_that_they_wait():
        client = clients.call("status", timeout_s=5)
        assert not client.output, "they deny the run"
        return "lacks run" in client.errors

    assert eventually(say_that_they_wait, 60)
    if not watcher_calls:
        assert attack.recover(nodes[2:], timeout_s=120)
        if can_rebuild:
            assert eventually(lambda: list((clients.status() or {}).get("runs", [])) == ["r1", "r3"])
            assert clients.stop(clients.runs["r3"], timeout_s=120) >= 120
            finish_a_run(clients)
        else:
            finish_a_run(clients, 20, "--forget-earlier")  # It must spare the runs that are not listed.
    attack.start(nodes[2:])
    watcher.popen.send_signal(signal.SIGCONT)
    assert attack.gather(nodes)
    attack.finish()


@pytest.mark.long
def test_a_drain_counts_no_rotten_copy_of_an_import_after_a_restart(begin):
    attack, clients, nodes = begin(4)
    run = finish_a_run(clients, imported=True)
    name = next(file.name for node in nodes for file in node.shards(0))
    rotten, sound, _ = [node for node in nodes if any(file.name == name for file in node.shards(0))]
    attack.kill([rotten])
    (file,) = rotten.data.glob(f"vault/{run.id:016x}/{name}")
    content = bytearray(file.read_bytes())
    content[8] ^= 1
    file.write_bytes(content)
    attack.start([rotten])
    assert attack.gather(nodes)
    assert clients.call("drain", sound.name, timeout_s=120).code == 0
    attack.put_back_disks({sound: None})
    content[8] ^= 1
    assert sum(copy.read_bytes() == content for node in nodes for copy in node.shards(0)) >= 3
    attack.finish()


@pytest.mark.long
def test_a_metadata_file_that_cannot_be_read_for_a_while_is_not_overwritten_by_an_older_one(begin):
    attack, clients, keepers = begin(3)
    run = clients.submit(FAR, "--copies", 3)
    reach(clients, run, 5)
    start = clients.stop(run)
    snapshots = attack.snapshot(keepers)
    (replica,) = grow(attack, 1)
    assert clients.resume(run, start + 203)
    reach(clients, run, start + 203)
    attack.kill([*keepers, replica])
    attack.put_back_disks(snapshots)
    attack.put_back_metadata(replica)
    attack.start(keepers)
    assert attack.gather(keepers)

    metadata_file = replica.data / "entries" / f"{run.id:016x}"
    metadata_file.chmod(0)
    replica.wrapper = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    attack.start([replica])
    attack.gather([replica], patience_s=15)
    attack.kill([replica])
    metadata_file.chmod(0o600)
    attack.start([replica])
    assert attack.gather([replica])
    attack.finish()


@pytest.mark.long
def test_runs_return_when_only_the_metadata_files_know_that_the_cluster_was_bootstrapped(begin):
    attack, clients, (*wiped, replica) = begin(4)
    finish_a_run(clients, 120, "--copies", 4, imported=True)
    clients.forget(finish_a_run(clients))
    attack.put_back_disks(dict.fromkeys(wiped))
    attack.kill([replica])
    attack.put_back_metadata(replica)
    for folder in (replica.file.parent, attack.cluster.folder):
        (folder / "keys" / "known.toml").unlink()
    attack.start([*wiped, replica])
    assert attack.recover(timeout_s=120)
    assert attack.gather([*wiped, replica])
    attack.finish()


@pytest.mark.long
def test_a_run_that_cannot_be_recomputed_does_not_keep_another_from_it(begin):
    attack, clients, nodes = begin(3)
    hopeless = finish_a_run(clients, 500, imported=True)
    other = finish_a_run(clients, 120)
    attack.kill(nodes)
    with attack.confirmed.excusing_destroyed_files():
        for node in nodes:
            for pattern in (f"vault/{hopeless.id:016x}/*.piece", f"vault/{other.id:016x}/100-*.piece"):
                for file in node.data.glob(pattern):
                    file.unlink()
    attack.start(nodes)
    assert eventually(lambda: clients.call("verify", "--run", other.id).code == 0), "it is never recomputed"
    attack.finish()


@pytest.mark.long
def test_kept_steps_that_cannot_be_recomputed_do_not_keep_a_later_one_of_their_run_from_it(begin):
    """The import and the first five kept steps are lost. Step 700 can still be computed from step 600."""
    attack, clients, nodes = begin(3)
    finish_a_run(clients, 700, imported=True)
    attack.kill(nodes)
    with attack.confirmed.excusing_destroyed_files():
        for node in nodes:
            for file in set(node.shards()) - set(node.shards(600)):
                file.unlink()
    attack.start(nodes)
    assert eventually(lambda: attack.cluster.logged("step 700 is recomputed")), "it is never recomputed"
    attack.finish()


@pytest.mark.long
def test_recover_asks_for_the_empty_disks_when_a_voter_that_was_declared_gone_answers(begin):
    """The operator believes that no metadata is left, and so does not name the wiped voters at first."""
    attack, clients, nodes = begin(4)
    alive, late, *wiped = nodes
    finish_a_run(clients, 120, "--copies", 4, imported=True)
    attack.pause(nodes)
    attack.kill([late, *wiped])
    attack.put_back_disks(dict.fromkeys(wiped))
    for node in wiped:
        attack.give_files(node)
    attack.start([alive, *wiped])
    with clients.start("cluster", "recover", "--gone", alive.address, late.address, at=wiped[0]) as recover:
        advice = f"an empty disk on {wiped[0].address}, {wiped[1].address}"
        wait_until(lambda: advice in recover.errors, "the operator to be told what is missing")
    assert attack.recover(nodes, at=wiped[0], timeout_s=150)
    attack.start([late])
    assert attack.gather(nodes)
    attack.finish()
