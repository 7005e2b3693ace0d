"""halo deletes and replaces only files that it made."""

import shutil

import h5py
import pytest

from harness import ROOT, Scenario, halo, run, wait_until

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


@pytest.mark.parametrize("command", ["resume", "overwrite"])
def test_a_users_files_among_a_nodes_outlive_that_node(run_dir, command):
    run(SMALL, run_dir, "--nodes=2")
    own = put(run_dir, "nodes/0/notes.txt", "nodes/1/meshes/a.csv", "nodes/7/notes.txt")
    if command == "resume":
        resumed = halo("resume", run_dir, "--steps=15", "--threads=1", "--json")
        assert len({event["node"] for event in resumed.events("node")}) == 2
        halo("resume", run_dir, "--steps=20", "--nodes=1", "--threads=1")
    else:
        run(SMALL, run_dir, "--overwrite")
    assert [file.read_text() for file in own] == ["mine"] * 3
    assert [file.name for file in (run_dir / "nodes/1").iterdir()] == ["meshes"]
    assert {file.name for file in (run_dir / "nodes").iterdir()} == {"0", "1", "7"}


@pytest.mark.parametrize("definition", ["{}", '{"name": "wound", "seed": 3, "model_name": "epidemic"}'])
def test_a_users_own_run_json_makes_no_run(run_dir, definition):
    put(run_dir, "model.so", "logs/node1.log", "nodes/1/mesh.csv")
    (run_dir / "run.json").write_text(definition)
    before = contents(run_dir)
    for option in ("--overwrite", "--reuse"):
        run(SMALL, run_dir, option, code=2)
    halo("resume", run_dir, "--steps=3", code=2)
    assert contents(run_dir) == before


@pytest.fixture(scope="module")
def cortex(tmp_path_factory):
    """Has lines, grids, messages and frames."""
    folder = tmp_path_factory.mktemp("cortex") / "run"
    run(Scenario("cortex", 40, "scale=0.02"), folder, "--keep=10", "--frames=every=10")
    return folder


@pytest.mark.parametrize("follows_export", [False, True], ids=["first", "second"])
@pytest.mark.parametrize(
    "name", ["t.grids.csv", "t.messages.csv", "t.provenance.json", "t.lines.vtkhdf", "t.grid.cue.vtkhdf"]
)
def test_an_export_replaces_no_file_beside_it_that_no_export_wrote(cortex, tmp_path, name, follows_export):
    kind = "vtkhdf" if name.endswith("vtkhdf") else "csv"
    words = ["export", cortex, "--format", kind, "--out", tmp_path / f"t.{kind}"]
    if follows_export:
        halo(*words, "--step=10")
        halo(*words)
        assert (tmp_path / name).exists()
    put(tmp_path, name)
    before = contents(tmp_path)
    for choice in ([], ["--kinds=Soma"]):
        assert "remove it" in halo(*words, *choice, code=2).errors
    assert contents(tmp_path) == before


def test_an_export_replaces_no_tree_that_another_program_wrote(cortex, tmp_path):
    words = ["export", cortex, "--format=swc", "--out", tmp_path]
    halo(*words)
    halo(*words)
    put(tmp_path, next(tmp_path.iterdir()).name)
    before = contents(tmp_path)
    halo(*words, code=2)
    assert contents(tmp_path) == before


@pytest.mark.parametrize("first", ["csv", "vtkhdf"])
def test_an_export_of_one_file_leaves_none_of_the_earlier_export_that_it_replaces(cortex, tmp_path, first):
    words = ["export", cortex, "--out", tmp_path / f"t.{first}", "--format"]
    for second in ([first, "--table=frames"], ["observables"], ["hdf5"], ["stream"]):
        halo(*words, first)
        halo(*words, *second, "--step=10")
        assert [file.name for file in tmp_path.iterdir()] == [f"t.{first}"]
    halo(*words, first)
    (tmp_path / f"t.{first}").rename(tmp_path / "kept")
    before = contents(tmp_path)
    assert "not of this export" in halo(*words, first, "--table=frames", code=2).errors
    assert contents(tmp_path) == before


@pytest.mark.parametrize("call", ["unlink,unlinkat", "rename,renameat,renameat2"])
def test_an_export_that_was_killed_among_its_files_can_be_repeated(cortex, tmp_path, call):
    words = ["export", cortex, "--format=csv", "--out", tmp_path / "t.csv"]
    for turn in range(1, 5):
        halo(*words, "--step=10")
        killer = ("strace", "-fo", "/dev/null", f"--trace={call}", f"--inject={call}:signal=KILL:when={turn}")
        assert halo(*words, prefix=killer, code=None).code != 0
    halo(*words)


def test_no_output_replaces_a_file_of_a_run_an_archive_or_a_cluster(run_dir, tmp_path):
    run(SMALL, run_dir)
    halo("archive", run_dir, "--out", tmp_path / "archive")
    halo("cluster", "init", "a", "--out", tmp_path / "site/lab.toml")
    (tmp_path / "link").symlink_to("archive/archive.record")
    before = contents(tmp_path)
    for file in before.keys() - set(run_dir.glob("logs/*")):
        assert "belongs to" in halo("export", run_dir, "--format=csv", "--out", file, code=2).errors
    halo("compile", ROOT / "share/halo/starter.cpp", "--out", run_dir / "model.so", code=2)
    assert contents(tmp_path) == before


@pytest.mark.parametrize("out", ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"])
@pytest.mark.parametrize("redirection", [">", ">>"])
def test_an_export_to_an_open_file_goes_between_what_else_is_written(cortex, tmp_path, out, redirection):
    (file,) = put(tmp_path, "all.txt")
    shell = ["sh", "-c", f'(echo a; "$@"; code=$?; echo z; exit $code) {redirection} {file}', "sh"]
    words = ["export", cortex, "--out", out, "--format"]
    start = "minea\n" if redirection == ">>" else "a\n"
    halo(*words, "observables", prefix=shell)
    assert file.read_text() == start + halo(*words, "observables").output + "z\n"
    for kind in ("hdf5", "vtkhdf"):
        put(tmp_path, file.name)
        halo(*words, kind, prefix=shell, code=2)
        assert file.read_text() == start + "z\n"


@pytest.mark.parametrize("words", [["export", "--format=csv"], ["export", "--format=hdf5"], ["archive"]])
def test_a_limit_on_the_size_of_files_is_an_error_that_leaves_nothing(cortex, tmp_path, words):
    failed = halo(*words, cortex, "--out", tmp_path / "out", prefix=["prlimit", "--fsize=5000"], code=1)
    assert "too large" in failed.errors
    assert contents(tmp_path) == {}


@pytest.mark.parametrize("megabytes", [600, 1000, 1500])
def test_threads_that_cannot_start_end_no_command_by_a_signal(megabytes):
    limits = ["prlimit", f"--as={megabytes << 20}", "--core=0"]
    words = Scenario("epidemic", 2, "scale=50").arguments()
    ended = halo("observe", *words, "--threads=256", prefix=limits, code=None)
    assert ended.code in (0, 1), ended.errors


@pytest.mark.parametrize(
    "options", [[], ["--keep=40"], ["--frames=every=20"]], ids=["steps", "keep", "frames"]
)
def test_a_run_that_is_copied_over_its_shorter_trial_is_not_read_as_the_trial(run_dir, tmp_path, options):
    run(SMALL, run_dir, "--nodes=3")
    halo("resume", run_dir, "--steps=20", "--threads=1")
    backup = shutil.copytree(run_dir, tmp_path / "backup")
    done = run(Scenario("epidemic", 60, "scale=0.1"), run_dir, "--overwrite", *options).done
    shutil.copytree(run_dir, backup, dirs_exist_ok=True)
    status = halo("status", backup, code=None)
    assert done["digest"] in status.output if status.code == 0 else "different runs" in status.errors


def test_an_edited_or_copied_grid_outlives_later_exports(cortex, tmp_path):
    words = ["export", cortex, "--format=vtkhdf", "--out", tmp_path / "t.vtkhdf"]
    halo(*words)
    copy = shutil.copy(grid := tmp_path / "t.grid.cue.vtkhdf", tmp_path / "t.grid.cue.step40.vtkhdf")
    with h5py.File(grid, "r+") as file:
        file["VTKHDF/PointData/cue"][0] = 7
    before = {file: file.read_bytes() for file in (grid, copy)}
    halo(*words, "--table=frames")
    halo(*words, code=2)
    assert before.items() <= contents(tmp_path).items()


def test_an_edited_tree_outlives_a_later_export(cortex, tmp_path):
    halo(*(words := ["export", cortex, "--format=swc", "--out", tmp_path]))
    tree = next(tmp_path.iterdir())
    tree.write_text(edited := tree.read_text() + "99 3 1 1 1 1 1\n")
    halo(*words, code=2)
    assert tree.read_text() == edited
