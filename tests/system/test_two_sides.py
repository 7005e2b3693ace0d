"""`halo cluster recover` is given on one side of a partition that nothing crosses."""

import dataclasses
import json
import shutil

import pytest

from cluster import JUMPERS
from harness import Process, wait_until
from known_bugs import expect, known_bug
from networks import needs_root

pytestmark = [needs_root, pytest.mark.long]

SHORT = dataclasses.replace(JUMPERS, steps=5)
WAITS = "any answer might be stale"


def command_on(node, file, *words):
    words = (*words, f"--cluster={file}", f"--via={node.address}", "--timeout=280")
    return Process(*words, prefix=node.prefix)


def split(cluster):
    """Returns the side that was named as gone, and the other."""
    for node in cluster.nodes:
        node.file = cluster.copy_files(f"files-of-{node.name}")
    cluster.begin().finish()
    most, few = cluster.nodes[:3], cluster.nodes[3:]
    cluster.partition(few)
    cluster.ask("cluster", "recover", "--gone", *(node.address for node in most), via=few, on=few[0])
    return most, few


def split_and_submit(cluster):
    """Returns a node of the side that was named as gone, and a run of the other side."""
    most, few = split(cluster)
    (submitted,) = cluster.ask("submit", *SHORT.arguments(), "--json", via=few, on=few[0]).events("submitted")
    return most[0], str(submitted["run"])


def denies(client, run):
    """Whether a `status` answers without the run, before it says that it must wait."""
    wait_until(lambda: WAITS in client.errors or client.popen.poll() is not None, "an answer")
    return WAITS not in client.errors and run not in runs_in(client)


def runs_in(client):
    return [run["run"] for run in json.loads(client.finish().output)["runs"]]


def test_files_that_have_seen_one_side_are_not_told_less_by_the_other(make_cluster):
    cluster = make_cluster(5)
    named, run = split_and_submit(cluster)
    with command_on(named, cluster.file, "status", "--json") as client:
        assert not denies(client, run)
        cluster.network.heal()
        assert run in runs_in(client)


def test_the_named_machines_take_no_run_from_the_operators_files(make_cluster):
    cluster = make_cluster(5)
    most, _ = split(cluster)
    with command_on(most[0], cluster.file, "submit", *SHORT.arguments()) as client:
        wait_until(lambda: WAITS in client.errors or client.popen.poll() is not None, "an answer")
        assert WAITS in client.errors
        cluster.network.heal()
        client.finish()


def test_the_recovered_side_does_not_deny_a_resume_that_the_files_have_seen(make_cluster):
    cluster = make_cluster(5)
    most, few = split(cluster)
    file = most[0].file
    with command_on(most[0], file, "resume", "--steps", JUMPERS.steps + 5) as client:
        client.finish()
    with command_on(few[0], file, "status", "--json") as client:
        wait_until(lambda: WAITS in client.errors or client.popen.poll() is not None, "an answer")
        assert WAITS in client.errors
        cluster.network.heal()
        client.finish()


@known_bug("L4")
def test_files_that_have_seen_only_the_named_side_are_not_told_less(make_cluster):
    """No system can pass this and survive the loss of two machines of five unattended."""
    named, run = split_and_submit(make_cluster(5))
    with command_on(named, named.file, "status", "--json") as client:
        expect(not denies(client, run), "the side that was named as gone answers without the run")


def test_a_run_whose_files_have_returned_is_not_denied_while_a_newcomer_has_its_metadata_file(make_cluster):
    """The named side has never heard of the newcomer, so every node that it knows of is there."""
    cluster = make_cluster(5)
    most, few = split(cluster)
    newcomer = cluster.add_node()
    cluster.cut([newcomer], most)
    cluster.cut(most, [newcomer])
    newcomer.options = [f"--via={few[0].address}"]
    newcomer.start()
    words = ["submit", *SHORT.arguments(), "--nodes=3", "--watch", "--json"]
    (submitted,) = cluster.ask(*words, via=few, on=few[0]).events("submitted")
    for node in [*few, newcomer]:
        node.kill()
    cluster.network.heal()
    for node in few:
        for folder in ("keeper", "entries"):
            shutil.rmtree(node.data / folder)
        node.start()

    def have_joined():
        with command_on(most[0], most[0].file, "status", "--json") as client:
            if not denies(client, str(submitted["run"])):
                return True
            assert len(json.loads(client.output)["nodes"]) < 5, "the run is denied, with its files in sight"
            return False

    wait_until(have_joined, "the replicas")
