"""What `--timeout` does while the cluster waits."""

import dataclasses
import re
import time

import pytest

from cluster import JUMPERS
from harness import Process, wait_until

SHORT = dataclasses.replace(JUMPERS, steps=5)


def know_of_another_run(cluster):
    known = cluster.folder / "keys" / "known.toml"
    unchecked = re.sub(r"checksum = .*\n", "", known.read_text())
    known.write_text(re.sub(r"runs = \[", "runs = [123456789012, ", unchecked))


def start_and_finish_a_run(cluster):
    for node in cluster.nodes:
        node.file = cluster.copy_files(f"files-of-{node.name}")  # or it might write over the test's changes
        node.start()
    cluster.ask("submit", *SHORT.arguments(), "--nodes", len(cluster.nodes), "--watch")


def test_commands_end_while_the_cluster_says_that_it_is_behind(make_cluster, run_dir):
    cluster = make_cluster(3)
    start_and_finish_a_run(cluster)
    know_of_another_run(cluster)
    cluster.waits_because("lacks run 123456789012")
    for words in (
        ["status"],
        ["watch"],
        ["stop"],
        ["resume"],
        ["forget", "--run", 5],
        ["verify"],
        ["drain", cluster.nodes[0].name],
        ["submit", *JUMPERS.arguments()],
    ):
        with cluster.command(*words, timeout_s=4) as client:
            client.popen.wait(60)
            assert "lacks run 123456789012" in client.finish(code=1).errors.splitlines()[-1]


def test_without_a_timeout_only_status_gives_up(make_cluster):
    cluster = make_cluster(3)
    start_and_finish_a_run(cluster)
    know_of_another_run(cluster)

    def start(word):
        return Process(word, "--cluster", cluster.file, prefix=cluster.network.client_prefix)

    with start("watch") as watch, start("resume") as resume:
        for client in watch, resume:
            wait_until(lambda client=client: "lacks run" in client.errors, "the command to be put off")
        time.sleep(3)  # so that these would give up well before the next
        with start("status") as status:
            status.popen.wait(120)
            assert "lacks run 123456789012" in status.finish(code=1).errors.splitlines()[-1]
        assert watch.popen.poll() is None and resume.popen.poll() is None


@pytest.mark.long
def test_recover_takes_effect_although_the_keepers_listen_for_longer_than_its_timeout(make_cluster):
    cluster = make_cluster(3)
    start_and_finish_a_run(cluster)
    cluster.cut_all_power()
    survivor, *gone = cluster.nodes
    survivor.start()
    with cluster.command("status") as waiting:
        wait_until(lambda: "too few keepers" in waiting.errors, "the survivor to wait")
        cluster.ask("cluster", "recover", "--gone", *(node.address for node in gone), timeout_s=10)
        waiting.finish()
