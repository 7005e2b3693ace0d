"""Uploads that outlive their store: the operator frees their files, and no other side may delete them."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import test_metadata_files_under_faults
from confirmed_data import eventually
from harness import processes_using, wait_until
from metadata_attack import MetadataAttack
from networks import needs_root
from test_abandoned_uploads import TIME_FOR_COPIES_S, copies_on, metadata_files_on
from test_lost_replicas import (
    TIME_FOR_DELETIONS_S,
    pause_client_after_upload,
    refuse_metadata_files,
    take_metadata_files,
)
from test_metadata_files_under_faults import finish_a_run, grow, reach

pytestmark = [needs_root, pytest.mark.long]
begin = test_metadata_files_under_faults.begin

TIME_TO_PROMOTE_LEARNERS_S = 5
TIME_TO_NAME_AN_UPLOAD_S = 420  # five minutes for the client, one for the next report, and one to spare


def files_of(nodes, run_id):
    files = [file for node in nodes for file in node.data.rglob("*")]
    return [file for file in files if f"{run_id:016x}" in str(file) and file.is_file()]


def cut_power_during_an_upload(begin, one_stays_away=False):
    """Returns the attack, its nodes, which are running again, and the upload's id."""
    attack, clients, nodes = begin(2)
    first = finish_a_run(clients)
    with ThreadPoolExecutor() as pool:
        _, client = pause_client_after_upload(attack, pool, nodes)
        away = grow(attack, 1) if one_stays_away else []
        if away:
            attack.await_voters(nodes + away)
            attack.kill(away)
            attack.await_voters(nodes)
        attack.kill(nodes)
        os.kill(client, signal.SIGKILL)
    (upload,) = {int(folder.name, 16) for folder in nodes[0].data.glob("vault/" + "?" * 16)} - {first.id}
    attack.start(nodes)
    assert attack.gather(nodes)
    return attack, nodes, upload


def test_an_upload_that_a_power_cut_interrupted_is_deleted_unasked(begin):
    attack, nodes, upload = cut_power_during_an_upload(begin)
    finish_a_run(attack.clients)
    assert eventually(lambda: not files_of(nodes, upload), 2 * TIME_FOR_DELETIONS_S), "its files stay"


@pytest.mark.parametrize("then", ["another run", "nothing"])
def test_forget_frees_an_upload_that_a_power_cut_interrupted(begin, then):
    """Its files stay while a machine is away, since that might have the run."""
    attack, nodes, upload = cut_power_during_an_upload(begin, one_stays_away=True)
    clients = attack.clients
    if then == "another run":
        finish_a_run(clients)
    began = time.monotonic()
    advice = f"`halo forget --run {upload}`"
    assert eventually(lambda: attack.cluster.logged(advice), TIME_TO_NAME_AN_UPLOAD_S)
    print(f"the log named it after {time.monotonic() - began:.0f} s")
    assert attack.cluster.logged("once no machine is away")
    assert files_of(nodes, upload)

    attack.kill(nodes[1:])  # The id must outlive another store.
    attack.start(nodes[1:])
    assert attack.gather(nodes)
    assert clients.call("forget", "--run", upload, timeout_s=10).code == 1
    assert files_of(nodes, upload)
    assert attack.recover([node for node in attack.cluster.nodes if node not in nodes])
    assert clients.call("forget", "--run", upload, timeout_s=120).code == 0
    wait_until(lambda: not files_of(nodes, upload), "its files to be deleted")
    attack.finish()


class Split:
    """The two `replicas` and the `third` are cut off with a paused client, and are told to go on alone.

    With five etcd members, the `majority` keeps the store in which the upload began, and so may abandon it.
    With one, which is on a replica, it bootstraps another.
    """

    def __init__(self, cluster, pool, etcd_members):
        text = cluster.file.read_text()
        cluster.file.write_text(text.replace("etcd_members = 1", f"etcd_members = {etcd_members}"))
        attack = self.attack = MetadataAttack(cluster)
        clients = self.clients = attack.clients
        self.replicas = cluster.nodes[:]
        attack.start(self.replicas)
        attack.await_voters(self.replicas)
        finish_a_run(clients)
        self.submission, self._client = self._pause_client_on_a_replica(pool)
        self.majority = grow(attack, 3)
        attack.await_voters(self.replicas + self.majority)
        wait_until(lambda: len(self._etcd_processes()) == etcd_members, "etcd to grow")
        time.sleep(TIME_TO_PROMOTE_LEARNERS_S)
        (self.third,) = grow(attack, 1)
        self.side = [*self.replicas, self.third]
        attack.cluster.partition(self.side)
        assert attack.recover(self.majority, at=self.replicas[0], timeout_s=120)
        assert eventually(lambda: attack.members(at=self.third) == {node.name for node in self.side})
        finish_a_run(clients, at=self.majority[0])
        is_bootstrapped_anew = any(
            "bootstrapping generation" in node.log.read_text() for node in self.majority
        )
        assert is_bootstrapped_anew == (etcd_members == 1)

    def _etcd_processes(self):
        processes = processes_using(self.attack.cluster.folder).values()
        return [words for words in processes if words.split()[0].endswith("etcd")]

    def _pause_client_on_a_replica(self, pool):
        first, second = self.replicas
        earlier = set(first.shards(0))
        with second.at_each_sync("delay_exit=1s"):
            submission = pool.submit(self.clients.submit, 20, imported=True, at=first, timeout_s=300)
            wait_until(lambda: set(first.shards(0)) - earlier, "the upload")
            processes = processes_using(self.attack.cluster.folder)
            (client,) = [pid for pid, words in processes.items() if "--import" in words]
            os.kill(client, signal.SIGSTOP)
        return submission, client

    def hand_in(self):
        os.kill(self._client, signal.SIGCONT)

    def reunite(self, run):
        """The side must be down. The third, which has the metadata file, is the last to come back."""
        attack = self.attack
        assert run.confirmed
        assert copies_on(self.side, run), "the faults must leave a copy"
        print("copies after the faults:", copies_on(self.side, run))
        attack.cluster.network.heal()
        for node in self.side:
            attack.put_back_metadata(node)
        attack.bring_in(self.replicas)
        time.sleep(TIME_FOR_DELETIONS_S)
        attack.start([self.third])
        assert attack.gather(self.majority + self.side)
        shown = self.clients.status()["runs"][run.name]
        assert copies_on(attack.cluster.nodes, run), f"the nodes have deleted the imported state of {shown}"
        attack.finish()


@pytest.fixture(params=[1, 5], ids=["new store", "same store"])
def split(make_cluster, request):
    with ThreadPoolExecutor() as pool:
        yield Split(make_cluster(2), pool, etcd_members=request.param)


@pytest.mark.parametrize("disks", ["stay", "go back"])
def test_the_side_where_an_upload_began_does_not_delete_what_the_other_confirmed(split, disks):
    snapshots = split.attack.snapshot(split.replicas)
    split.hand_in()
    run = split.submission.result()
    reach(split.clients, run, 20, at=split.third)
    split.attack.kill(split.side)
    if disks == "go back":
        # To the upload of the run that was confirmed, which the client may have stored after the snapshot.
        for node, snapshot in snapshots.items():
            folder = snapshot / "data" / "vault" / f"{run.id:016x}"
            folder.mkdir(exist_ok=True)
            for file in node.data.glob(f"vault/{run.id:016x}/0-0-*"):
                shutil.copy(file, folder)
        split.attack.put_back_disks(snapshots)
    split.reunite(run)


@pytest.mark.parametrize("fault", ["killed", "refuses the metadata file"])
def test_an_import_that_was_confirmed_in_a_partition_outlives_one_disk(split, fault):
    """One replica misses the metadata file, and the other's disk is lost. No metadata is put back."""
    attack, (with_metadata_file, without_metadata_file) = split.attack, split.replicas
    if fault == "killed":
        with without_metadata_file.at_each_sync("delay_enter=4s"):
            split.hand_in()
            wait_until(lambda: len(metadata_files_on(split.third)) == 2, "the metadata file")
            attack.kill([without_metadata_file])
        run = split.submission.result()
    else:
        refuse_metadata_files(without_metadata_file)
        split.hand_in()
        run = split.submission.result()
        time.sleep(TIME_FOR_COPIES_S)
    attack.kill(split.side)
    assert len(metadata_files_on(without_metadata_file)) == 1
    if fault == "refuses the metadata file":
        take_metadata_files(without_metadata_file)
    attack.put_back_disks({with_metadata_file: None})
    attack.give_files(with_metadata_file)
    split.reunite(run)


def test_disks_that_take_no_metadata_files_do_not_multiply_an_import(begin):
    """Two copies on the two sound disks are all that can help, beside the two that were there."""
    attack, clients, replicas = begin(2)
    run = finish_a_run(clients, imported=True)
    others = grow(attack, 5)
    for node in replicas + others[2:]:
        refuse_metadata_files(node)
    finish_a_run(clients)
    time.sleep(TIME_FOR_COPIES_S)
    print("copies:", copies_on(attack.cluster.nodes, run))
    assert copies_on(others, run) == [node.name for node in others[:2]]
    attack.finish()
