"""A coordinator whose larger messages are damaged before they are encrypted."""

import subprocess
import time
from pathlib import Path

import pytest

from known_bugs import expect, known_bug


@pytest.mark.long
@known_bug("H2", race=True)
def test_the_sound_machines_go_on(make_cluster):
    cluster = make_cluster(4)
    library = cluster.folder / "damaged_writes.so"
    source = Path(__file__).with_name("damaged_writes.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    for node in cluster.nodes:
        node.env = {"LD_PRELOAD": str(library), "DAMAGE": str(cluster.folder / f"{node.name}.damage")}
    cluster.begin(save_every=200)
    Path(cluster.role("coordinator").env["DAMAGE"]).touch()
    time.sleep(10)  # for a save that was under way
    saves, deadline = len(cluster.heard()), time.monotonic() + 120
    while len(cluster.heard()) == saves and time.monotonic() < deadline:
        time.sleep(1)
    expect(len(cluster.heard()) > saves, "no step has been saved for two minutes")
