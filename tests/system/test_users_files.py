"""halo deletes and replaces only files that it made."""

import pytest

from harness import Scenario, halo, run, wait_until

SMALL = Scenario("epidemic", 10, "scale=0.1")


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def put(folder, *names):
    """Writes files of the user's own."""
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text("mine")
    return [folder / name for name in names]


def test_a_node_deletes_only_its_own_unfinished_uploads(make_cluster):
    cluster = make_cluster(1)
    (node,) = cluster.nodes
    own = put(node.data, "incoming/scan.tif", "incoming/scans/mouse.tif", "incoming/vault+notes.1")
    (stale,) = put(node.data, "incoming/vault+0000000000000001+5-1-0-0.piece.7")
    node.start()
    wait_until(lambda: not stale.exists(), "the stale upload to go")
    cluster.status()
    assert all(file.exists() for file in own)


@pytest.mark.parametrize("has_run", [False, True], ids=["no_run", "beside_a_run"])
def test_a_clusters_file_and_keys_are_not_taken_for_a_local_runs(run_dir, has_run, tmp_path):
    run(SMALL, run_dir)
    for name in ["cluster.toml", "keys"] + ([] if has_run else ["run.json"]):
        (run_dir / name).rename(tmp_path / name)
    halo("cluster", "init", "a", "b", "c", "--out", run_dir / "cluster.toml")
    before = contents(run_dir)
    halo("resume", run_dir, "--steps=20", "--threads=1", code=2)
    run(SMALL, run_dir, "--overwrite", code=2)
    assert contents(run_dir) == before


def test_a_users_files_in_a_runs_folders_outlive_resuming_and_overwriting(run_dir):
    run(SMALL, run_dir, "--nodes=2")
    own = put(run_dir, "logs/slurm-12.out", "logs/nodes.log", "keys/id_ed25519", "nodes/list.txt")
    halo("resume", run_dir, "--steps=20", "--nodes=1", "--threads=1")
    run(Scenario("epidemic", 5, "scale=0.1", seed=2), run_dir, "--overwrite")
    assert all(file.exists() for file in own)
    assert not (run_dir / "logs/node1.log").exists()


def test_an_export_leaves_a_file_that_is_named_like_its_draft(run_dir):
    run(SMALL, run_dir)
    (own,) = put(run_dir, "cells.csv.partial")
    halo("export", run_dir, "--format=csv", "--out", run_dir / "cells.csv")
    assert own.exists()
