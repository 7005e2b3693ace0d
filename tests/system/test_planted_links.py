"""A folder's owner may plant links in it. No command that root runs there may write through one."""

import contextlib
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BOUND_BY_MODES, HALO, ROOT, Process, Scenario, free_port, halo, run, wait_until

SMALL = Scenario("spheres", 2, "side=6")
OTHER_USER = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make another user's files")


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    folder = tmp_path_factory.mktemp("finished") / "run"
    run(SMALL, folder)
    return folder


@pytest.fixture
def secret(tmp_path):
    """A file that must stay as it is."""
    file = tmp_path / "secret"
    file.write_text("secret")
    file.chmod(0o604)
    before = file.stat()
    yield file
    assert file.read_bytes() == b"secret"
    assert (file.stat().st_mode, file.stat().st_uid) == (before.st_mode, before.st_uid)


def plant(link, target):
    link.parent.mkdir(parents=True, exist_ok=True)
    link.unlink(missing_ok=True)
    link.symlink_to(target)
    if os.geteuid() == 0:
        os.lchown(link, OTHER_USER, OTHER_USER)


@pytest.mark.parametrize("kind", ["csv", "hdf5", "vtkhdf"])
def test_an_export_follows_no_link_at_its_temporary_name(kind, finished, secret, tmp_path):
    plant(tmp_path / "out.partial", secret)
    halo("export", finished, "--format", kind, "--out", tmp_path / "out")
    assert not (tmp_path / "out").is_symlink()


@as_root
def test_root_writes_no_result_through_another_users_link(finished, secret, tmp_path):
    for name, command in {
        "out.csv": ["export", finished, "--format=csv"],
        "out.so": ["compile", ROOT / "share/halo/starter.cpp"],
    }.items():
        plant(tmp_path / name, secret)
        assert "another user" in halo(*command, "--out", tmp_path / name, code=2).errors


@as_root
def test_root_writes_through_no_link_of_another_user_among_the_folders_above(finished, secret, tmp_path):
    plant(link := tmp_path / "results", tmp_path)
    for command in (
        ["export", finished, "--format=csv", "--out", link / secret.name],
        ["archive", finished, "--out", link / "new/archive"],
        ["run", *SMALL.arguments(), "--dir", link / "new/run"],
    ):
        assert "another user" in halo(*command, code=2).errors
    assert not (tmp_path / "new").exists()


@as_root
def test_nor_if_its_own_link_leads_to_that_one(finished, secret, tmp_path):
    plant(tmp_path / "planted", secret)
    (tmp_path / "own").symlink_to("planted")
    assert (
        "another user" in halo("export", finished, "--format=csv", "--out", tmp_path / "own", code=2).errors
    )


@pytest.mark.parametrize("kind", ["csv", "hdf5", "vtkhdf"])
def test_an_export_through_ones_own_link_replaces_the_file_whole_or_not_at_all(kind, finished, tmp_path):
    damaged = shutil.copytree(finished, tmp_path / "damaged", ignore=shutil.ignore_patterns("keeper", "*:*"))
    shards = list(damaged.rglob("2-*.piece"))
    assert shards
    for shard in shards:
        shard.write_bytes(bytes(shard.stat().st_size))
    (target := tmp_path / "store/result").parent.mkdir()
    target.write_text("earlier")
    (link := tmp_path / "out").symlink_to("store/result")
    halo("export", damaged, "--format", kind, "--out", link, code=1)
    assert target.read_bytes() == b"earlier"
    halo("export", finished, "--format", kind, "--out", link)
    assert link.is_symlink()
    assert target.stat().st_size > 1000
    others = {target.with_name("result.provenance")} if kind == "csv" else set()
    assert set(target.parent.iterdir()) == {target, *others}


@pytest.mark.parametrize("kind", ["observables", "hdf5"])
def test_a_link_leads_past_no_write_protection(kind, finished, tmp_path):
    (target := tmp_path / "raw").write_text("precious")
    target.chmod(0o444)
    (link := tmp_path / "out").symlink_to("raw")
    refused = halo("export", finished, "--format", kind, "--out", link, prefix=BOUND_BY_MODES, code=2)
    assert "Permission denied" in refused.errors
    assert target.read_text() == "precious"


@pytest.mark.parametrize("kind", ["observables", "csv", "hdf5", "vtkhdf"])
def test_the_file_behind_a_link_keeps_its_mode(kind, finished, tmp_path):
    (target := tmp_path / "private").write_text("earlier")
    target.chmod(0o620)
    (link := tmp_path / "out").symlink_to("private")
    halo("export", finished, "--format", kind, "--out", link)
    assert target.read_bytes() != b"earlier"
    assert target.stat().st_mode & 0o7777 == 0o620


@as_root
def test_roots_own_link_leads_into_no_pipe_of_another_user(finished, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    os.chown(pipe, OTHER_USER, OTHER_USER)
    (link := tmp_path / "own").symlink_to("pipe")
    with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        assert (
            "another user" in halo("export", finished, "--format=observables", "--out", link, code=2).errors
        )
        assert not reader.read()


@pytest.fixture(scope="module")
def with_grids(tmp_path_factory):
    folder = tmp_path_factory.mktemp("with_grids") / "run"
    run(Scenario("clustering", 2), folder, "--keep=1")
    return folder


@pytest.mark.parametrize("kind", ["csv", "vtkhdf"])
def test_an_export_through_a_link_leaves_no_file_beside_those_of_another_step(kind, with_grids, tmp_path):
    def export(step, out, code=0):
        return halo("export", with_grids, "--step", step, "--format", kind, "--out", out, code=code)

    def stored():
        return {file.name: file.read_bytes() for file in store.iterdir()}

    store = tmp_path / "store"
    export(1, store / f"a.{kind}")
    earlier = stored()
    assert len(earlier) > 1
    (link := tmp_path / f"latest.{kind}").symlink_to(f"store/a.{kind}")
    if kind == "csv":
        export(2, link)
        assert stored().keys() == earlier.keys()
        assert all(content != earlier[name] for name, content in stored().items())
        assert set(tmp_path.iterdir()) == {store, link}
        export(1, store / "a.csv")
        earlier = stored()
    else:
        assert "earlier export" in export(2, link, code=2).errors
        assert stored() == earlier

    for name in earlier.keys() - {f"a.{kind}"}:
        (tmp_path / name.replace("a.", "latest.", 1)).symlink_to(f"store/{name}")
    export(2, link)
    assert stored().keys() == earlier.keys()
    assert all(content != earlier[name] for name, content in stored().items())


@pytest.mark.parametrize("exported_through_it", [False, True])
def test_the_import_of_a_link_is_that_of_its_file(exported_through_it, with_grids, tmp_path):
    def digest(file):
        done = halo("reference", *Scenario("clustering", 3).arguments(), "--import", file)
        return re.search(r"digest (\w+)", done.output)[1]

    link = tmp_path / "latest.csv"
    if exported_through_it:  # by an earlier version, which left the other files beside the link
        halo("export", with_grids, "--step=1", "--format=csv", "--out", link)
        link.rename(tmp_path / "a.csv")
    link.symlink_to("a.csv")
    halo("export", with_grids, "--step=2", "--format=csv", "--out", tmp_path / "a.csv")
    if exported_through_it:
        refused = halo("reference", *Scenario("clustering", 3).arguments(), "--import", link, code=2)
        assert "latest.provenance.json and" in refused.errors
    else:
        assert digest(link) == digest(tmp_path / "a.csv"), "the agents of step 2 came without their grids"


def test_standard_output_is_written_in_place_though_it_is_a_file(finished, tmp_path):
    with (tmp_path / "out").open("w+") as out:
        command = [HALO, "export", finished, "--format=observables", "--out=/dev/stdout"]
        subprocess.run(command, stdout=out, check=True, timeout=120)
        out.seek(0)
        assert out.read().startswith("step,")


@pytest.mark.parametrize("command", [["cluster", "init", "a", "--out"], ["new"]], ids=["init", "new"])
def test_a_new_file_is_not_made_through_a_dangling_link(command, tmp_path):
    plant(tmp_path / "new.cpp", tmp_path / "elsewhere")
    halo(*command, tmp_path / "new.cpp", code=2)
    assert not (tmp_path / "elsewhere").exists()


@as_root
@pytest.mark.parametrize("place", ["theirs/roots", "theirs/new", "link", "sticky/theirs"])
def test_root_writes_in_no_folder_that_another_user_can_replace(place, finished, tmp_path, monkeypatch):
    for folder in "theirs/roots", "sticky/theirs":
        (tmp_path / folder).mkdir(parents=True)
    for folder in "theirs", "sticky/theirs":
        os.chown(tmp_path / folder, OTHER_USER, OTHER_USER)
    (tmp_path / "sticky").chmod(0o1777)
    (tmp_path / "link").symlink_to("theirs/roots")
    before = sorted(tmp_path.rglob("*"))
    there = tmp_path / place / "out"
    assert "another user" in halo("export", finished, "--format=csv", "--out", there, code=2).errors
    assert "another user" in halo("archive", finished, "--out", there, code=2).errors
    assert "another user" in halo("run", "spheres", "--seed=1", "--steps=1", "--dir", there, code=2).errors
    monkeypatch.setenv("HALO_CACHE", str(there))
    assert "another user" in halo("describe", ROOT / "share/halo/starter.cpp", code=2).errors
    assert sorted(tmp_path.rglob("*")) == before


@as_root
def test_root_starts_no_node_in_another_users_folder(secret, tmp_path):
    host = f"127.0.0.1:{free_port()}"
    halo("cluster", "init", host, "--out", tmp_path / "cluster.toml")
    data = tmp_path / "data"
    plant(data / "vault", secret)
    os.chown(data, OTHER_USER, OTHER_USER)
    with Process("node", "--cluster", tmp_path / "cluster.toml", "--data", data, "--address", host) as node:
        wait_until(lambda: node.errors, "its first words")
    assert "another user" in node.errors


@as_root
def test_root_runs_nothing_in_another_users_run_folder_but_may_look_at_it(run_dir, secret):
    run(SMALL, run_dir)
    plant(run_dir / "logs/node0.log", secret)
    os.chown(run_dir, OTHER_USER, OTHER_USER)
    assert "another user" in halo("resume", run_dir, "--steps=3", code=2).errors
    assert "another user" in halo("run", *SMALL.arguments(), "--dir", run_dir, "--overwrite", code=2).errors
    halo("status", run_dir)


def import_of(file, code=0):
    return halo("reference", *Scenario("clustering", 3).arguments(), "--import", file, code=code)


def digest(file):
    return re.search(r"digest (\w+)", import_of(file).output)[1]


def export_csv(source, step, out, **options):
    return halo("export", source, "--step", step, "--format=csv", "--out", out, **options)


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def test_a_file_that_was_exported_through_a_link_is_imported_whole_by_its_own_name(with_grids, tmp_path):
    (link := tmp_path / "latest.csv").symlink_to("a.csv")
    halo("export", with_grids, "--format=csv", "--out", link)
    assert digest(link) == digest(tmp_path / "a.csv"), "the agents came without their grids"


def test_every_name_of_a_file_gives_its_latest_export(with_grids, tmp_path):
    (tmp_path / "store").mkdir()
    links = {"one.csv": "store/a.csv", "other.csv": "store/a.csv", "head.csv": "one.csv"}
    for link, target in links.items():
        (tmp_path / link).symlink_to(target)
    right = {}
    for step in (1, 2):
        export_csv(with_grids, step, tmp_path / "plain.csv")
        right[step] = digest(tmp_path / "plain.csv")
    names = [tmp_path / name for name in (*links, "store/a.csv")]
    for step, out in zip((1, 2, 1, 2), names, strict=True):
        export_csv(with_grids, step, out)
        assert [digest(name) for name in names] == [right[step]] * len(names)


@pytest.mark.parametrize("ending", ["grids.csv", "provenance.json"])
def test_a_file_beside_a_link_is_neither_ignored_nor_replaced(ending, with_grids, tmp_path):
    export_csv(with_grids, 1, tmp_path / "earlier.csv")
    export_csv(with_grids, 2, tmp_path / "a.csv")
    (link := tmp_path / "latest.csv").symlink_to("a.csv")
    own = shutil.copy(tmp_path / f"earlier.{ending}", tmp_path / f"latest.{ending}")
    before = contents(tmp_path)
    assert own.name in import_of(link, code=2).errors
    export_csv(with_grids, 2, link)
    assert own.name in import_of(link, code=2).errors
    assert contents(tmp_path) == before

    shutil.copy(tmp_path / f"a.{ending}", own)
    assert digest(link) == digest(tmp_path / "a.csv")


def test_an_import_finds_the_files_that_an_earlier_version_put_beside_a_link(with_grids, tmp_path):
    export_csv(with_grids, 2, link := tmp_path / "latest.csv")
    right = digest(link)
    link.symlink_to(link.rename(tmp_path / "a.csv"))
    (head := tmp_path / "head.csv").symlink_to(link)
    assert digest(link) == digest(head) == right


def test_and_does_not_go_without_them_if_it_is_given_the_targets_own_name(with_grids, tmp_path):
    export_csv(with_grids, 2, link := tmp_path / "latest.csv")
    right = digest(link)
    link.symlink_to(link.rename(target := tmp_path / "a.csv"))
    assert digest(target) == right, "the agents came without their grids"


def test_the_files_beside_a_links_target_keep_their_modes_and_their_protection(with_grids, tmp_path):
    export_csv(with_grids, 1, tmp_path / "a.csv")
    (link := tmp_path / "latest.csv").symlink_to("a.csv")
    for file in (tmp_path / "a.grids.csv", tmp_path / "a.provenance.json"):
        file.chmod(0o444)
        before = contents(tmp_path)
        assert "Permission denied" in export_csv(with_grids, 2, link, prefix=BOUND_BY_MODES, code=2).errors
        assert contents(tmp_path) == before
        file.chmod(0o600)
        export_csv(with_grids, 2, link)
        assert file.stat().st_mode & 0o7777 == 0o600


@as_root
def test_root_follows_no_link_that_is_planted_beside_the_target_of_its_own(with_grids, secret, tmp_path):
    plant(tmp_path / "a.grids.csv", secret)
    (link := tmp_path / "latest.csv").symlink_to("a.csv")
    assert "another user" in export_csv(with_grids, 2, link, code=2).errors


@pytest.mark.parametrize("name", ["a.csv", "link.csv"])
def test_an_export_makes_no_file_beside_a_pipe(name, finished, with_grids, tmp_path):
    def through_pipes(source, pipes, code=0):
        with contextlib.ExitStack() as stack:
            # While this is open too, no reader sees an end, whether or not halo opens the pipe.
            writers = [stack.enter_context(open(pipe, "r+b", buffering=0)) for pipe in pipes]
            readers = [stack.enter_context(open(pipe, "rb")) for pipe in pipes]
            pool = stack.enter_context(ThreadPoolExecutor(len(pipes)))
            texts = [pool.submit(reader.read) for reader in readers]
            try:
                errors = export_csv(source, 2, tmp_path / name, code=code).errors
            finally:
                for writer in writers:
                    writer.close()
            assert set(tmp_path.iterdir()) == {*pipes, link}
            return errors, [text.result() for text in texts]

    os.mkfifo(agents := tmp_path / "a.csv")
    (link := tmp_path / "link.csv").symlink_to("a.csv")
    errors, texts = through_pipes(with_grids, [agents], code=2)
    assert "grids" in errors
    assert texts == [b""]
    assert through_pipes(finished, [agents])[1][0].count(b"\n") > 1
    os.mkfifo(grids := tmp_path / "a.grids.csv")
    assert all(text.count(b"\n") > 1 for text in through_pipes(with_grids, [agents, grids])[1])
