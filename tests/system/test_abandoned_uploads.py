"""Attacks on a confirmed import, by a stale side that still lists it as an upload and abandons it."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import test_metadata_files_under_faults
from harness import wait_until
from networks import needs_root
from test_lost_replicas import (
    TIME_FOR_DELETIONS_S,
    confirmed_by_the_third_copy,
    pause_client_after_upload,
    refuse_metadata_files,
    take_metadata_files,
)
from test_metadata_files_under_faults import finish_a_run, grow, reach

pytestmark = [needs_root, pytest.mark.long]
begin = test_metadata_files_under_faults.begin

TIME_FOR_COPIES_S = 20


class Upload:
    """Five voters. The two `replicas` have an import, whose client is paused until `hand_in`."""

    def __init__(self, begin, pool):
        self.attack, self.clients, self.replicas = begin(2)
        finish_a_run(self.clients)
        self.submission, self._client = pause_client_after_upload(self.attack, pool, self.replicas)
        self.others = grow(self.attack, 3)
        self.nodes = self.replicas + self.others
        self.attack.await_voters(self.nodes)

    def hand_in(self):
        os.kill(self._client, signal.SIGCONT)

    def hand_in_and_kill_before_the_metadata_file(self, victims):
        with contextlib.ExitStack() as tracers:
            for node in victims:
                tracers.enter_context(node.at_each_sync("delay_enter=4s"))
            self.hand_in()
            wait_until(lambda: len(metadata_files_on(self.others[-1])) == 2, "the metadata file")
            self.attack.kill(victims)
        assert all(len(metadata_files_on(node)) == 1 for node in victims)

    def confirmed_run(self):
        run = self.submission.result()
        assert run.confirmed
        reach(self.clients, run, 20)
        return run

    def abandon_on(self, side, run, has_sketch=False):
        """All nodes must be down. The others join afterwards, without their metadata."""
        rest = self.attack.cluster.without(*side)
        assert copies_on(self.nodes, run), "the faults must leave a copy"
        self.attack.start(side)
        assert self.attack.recover(rest, at=side[0], timeout_s=120)
        if has_sketch:
            self.attack.recover_again(rest, at=side[0])
        finish_a_run(self.clients, at=side[0])
        is_listed = run.name in self.clients.status(at=side[0])["runs"]
        assert is_listed == has_sketch, "a side knows the run only if it has rebuilt it from a sketch"
        time.sleep(TIME_FOR_DELETIONS_S)
        print("copies after the upload was abandoned:", copies_on(self.nodes, run))
        for node in rest:
            self.attack.put_back_metadata(node)
        self.attack.start(rest)
        assert self.attack.gather(self.nodes)
        shown = self.clients.status()["runs"][run.name]
        assert copies_on(self.nodes, run), f"the nodes have deleted the imported state of {shown}"
        self.attack.finish()


@pytest.fixture
def upload(begin):
    with ThreadPoolExecutor() as pool:
        yield Upload(begin, pool)


def metadata_files_on(node):
    return list(node.data.glob("entries/" + "?" * 16))


def copies_on(nodes, run):
    return [node.name for node in nodes if list(node.data.glob(f"vault/{run.id:016x}/0-0-*.piece"))]


def test_replicas_that_return_for_the_metadata_file_keep_the_import_from_a_side_that_has_abandoned_it(upload):
    attack, side = upload.attack, upload.others[:2]
    snapshots = attack.snapshot(side)
    upload.hand_in_and_kill_before_the_metadata_file(upload.replicas)
    confirmed_by_the_third_copy(upload.submission, upload.others)
    time.sleep(TIME_FOR_COPIES_S)
    attack.start(upload.replicas)
    run = upload.confirmed_run()
    attack.kill(upload.nodes)
    attack.put_back_disks(snapshots)
    upload.abandon_on(side, run)


def test_an_import_is_not_confirmed_while_none_of_its_three_replicas_has_the_metadata_file(upload):
    """They refuse it, so a fourth node must get a copy of the import first."""
    shard = max(upload.replicas[0].shards(0), key=os.path.getmtime)
    run = shard.parent.name
    for node in upload.nodes:
        refuse_metadata_files(node)
    upload.hand_in()
    (third,) = wait_until(
        lambda: [node for node in upload.others if (node.data / "vault" / run / shard.name).exists()],
        "the third copy",
    )
    bystanders = [node for node in upload.others if node is not third]
    for node in bystanders:
        take_metadata_files(node)
    confirmed_by_the_third_copy(upload.submission, bystanders)


@pytest.mark.parametrize("other_disk", ["stays", "is lost"])
@pytest.mark.parametrize("fault", ["killed", "refuses the metadata file"])
def test_an_import_outlives_a_stale_side_with_the_one_replica_that_missed_the_metadata_file(
    upload, fault, other_disk
):
    """One disk at most is lost, and the cluster has had time to make further copies."""
    attack, (with_metadata_file, without_metadata_file), bystander = (
        upload.attack,
        upload.replicas,
        upload.others[0],
    )
    snapshots = attack.snapshot([without_metadata_file])
    attack.kill([bystander])
    attack.await_voters(attack.cluster.without(bystander))
    if fault == "killed":
        upload.hand_in_and_kill_before_the_metadata_file([without_metadata_file])
    else:
        refuse_metadata_files(without_metadata_file)
        upload.hand_in()
    run = upload.confirmed_run()
    time.sleep(TIME_FOR_COPIES_S)
    attack.kill(upload.nodes)
    if fault == "refuses the metadata file":
        take_metadata_files(without_metadata_file)
        attack.put_back_metadata(without_metadata_file, snapshots[without_metadata_file])
    if other_disk == "is lost":
        attack.put_back_disks({with_metadata_file: None})
        attack.give_files(with_metadata_file)
    upload.abandon_on([without_metadata_file, bystander], run, has_sketch=fault != "killed")


def test_an_import_outlives_a_replica_that_dies_before_the_metadata_file_and_one_lost_once_it_is_confirmed(
    upload,
):
    """No metadata is put back."""
    attack, (with_metadata_file, without_metadata_file), bystander = (
        upload.attack,
        upload.replicas,
        upload.others[0],
    )
    attack.kill([bystander])
    attack.await_voters(attack.cluster.without(bystander))
    upload.hand_in_and_kill_before_the_metadata_file([without_metadata_file])
    run = upload.submission.result()
    attack.kill(upload.nodes)
    assert run.confirmed
    attack.put_back_disks({with_metadata_file: None})
    attack.give_files(with_metadata_file)
    upload.abandon_on([without_metadata_file, bystander], run)


def test_replicas_whose_disks_go_back_to_the_upload_do_not_delete_the_import(upload):
    snapshots = upload.attack.snapshot(upload.replicas)
    upload.hand_in()
    run = upload.confirmed_run()
    upload.attack.kill(upload.nodes)
    upload.attack.put_back_disks(snapshots)
    upload.abandon_on(upload.replicas, run)


def test_a_run_begins_though_both_replicas_of_its_import_take_no_metadata_files(upload):
    """They serve their copies, and three sound machines have room for more."""
    for node in upload.replicas:
        refuse_metadata_files(node)
    upload.hand_in()
    run = upload.submission.result()
    assert run.confirmed, upload.clients.status()["runs"][run.name]
    reach(upload.clients, run, 20)
    upload.attack.finish()
