"""Attacks on saves that delete their predecessors at once, and on imports that come in several parts."""

import random
import subprocess
import time

import pytest

from cluster import ENDLESS, RECOMPUTED
from harness import Scenario, halo, wait_until
from networks import needs_root

pytestmark = [needs_root, pytest.mark.long]

MIB = 1 << 20
RESERVE = 128 * MIB  # which a node leaves free


def on(node, script):
    return subprocess.run(
        [*node.prefix, "sh", "-ec", script], check=True, capture_output=True, text=True
    ).stdout


def test_cramped_disks_keep_the_announced_step_through_old_metadata_and_a_lost_disk(make_cluster):
    """Each disk holds two saves and a half, so there is no save before the last to fall back on."""
    cluster = make_cluster(3)
    for node in cluster.nodes:
        on(node, f"mkdir {node.data} && mount -t tmpfs -o size=600m small {node.data}")
        node.options.append("--allow-memory")
    cluster.begin(Scenario("jumpers", ENDLESS, "side=36 jump=2"), save_every=2)
    share = 54_000 * 250 * 2 // 3
    for node in cluster.nodes:
        with node.frozen():
            on(node, f"cp -a {node.data}/keeper {cluster.folder}/state-of-{node.name}")
            free = int(on(node, f"df -B1 --output=avail {node.data} | tail -1"))
            shards = sum(map(int, on(node, f"find {node.data}/vault -name '*.piece*' -printf '%s '").split()))
            on(node, f"fallocate -l {free + shards - RESERVE - 5 * share // 2} {node.data}/filler")

    for turn, loser in enumerate(2 * cluster.nodes):
        cluster.goes_on(cluster.nodes)
        wait_until(lambda: cluster.status()["runs"][-1].get("machines", 0) >= 2, "two copies")
        time.sleep(turn / 20)
        cluster.cut_all_power()
        for node in cluster.nodes:
            names = on(node, f"find {node.data}/vault -name '*.piece' -printf '%f '").split()
            assert len({name.split("-")[0] for name in names}) <= 3, "the disks are not cramped"
            on(
                node,
                f"rm -r {node.data}/keeper; cp -a {cluster.folder}/state-of-{node.name} {node.data}/keeper",
            )
        on(loser, f"rm -r {loser.data}/vault {loser.data}/entries")
        for node in cluster.nodes:
            node.start()
    cluster.goes_on(cluster.nodes)
    assert not any(RECOMPUTED in event["reason"] for event in cluster.heard("recovery"))
    cluster.finish()


@pytest.mark.parametrize("victim", ["coordinator", "keeper"])
def test_an_import_of_several_parts_is_whole_though_a_disk_is_lost_between_them(
    make_cluster, tmp_path, victim
):
    draw, file = random.Random(1), tmp_path / "agents.csv"
    rows = (",".join(f"{draw.uniform(0, 83.9):.4f}" for _ in "xyz") for _ in range(700_000))
    file.write_text("\n".join(["x,y,z", *rows, ""]))
    words = [*Scenario("jumpers", 2, "side=84 jump=2").arguments(), "--import", file, "--json"]
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    lost = cluster.role(victim)
    with lost.at_each_sync("delay_exit=200ms"), cluster.command("submit", *words, "--watch") as client:
        wait_until(lambda: list(cluster.folder.glob("n?/vault/*/0-0-1-*.piece")), "the second part")
        lost.cut_power()
        assert not client.events("submitted")
        lost.swap_disk()
        lost.start()
        client.wait_for("submitted")
        # Every shard must have two copies by now, so another disk may go with all its shards.
        other = cluster.without(lost)[0]
        other.kill()
        for shard in other.shards(0):
            shard.unlink()
        other.start()
        done = client.finish().done
    expected = halo("reference", *words).done
    assert (done["agents"], done["digest"]) == (expected["agents"], expected["digest"])
    wait_until(lambda: cluster.status()["runs"][-1].get("machines", 0) >= 2, "two copies of the import")
    cluster.verify()
