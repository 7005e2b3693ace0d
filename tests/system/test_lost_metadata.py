"""Every voter comes back with older metadata, or none. The runs return from their metadata files."""

import shutil
import signal

import pytest

from cluster import JUMPERS, erase_known_history, long
from harness import Scenario, halo, reference, run, wait_until
from networks import needs_root

SHORT = Scenario("jumpers", 20, "side=12 jump=5")


def start(nodes):
    for node in nodes:
        node.start()


def copy_disks(nodes):
    return {node: node.copy_disk() for node in nodes}


def put_back_metadata(nodes, copies=None):
    """Takes only the metadata from each node's snapshot. Without snapshots, the nodes have no metadata."""
    for node in nodes:
        shutil.rmtree(node.data / "keeper")
        if copies:
            shutil.copytree(copies[node] / "keeper", node.data / "keeper")


def run_to_end(cluster, name, *options, scenario=SHORT):
    """Returns the run's id."""
    words = ["submit", *scenario.arguments(), "--name", name, "--save-every", 5, "--watch", "--json"]
    return int(cluster.ask(*words, *options).events("submitted")[0]["run"])


def runs(cluster):
    return {int(status["run"]): status for status in cluster.status().get("runs", [])}


def history(cluster, run_id):
    return cluster.ask("watch", "--run", run_id, "--json").events("saved")


def files_of(nodes, run_id):
    return {file for node in nodes for file in node.data.glob(f"vault/{run_id:016x}/*")}


def recover(cluster, gone):
    cluster.ask("cluster", "recover", "--gone", *(node.address for node in gone))


@pytest.mark.parametrize("metadata", ["old", "none"])
def test_an_active_run_goes_on_from_its_last_announced_step(make_cluster, metadata):
    cluster = make_cluster(3).begin(JUMPERS, "--keep", 5)
    copies = copy_disks(cluster.nodes) if metadata == "old" else None
    cluster.goes_on(cluster.nodes)
    cluster.cut_all_power()
    announced = cluster.heard()[-1]["step"]
    put_back_metadata(cluster.nodes, copies)
    start(cluster.nodes)
    if metadata == "none":
        cluster.waits_because("no metadata")
        recover(cluster, cluster.nodes)
    assert cluster.saved_step() >= announced
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_finished_runs_return_and_forgotten_ones_do_not(make_cluster):
    cluster = make_cluster(3)
    start(cluster.nodes)
    forgotten = run_to_end(cluster, "forgotten")
    copies = copy_disks(cluster.nodes)
    cluster.ask("forget", "--run", forgotten)
    finished = run_to_end(cluster, "finished", "--keep", 10)
    told = history(cluster, finished)
    cluster.cut_all_power()
    put_back_metadata(cluster.nodes, copies)
    start(cluster.nodes)

    assert list(runs(cluster)) == [finished]
    assert history(cluster, finished) == told
    cluster.verify("--step", 10)
    assert run_to_end(cluster, "next") not in (forgotten, finished)


@pytest.mark.parametrize("absence", ["paused", *long("killed")])
def test_replicas_that_come_back_after_newer_runs_bring_theirs(make_cluster, absence):
    cluster = make_cluster(3)
    keepers = cluster.nodes[:]
    start(keepers)
    first = run_to_end(cluster, "first")
    copies = copy_disks(keepers)
    replicas = [cluster.add_node(), cluster.add_node()]
    start(replicas)
    lost = run_to_end(cluster, "lost", "--keep", 10, "--nodes", 5, "--copies", 4)
    told = history(cluster, lost)
    for node in replicas:
        node.signal(signal.SIGSTOP if absence == "paused" else signal.SIGKILL)
    for node in keepers:
        node.kill()
    erase_known_history(cluster.file)
    for node in keepers:
        node.swap_disk(copies[node])
        node.start()
    newer = run_to_end(cluster, "newer")

    for node in replicas:
        node.signal(signal.SIGCONT) if absence == "paused" else node.start()
    wait_until(lambda: len(cluster.status()["nodes"]) == 5, "the replicas")
    assert list(runs(cluster)) == [first, lost, newer]
    with cluster.command("watch") as client:
        assert f"give --run {newer} or --run {lost}" in client.finish(code=2).errors
    assert history(cluster, lost) == told
    wait_until(lambda: runs(cluster)[lost].get("machines", 0) >= 4, "the lost copies to be made again")
    cluster.verify("--run", lost, "--step", 10)
    cluster.verify("--run", newer)
    assert not cluster.logged("recomputes run"), "every shard had a copy left"


@needs_root
def test_two_sides_that_both_went_on_become_one_cluster_with_the_runs_of_both(make_cluster):
    """An old disk and a wiped former voter cannot reach the present voters, who keep running."""
    cluster = make_cluster(2)
    stale = old, wiped = cluster.nodes[:]
    present = [cluster.add_node(), cluster.add_node()]
    unused_file = cluster.copy_files("unused")
    start(stale)
    cluster.status()
    snapshot = old.copy_disk()
    start(present)
    first = run_to_end(cluster, "first", "--nodes", 4)
    told = history(cluster, first)
    cluster.ask("drain", wiped.name)
    cluster.ask("drain", old.name)

    cluster.partition(stale)
    for node, disk in [(wiped, None), (old, snapshot)]:
        node.kill()
        node.swap_disk(disk)
        node.file = unused_file
    start(stale)
    words = ["submit", *SHORT.arguments(), "--name=second", f"--cluster={unused_file}", "--watch", "--json"]
    second = int(halo(*words, "--timeout=280", prefix=old.prefix).events("submitted")[0]["run"])

    cluster.network.heal()
    wait_until(lambda: len(cluster.status()["nodes"]) == 4, "one cluster")
    assert set(runs(cluster)) == {first, second}
    assert history(cluster, first) == told
    for run_id in (first, second):
        cluster.verify("--run", run_id)


@pytest.mark.parametrize("lost", ["", ".sketch", ".manifest", ".manifest .sketch"])
def test_files_without_a_metadata_file_stay_until_they_are_forgotten(make_cluster, lost):
    cluster = make_cluster(3)
    start(cluster.nodes)
    first = run_to_end(cluster, "first")
    copies = copy_disks(cluster.nodes)
    bare = run_to_end(cluster, "bare", "--keep", 5)

    def is_tidy():
        """Superseded saves and sketches have gone, so every file that is left must stay."""
        found = files_of(cluster.nodes, bare)
        steps = {int(file.name.split("-")[0]) for file in found if file.suffix in (".piece", ".manifest")}
        sketches = [file.name for file in found if file.suffix == ".sketch"]
        return steps == {5, SHORT.steps} and sketches == sketches[:1] * 3

    def is_superseded(file):
        is_of_a_save = file.suffix in (".piece", ".manifest")
        return file.suffix == ".sketch" or (
            is_of_a_save and int(file.name.split("-")[0]) not in (5, SHORT.steps)
        )

    if ".sketch" not in lost:
        wait_until(is_tidy, "superseded files to go")
    cluster.cut_all_power()
    for file in files_of(cluster.nodes, bare):
        if file.suffix in lost.split():
            file.unlink()
    files = files_of(cluster.nodes, bare)
    put_back_metadata(cluster.nodes, copies)
    for node in cluster.nodes:
        shutil.rmtree(node.data / "entries", ignore_errors=True)
    erase_known_history(cluster.file)
    start(cluster.nodes)
    with cluster.command("status", "--json") as client:
        wait_until(lambda: f"lacks run {bare}" in client.errors or client.popen.poll() is not None, "the run")
        assert not client.output
        cluster.ask("cluster", "recover")
        client.finish()
    if len(lost.split()) < 2:
        wait_until(lambda: bare in runs(cluster), "the run to be listed again")
        assert cluster.ask("watch", "--run", bare, "--json").done
        if lost == ".manifest":
            cluster.ask("resume", "--run", bare, "--watch")
        else:
            assert files_of(cluster.nodes, bare) >= {file for file in files if not is_superseded(file)}
        cluster.verify("--run", bare)
    else:
        run_to_end(cluster, "next", "--forget-earlier")
        wait_until(lambda: not files_of(cluster.nodes, first), "the forgotten run to be deleted")
        assert bare not in runs(cluster)
        assert files_of(cluster.nodes, bare) == files

    cluster.ask("forget", "--run", bare)
    wait_until(lambda: not files_of(cluster.nodes, bare), "its files to be deleted")


@pytest.mark.parametrize("nodes", [1, 2])
def test_the_folder_of_a_local_run_outlives_its_metadata(run_dir, nodes):
    run(SHORT, run_dir, "--nodes", nodes, "--save-every", 5)
    for folder in run_dir.glob("nodes/*/keeper"):
        shutil.rmtree(folder)
    halo("verify", run_dir)
    resumed = halo("resume", run_dir, "--steps", 30, "--json")
    assert [event["step"] for event in resumed.events("saved")] == [25, 30]
    assert resumed.done["digest"] == reference(Scenario(SHORT.model, 30, SHORT.settings)).done["digest"]


def test_a_local_run_that_was_begun_again_while_its_files_were_away_is_resumed(run_dir, tmp_path):
    """Its metadata then has the run twice, and neither knew of the other."""
    run(SHORT, run_dir, "--nodes", 1)
    away = shutil.move(run_dir / "nodes", tmp_path / "away")
    halo("resume", run_dir, "--nodes", 1)
    for name in ("entries", "vault"):
        for path in away.glob(f"*/{name}/*"):
            shutil.move(path, run_dir / "nodes" / path.relative_to(away))
    resumed = halo("resume", run_dir, "--steps", 30, "--json")
    assert resumed.done["digest"] == reference(Scenario(SHORT.model, 30, SHORT.settings)).done["digest"]


def test_a_last_survivor_tells_of_its_runs_and_lets_them_be_read(make_cluster, run_dir):
    """It can put no metadata file on a second machine, and must not wait for that."""
    cluster = make_cluster(2)
    start(cluster.nodes)
    run_id = run_to_end(cluster, "a")
    cluster.cut_all_power()
    start(cluster.nodes[:1])
    recover(cluster, cluster.nodes[1:])
    status = runs(cluster)[run_id]
    assert (status["digest"], status["machines"]) == (reference(SHORT).done["digest"], 1)
    assert "metadata file" in status["warning"]
    cluster.ask("export", "--format", "csv", "--out", run_dir / "agents.csv")


def test_a_run_that_the_client_knows_of_is_denied_only_after_recover(make_cluster):
    """Every disk has gone back, so nothing but the client's files knows better."""
    cluster = make_cluster(3)
    start(cluster.nodes)
    first = run_to_end(cluster, "first")
    copies = copy_disks(cluster.nodes)
    lost = run_to_end(cluster, "lost")
    cluster.cut_all_power()
    for node in cluster.nodes:
        node.swap_disk(copies[node])
    start(cluster.nodes)
    with cluster.command("status", "--json") as client:
        wait_until(lambda: f"lacks run {lost}" in client.errors or client.popen.poll() is not None, "the run")
        assert not client.output
        cluster.ask("cluster", "recover")
        client.finish()
    assert list(runs(cluster)) == [first]
