"""Power cuts everywhere, and disks that are old, empty, gone, damaged, full or slow."""

import subprocess

import pytest

from cluster import CORTEX, JUMPERS, RECOMPUTED, long
from harness import Scenario, halo, run, wait_until
from networks import needs_root


def start(nodes):
    for node in nodes:
        node.start()


@pytest.mark.parametrize("size", [2, *long(3, 7)])
def test_power_cut_everywhere(make_cluster, size):
    cluster = make_cluster(size).begin(CORTEX)
    cluster.cut_all_power()
    start(cluster.nodes)
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("everywhere", [False, True], ids=["alone", "power_cut"])
def test_keeper_comes_back_with_a_wrong_disk(make_cluster, disk, everywhere):
    cluster = make_cluster(3).begin()
    node = cluster.role("coordinator")
    copy = node.copy_disk() if disk == "old" else None
    cluster.goes_on(cluster.nodes)
    cluster.cut_all_power() if everywhere else node.kill()
    node.swap_disk(copy)
    start(cluster.nodes if everywhere else [node])
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_each_disk_in_turn_is_lost_as_soon_as_a_step_is_saved(make_cluster):
    """Nothing that a saved step needs may still be waiting for its second copy: the model, above all."""
    cluster = make_cluster(3).begin()
    for node in cluster.nodes:
        cluster.cut_all_power()
        node.swap_disk()
        start(cluster.nodes)
        cluster.goes_on()
    cluster.finish()


def test_power_cut_everywhere_and_one_machine_gone(make_cluster):
    cluster = make_cluster(4).begin()
    gone = cluster.role("coordinator")
    cluster.cut_all_power()
    start(cluster.without(gone))
    cluster.goes_on(cluster.without(gone))
    cluster.finish()


def test_old_disk_and_a_node_that_was_away_do_not_outvote_the_third(make_cluster):
    cluster = make_cluster(3).begin()
    away, old, good = cluster.nodes
    copy = old.copy_disk()
    away.cut_power()
    cluster.goes_on([old, good])
    cluster.cut_all_power()
    old.swap_disk(copy)
    start([away, old])
    cluster.waits_because(f"no answer from {good.address}")
    assert not away.etcd_pids() and not old.etcd_pids()

    good.start()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_operator_declares_a_machine_gone_after_a_power_cut(make_cluster):
    cluster = make_cluster(3).begin()
    gone, *left = cluster.nodes
    cluster.cut_all_power()
    start(left)
    cluster.waits_because("halo cluster recover")
    cluster.ask("cluster", "recover", "--gone", gone.host)
    cluster.goes_on(left)
    cluster.finish()


def test_operator_declares_all_of_etcd_gone(make_cluster):
    cluster = make_cluster(5).begin(JUMPERS, "--copies", 4)
    gone, left = cluster.nodes[:3], cluster.nodes[3:]
    cluster.cut_all_power()
    start(left)
    cluster.waits_because("halo cluster recover")
    cluster.ask("cluster", "recover", "--gone", *(node.address for node in gone))
    for node in gone:
        node.swap_disk()
    start(gone)
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def flip_bits(file):
    content = bytearray(file.read_bytes())
    for at in range(100, len(content), 1000):
        content[at] ^= 1
    file.write_bytes(content)


def shorten(file):
    file.write_bytes(file.read_bytes()[:-50])


@pytest.mark.parametrize(
    "harm", [flip_bits, shorten, lambda file: file.unlink()], ids=["flip", "cut", "remove"]
)
def test_harmed_shards_are_read_from_their_other_copies(make_cluster, harm):
    cluster = make_cluster(3).begin()
    cluster.cut_all_power()
    harmed = [file for file in cluster.nodes[0].shards() if file.stat().st_size > 0]
    assert harmed
    for file in harmed:
        harm(file)
    start(cluster.nodes)
    cluster.goes_on(cluster.nodes)
    assert not any(RECOMPUTED in event["reason"] for event in cluster.heard("recovery"))
    cluster.finish()


def test_missing_copies_of_a_kept_step_are_made_again(make_cluster):
    cluster = make_cluster(3).begin(JUMPERS, "--keep", 5)
    copies = sum(len(node.shards(5)) for node in cluster.nodes)
    cluster.nodes[0].kill()
    for file in cluster.nodes[0].shards(5):
        file.unlink()
    cluster.nodes[0].start()
    wait_until(lambda: sum(len(node.shards(5)) for node in cluster.nodes) >= copies, "the repair")
    cluster.goes_on(cluster.nodes)
    cluster.finish()
    cluster.verify("--step", 5)


@pytest.mark.parametrize("kept", [0, 10], ids=["first_state", "older_save"])
def test_step_whose_copies_are_all_gone_is_computed_again_and_not_announced_twice(make_cluster, kept):
    cluster = make_cluster(3).begin(JUMPERS, *(["--keep", kept] if kept else []))
    cluster.cut_all_power()
    for node in cluster.nodes:
        for file in set(node.shards()) - set(node.shards(kept)):
            file.unlink()
    start(cluster.nodes)
    recovery = cluster.watchers[0].wait_for("recovery", lambda event: RECOMPUTED in event["reason"])
    assert recovery["from_step"] == kept
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_history_whose_copies_are_all_gone_is_computed_again(tmp_path):
    folder, epidemic = tmp_path / "run", Scenario("epidemic", 5000, "scale=0.1")
    run(epidemic, folder, "--nodes", 2, "--save-every", 100)
    halo("export", folder, "--format", "observables", "--out", tmp_path / "before.csv")
    log_segments = [file for file in folder.rglob("*.blob") if file.name.split("-")[1] != "0"]  # 0: the model
    assert len(log_segments) >= 4
    for file in log_segments:
        file.unlink()
    refused = halo("archive", folder, "--out", tmp_path / "archive", code=1)
    assert "halo resume" in refused.errors
    halo("resume", folder)
    halo("export", folder, "--format", "observables", "--out", tmp_path / "after.csv")
    assert (tmp_path / "after.csv").read_text() == (tmp_path / "before.csv").read_text()
    halo("verify", folder)


def test_kept_step_whose_copies_are_all_gone_is_computed_again_by_resume(tmp_path):
    folder = tmp_path / "run"
    run(Scenario("epidemic", 30, "scale=0.1"), folder, "--nodes", 2, "--keep", 10)
    for file in list(folder.rglob("10-*.piece")):
        file.unlink()
    halo("verify", folder, "--step", 10, code=1)
    halo("resume", folder)
    halo("verify", folder, "--step", 10)


def on(node, script):
    subprocess.run([*node.prefix, "sh", "-c", script], capture_output=True)


@needs_root
@pytest.mark.parametrize("full", [1, 2])
def test_full_disks_move_copies_or_delay_the_save(make_cluster, full):
    cluster = make_cluster(3)
    small = cluster.nodes[:full]
    for node in small:
        image = f"{node.data}.ext4"
        on(node, f"truncate -s 400m {image} && mkfs.ext4 -q -m 0 {image}")
        on(node, f"mkdir {node.data} && mount -o loop {image} {node.data} && rm {image}")
    cluster.begin()
    for node in small:
        on(node, f"cat /dev/zero > {node.data}/filler")
    if full == 1:
        cluster.goes_on()
    else:
        cluster.waits_because("disk")
        heard = cluster.heard()
        cluster.waits_because("disk")
        assert cluster.heard() == heard
    for node in small:
        on(node, f"rm {node.data}/filler")
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@needs_root
@pytest.mark.parametrize("action", [*long("delay_enter=1s"), "delay_enter=20s", "error=EIO"])
def test_disk_that_is_slow_hangs_or_fails_to_sync(make_cluster, action):
    cluster = make_cluster(4).begin()
    with cluster.role("coordinator").at_each_sync(action):
        cluster.goes_on()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@needs_root
@pytest.mark.long
def test_disk_that_hangs_for_good_is_done_without_and_another_machine_can_then_go(make_cluster):
    cluster = make_cluster(4).begin()
    hung, other = cluster.role("coordinator"), cluster.role("keeper")
    with hung.at_each_sync("delay_enter=1000s"):
        wait_until(lambda: cluster.logged("its disk hangs"), "the node to notice")
        cluster.goes_on(cluster.nodes)
        other.kill()
        cluster.goes_on(cluster.without(other))
    wait_until(lambda: cluster.logged("its disk works again"), "the disk to be used again")
    cluster.finish()


def test_submitted_run_outlives_a_power_cut_and_an_empty_disk(make_cluster):
    cluster = make_cluster(3)
    start(cluster.nodes)
    coordinator = cluster.role("coordinator")
    cluster.submit(JUMPERS)
    cluster.cut_all_power()
    coordinator.swap_disk()
    start(cluster.nodes)
    cluster.watch()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_a_node_that_runs_etcd_stays_in_touch_while_no_file_can_be_removed(make_cluster):
    """As on a file system that is frozen, where more than the syncs hang."""
    cluster = make_cluster(4)
    start(cluster.nodes)
    cluster.submit(Scenario("jumpers", 10, "side=12"), "--watch")
    coordinator = cluster.role("coordinator")
    node = wait_until(
        lambda: next((node for node in cluster.without(coordinator) if node.etcd_pids()), None), "etcd"
    )
    with node.at_each_sync("delay_enter=600s", "fsync,fdatasync,unlink,unlinkat,rmdir,mkdir"):
        cluster.ask("drain", node.name)
        assert node.name in [member["name"] for member in cluster.status()["nodes"]]
        assert not node.etcd_pids()
