"""What an earlier version saved is still read, and goes on with that version's plug-ins and bits.

A failure here means that a format or the plug-ins' interface has changed. Do not make the files anew to pass.
"""

import json
import platform
import shutil
import subprocess

import pytest

from harness import halo, wait_until
from networks import needs_root
from old_saves import BUNDLE, KEPT_STEP, LATER_STEP, NODES, SAVED_STEP

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="the plug-ins are for x86-64")

# From that version's `halo reference`.
CORTEX_DIGESTS = {
    KEPT_STEP: "97b73e8e389f7b0398593f56dbad7368",
    SAVED_STEP: "2ee5c4316fbdbc888d3d4b8df03bdcd8",
    LATER_STEP: "e50b3e44e63ceb0c1e347f6bb21840b3",
}
FORAGERS_DIGESTS = {20: "5e3680fd6d6c967ba627119d895d7d31", 40: "6bb69cddf58d2fa5b68486649e6a7418"}


@pytest.fixture
def old(run_dir):
    subprocess.run(["tar", "--extract", "--no-same-owner", "-f", BUNDLE, "-C", run_dir.parent], check=True)
    return run_dir.parent


def verified(outcome):
    return {event["step"]: event["digest"] for event in outcome.events("verified")}


def cortex_at(*steps):
    return {step: CORTEX_DIGESTS[step] for step in steps}


def test_the_folder_of_a_run_is_read_and_resumed(old):
    assert verified(halo("verify", old / "folder", "--json")) == cortex_at(KEPT_STEP, SAVED_STEP)
    resumed = halo("resume", old / "folder", "--steps", LATER_STEP, "--nodes", 3, "--json")
    assert resumed.done["digest"] == CORTEX_DIGESTS[LATER_STEP]
    assert resumed.events("recovery") == []


def test_an_archive_is_read(old):
    assert verified(halo("verify", old / "archive", "--json")) == {20: FORAGERS_DIGESTS[20]}


def test_an_old_plugin_that_imports_its_own_agents_repeats_no_id(old):
    halo("export", old / "folder", "--format", "hdf5", "--out", old / "grown.h5")
    again = [old / "folder" / "model.so", "--set=scale=0.002", "--seed=1", "--import", old / "grown.h5"]
    halo("run", *again, "--steps", SAVED_STEP, "--threads", 1, "--dir", old / "new")
    halo("export", old / "new", "--format", "csv", "--out", old / "new.csv")
    ids = [line.split(",")[1] for line in (old / "new.csv").read_text().splitlines()]
    assert len(set(ids)) == len(ids)


@needs_root
def test_the_files_of_a_run_that_was_forgotten_long_before_the_upgrade_need_no_operator(old, make_cluster):
    """That version remembers 32 forgotten runs. A node that was off for longer has the files of another."""
    cluster = make_cluster(NODES)
    shutil.copy(old / "cluster" / "cluster.toml", cluster.file)
    for node in cluster.nodes:
        shutil.copytree(old / "cluster" / node.name, node.data)
    (folder,) = cluster.nodes[-1].data.glob("vault/*")
    shutil.copytree(folder, folder.with_name(f"{int(folder.name, 16) + 12345:016x}"))
    for node in cluster.nodes:
        node.start()

    def all_have_joined():
        with cluster.command("status", "--json") as client:
            asks = "If it is lost for good"
            wait_until(lambda: asks in client.errors or client.popen.poll() is not None, "an answer")
            assert asks not in client.errors, client.errors
            return len(json.loads(client.finish().output)["nodes"]) == NODES

    wait_until(all_have_joined, "the nodes")


@needs_root
def test_a_cluster_goes_on_from_its_data_folders_and_then_outlives_its_record(old, make_cluster):
    cluster = make_cluster(NODES)
    shutil.copy(old / "cluster" / "cluster.toml", cluster.file)
    for node in cluster.nodes:
        shutil.copytree(old / "cluster" / node.name, node.data)
        node.start()
    assert verified(cluster.ask("verify", "--json")) == cortex_at(KEPT_STEP, SAVED_STEP)
    assert cluster.ask("resume", "--steps", LATER_STEP, "--json").events("warning") == []
    history = cluster.ask("watch", "--json")
    assert {event["step"]: event["digest"] for event in history.events("saved")} == CORTEX_DIGESTS
    assert history.events("recovery") == []

    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        shutil.rmtree(node.data / "keeper")
        node.start()
    cluster.ask("cluster", "recover")
    assert cluster.ask("watch", "--json").events("saved") == history.events("saved")
    assert verified(cluster.ask("verify", "--json")) == cortex_at(KEPT_STEP, LATER_STEP)


@needs_root
def test_the_runs_of_old_data_folders_outlive_a_record_that_is_replaced_before_any_commit(old, make_cluster):
    """As when `recover` has been given to other machines, whose record then overwrites that of these."""
    cluster = make_cluster(NODES)
    shutil.copy(old / "cluster" / "cluster.toml", cluster.file)
    for node in cluster.nodes:
        shutil.copytree(old / "cluster" / node.name, node.data)
        node.start()
        wait_until(lambda log=node.log: "listening on" in log.read_text(), "the node to start")
        node.kill()
        shutil.rmtree(node.data / "keeper")
    for node in cluster.nodes:
        node.start()
    cluster.ask("cluster", "recover")
    assert verified(cluster.ask("verify", "--json")) == cortex_at(KEPT_STEP, SAVED_STEP)
