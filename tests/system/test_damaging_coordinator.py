"""A coordinator whose messages are damaged before they are encrypted."""

import base64
import subprocess
import time
from pathlib import Path

import pytest

from harness import wait_until

METADATA_HEAD = b"\x03\x28\xb5\x2f\xfd"  # its version, and the mark of zstd


def begin(make_cluster):
    cluster = make_cluster(4)
    library = cluster.folder / "damaged_writes.so"
    source = Path(__file__).with_name("damaged_writes.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    for node in cluster.nodes:
        node.env = {"LD_PRELOAD": str(library), "DAMAGE": str(cluster.folder / f"{node.name}.damage")}
    return cluster.begin(save_every=200)


def damage(node, text):
    draft = Path(node.env["DAMAGE"] + ".new")
    draft.write_bytes(text)
    draft.rename(node.env["DAMAGE"])


def assert_saves_go_on(cluster):
    time.sleep(10)  # for a save that was under way
    saves, deadline = len(cluster.heard()), time.monotonic() + 120
    while len(cluster.heard()) == saves and time.monotonic() < deadline:
        time.sleep(1)
    assert len(cluster.heard()) > saves, "no step has been saved for two minutes"


def test_the_sound_machines_go_on(make_cluster):
    cluster = begin(make_cluster)
    damage(cluster.role("coordinator"), b"")
    assert_saves_go_on(cluster)
    assert cluster.logged("a message whose checksum is wrong")


def test_the_voters_keep_no_metadata_that_was_damaged_on_its_way(make_cluster):
    cluster = begin(make_cluster)
    damage(cluster.role("coordinator"), METADATA_HEAD)
    damaged_head = METADATA_HEAD[:-1] + bytes([METADATA_HEAD[-1] ^ 1])
    saves = len(cluster.heard())

    def goes_on_saving():
        for node in cluster.nodes:
            assert damaged_head not in (node.data / "keeper" / "state").read_bytes(), node.name
        return len(cluster.heard()) > saves + 2

    wait_until(goes_on_saving, "further saves")
    assert cluster.logged("the text is damaged")


@pytest.mark.parametrize(
    ("letter", "complaint"),
    [(5, "cannot coordinate: the cluster's metadata has no sound size"), (6, "do not take the metadata")],
    ids=["etcd takes it", "etcd refuses it"],
)
def test_metadata_that_is_damaged_on_its_way_to_etcd_stops_no_run(make_cluster, letter, complaint):
    cluster = begin(make_cluster)
    coordinator = cluster.role("coordinator")
    damage(coordinator, base64.b64encode(METADATA_HEAD)[:letter])
    wait_until(lambda: cluster.logged("the text is damaged"), "the metadata to be written whole")
    cluster.goes_on()
    coordinator.kill()
    assert_saves_go_on(cluster)
    assert cluster.logged(complaint)
    cluster.finish()
