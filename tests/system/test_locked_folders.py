"""A process writes only into the folder that it has locked, whatever comes to have its name."""

import fcntl
import os
import signal

import pytest

from harness import Scenario, halo, processes_using, reference, run, start_run, wait_until

SMALL = Scenario("epidemic", 10, "scale=0.1", seed=2)
ENDLESS = Scenario("epidemic", 10**9, "scale=0.1")


def contents(folder):
    return {file: file.is_file() and file.read_bytes() for file in folder.rglob("*")}


def test_a_node_leaves_alone_a_disk_that_comes_after_its_start_unless_it_can_lock_it(make_cluster, tmp_path):
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    cluster.ask("submit", *ENDLESS.arguments(), "--save-every=1")
    wait_until(node.shards, "a save")
    with node.frozen():
        node.data.rename(tmp_path / "hidden")
        (node.data / "keeper/etcd").mkdir(parents=True)
        (node.data / "keeper/state").write_text("the real metadata")
        before = contents(node.data)
        lock = os.open(node.data, os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX)
    wait_until(lambda: not node.running() or contents(node.data) != before, "the node to end")
    os.close(lock)
    assert contents(node.data) == before
    assert node.process.returncode == 2
    assert "no longer the folder" in node.log.read_text()
    assert "another halo process is using" in node.log.read_text()


def test_nodes_go_on_with_disks_that_come_after_their_start(make_cluster, tmp_path):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    done = cluster.ask("submit", *SMALL.arguments(), "--watch", "--json").done
    for index, node in enumerate(cluster.nodes):
        node.kill()
        node.data.rename(tmp_path / f"disk{index}")
    for node in cluster.nodes:
        node.start()
    for index, node in enumerate(cluster.nodes):
        wait_until((node.data / "keeper").exists, "the node to take the empty folder")
        with node.frozen():
            node.data.rename(tmp_path / f"hidden{index}")
            (tmp_path / f"disk{index}").rename(node.data)
    for node in cluster.nodes:
        wait_until(lambda node=node: "no longer the folder" in node.log.read_text(), "the node to notice")
    assert all(node.running() for node in cluster.nodes)
    assert cluster.ask("watch", "--json").done["digest"] == done["digest"]
    cluster.verify()


def test_a_node_whose_folder_is_taken_away_is_given_copies_again(make_cluster, tmp_path):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.ask("submit", *ENDLESS.arguments(), "--save-every=1")
    wait_until(node.shards, "a save")
    node.data.rename(tmp_path / "removed")
    wait_until(lambda: not node.running() or node.shards(), "a save in the new folder")
    assert node.running()


def test_a_drained_node_whose_folder_is_taken_away_ends(make_cluster, tmp_path):
    """It is about to be switched off, so it must not be given copies again."""
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.start()
    cluster.ask("submit", *ENDLESS.arguments(), "--save-every=1", "--nodes=4")
    cluster.ask("drain", node.name)
    node.data.rename(tmp_path / "removed")
    wait_until(lambda: not node.running() or node.data.exists(), "the node to notice")
    assert not node.data.exists()


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_run_whose_folder_is_taken_away_leaves_the_next_one_there_alone(run_dir, tmp_path, nodes):
    with start_run(ENDLESS, run_dir, "--save-every=1", "--nodes", nodes) as first:
        first.wait_for("saved")
        pids = [first.popen.pid, *processes_using(run_dir)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        run_dir.rename(tmp_path / "removed")
        run(SMALL, run_dir)
        before = contents(run_dir)
        for pid in reversed(pids):
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: first.popen.poll() is not None or contents(run_dir) != before, "its end")
        assert contents(run_dir) == before
        assert "no longer the folder" in first.finish(code=1).errors
    assert run(SMALL, run_dir, "--reuse").done["digest"] == reference(SMALL).done["digest"]


def test_a_run_whose_folder_is_taken_away_as_it_begins_leaves_the_next_one_there_alone(run_dir, tmp_path):
    """The first is stopped after its first file."""
    renames = "rename,renameat,renameat2"
    hold = ["strace", "-o", os.devnull, f"--trace={renames}", f"--inject={renames}:signal=STOP:when=1"]
    with start_run(ENDLESS, run_dir, prefix=hold) as first:
        wait_until((run_dir / "run.json.unfinished").exists, "its first file")
        run_dir.rename(tmp_path / "removed")
        run(SMALL, run_dir)
        before = contents(run_dir)
        os.killpg(first.popen.pid, signal.SIGCONT)
        assert "no longer the folder" in first.finish(code=1).errors
    assert contents(run_dir) == before


def test_a_run_with_a_relative_folder_ends_when_its_working_folder_is_replaced(tmp_path):
    project = tmp_path / "project"
    project.mkdir()
    with start_run(ENDLESS, "a", cwd=project) as first:
        first.wait_for("progress")
        project.rename(tmp_path / "old")
        project.mkdir()
        wait_until(lambda: first.popen.poll() is not None or any(project.iterdir()), "its end")
        assert not any(project.iterdir())
        assert "no longer the folder" in first.finish(code=1).errors


@pytest.mark.parametrize("mode", ["no_folder_locks", "nfs", "gpfs", "lustre"])
def test_a_folder_has_one_user_where_only_files_can_be_locked(run_dir, odd_disk, mode):
    env = odd_disk(mode, "flock")
    with start_run(ENDLESS, run_dir, env=env) as first:
        first.wait_for("progress")
        assert "another halo process" in run(SMALL, run_dir, "--overwrite", code=2, env=env).errors
        halo("stop", run_dir, env=env)
        first.finish(code=1)
    run(SMALL, run_dir, "--overwrite", env=env)


def test_no_run_begins_where_nothing_can_be_locked(run_dir, odd_disk):
    assert "cannot lock" in run(SMALL, run_dir, code=2, env=odd_disk("no_locks")).errors


@pytest.mark.parametrize(
    ("mode", "option", "remedy"),
    [("lustre", "localflock", "with `flock`"), ("nfs", "nolock", "without `nolock`")],
)
def test_nor_where_a_lock_binds_only_its_own_host(run_dir, odd_disk, mode, option, remedy):
    assert remedy in run(SMALL, run_dir, code=2, env=odd_disk(mode, option)).errors


def test_a_run_is_kept_from_others_even_if_its_lock_file_is_removed(run_dir):
    with start_run(ENDLESS, run_dir) as first:
        first.wait_for("progress")
        os.killpg(first.popen.pid, signal.SIGSTOP)
        (run_dir / "halo.lock").unlink()
        assert "another halo process" in run(SMALL, run_dir, "--overwrite", code=2).errors


def test_an_export_keeps_off_an_output_that_another_host_is_writing(run_dir, tmp_path, odd_disk):
    run(SMALL, run_dir)
    export = ["export", run_dir, "--format=csv", "--out", tmp_path / "a.csv"]
    with (tmp_path / ".a.csv.halo-lock").open("w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        assert "another halo process is writing" in halo(*export, code=2, env=odd_disk("gpfs")).errors
    halo(*export, env=odd_disk("gpfs"))

    without_locks = odd_disk("lustre", "localflock")
    halo(*export, env=without_locks)
    assert not list(tmp_path.glob(".a.csv*"))
    (tmp_path / ".a.csv.halo-writing").touch()
    assert "remove" in halo(*export, code=2, env=without_locks).errors


def test_hdf5_is_written_and_read_where_flock_fails(run_dir, tmp_path, odd_disk):
    env = odd_disk("no_lock_daemon")
    run(SMALL, run_dir)
    halo("export", run_dir, "--format=hdf5", "--out", tmp_path / "a.h5", env=env)
    halo("reference", *SMALL.arguments(), "--import", tmp_path / "a.h5", env=env)


def test_a_lock_that_only_a_stale_cache_of_names_leads_to_is_not_taken(run_dir, odd_disk):
    """On NFS, a name can go on leading to its old file, while another host has locked a new one."""
    with start_run(ENDLESS, run_dir, env=odd_disk("nfs")) as first:
        first.wait_for("progress")
        with (run_dir / "halo.lock").open("rb") as old:
            first.popen.terminate()
            first.finish(code=1)
            (run_dir / "halo.lock").write_bytes(old.read())
    assert "another halo process" in run(SMALL, run_dir, "--overwrite", code=2, env=odd_disk("nfs")).errors
