"""A folder's owner may plant links in it. No command that root runs there may write through one."""

import os

import pytest

from harness import ROOT, Process, Scenario, free_port, halo, run, wait_until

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


@pytest.mark.parametrize("command", [["cluster", "init", "a", "--out"], ["new"]], ids=["init", "new"])
def test_a_new_file_is_not_made_through_a_dangling_link(command, tmp_path):
    plant(tmp_path / "new.cpp", tmp_path / "elsewhere")
    halo(*command, tmp_path / "new.cpp", code=2)
    assert not (tmp_path / "elsewhere").exists()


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
