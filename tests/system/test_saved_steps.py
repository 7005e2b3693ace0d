"""halo verify, diff and archive, and going on from an archive."""

import shutil

import pytest

from harness import Scenario, halo, plugin_for_tests, reference, run, start_run

MEDLEY = Scenario(plugin_for_tests("medley"), steps=30)
SPHERES = Scenario("spheres", steps=20, settings="side=18")


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[100] ^= 1
    path.write_bytes(content)


@pytest.mark.sample
def test_verify_reads_every_copy_and_export_reads_around_damage(run_dir, tmp_path):
    done = run(SPHERES, run_dir, "--nodes", 3).done
    (event,) = halo("verify", run_dir, "--json").events("verified")
    assert (event["digest"], event["intact"], event["copies"]) == (done["digest"], True, 2)

    name = next(run_dir.rglob("*.piece")).name
    first, second = run_dir.rglob(name)
    export = ("export", run_dir, "--format", "csv", "--out", tmp_path / "cells.csv")
    for copy in (first, second):
        flip_a_bit(copy)
        assert f"{name} on {copy.parents[2]} is damaged" in halo("verify", run_dir, code=1).errors
        halo(*export)
        assert len((tmp_path / "cells.csv").read_text().splitlines()) == 1 + done["agents"]
        flip_a_bit(copy)

    first.unlink()
    assert "missing" in halo("verify", run_dir, code=1).errors
    flip_a_bit(second)
    (tmp_path / "cells.csv").unlink()
    (tmp_path / "cells.provenance.json").unlink()
    assert not halo("verify", run_dir, "--json", code=1).events("verified")[0]["intact"]
    assert "no sound copy" in halo(*export, code=1).errors
    assert not list(tmp_path.glob("cells*"))


def test_a_copy_that_was_never_finished_is_not_counted(run_dir):
    """A run can end while a spare copy is on its way."""
    run(SPHERES, run_dir, "--nodes", 3)
    shard = next(run_dir.rglob("*.piece"))
    path = shard.relative_to(shard.parents[2])
    (spare,) = (node / path for node in (run_dir / "nodes").iterdir() if not (node / path).exists())
    spare.parent.mkdir(parents=True, exist_ok=True)
    spare.write_bytes(shard.read_bytes()[:1000])
    assert halo("verify", run_dir, "--json").events("verified")[0]["copies"] == 2

    shard.write_bytes(spare.read_bytes())
    assert "missing" in halo("verify", run_dir, code=1).errors


def test_a_run_is_read_while_it_saves_and_deletes(run_dir, tmp_path):
    endless = Scenario("spheres", steps=10**6, settings="side=18")
    with start_run(endless, run_dir, "--nodes", 3, "--save-every", 5) as process:
        process.wait_for("saved")
        for number, source in enumerate([run_dir, run_dir / "cluster.toml"] * 3):
            halo("archive", source, "--out", tmp_path / str(number))
            (archived,) = halo("verify", tmp_path / str(number), "--json").events("verified")
            saved = process.wait_for("saved", lambda event, step=archived["step"]: event["step"] == step)
            assert archived["digest"] == saved["digest"]
            halo("verify", source)


def test_an_archive_outlives_its_run(run_dir, tmp_path):
    run(MEDLEY, run_dir, "--nodes", 3, "--keep", 10)
    archive = tmp_path / "archive"
    halo("archive", run_dir, "--step", 10, "--out", archive)
    assert "not an empty folder" in halo("archive", run_dir, "--out", archive, code=2).errors
    shutil.rmtree(run_dir)

    assert "--from" in halo("resume", archive, code=2).errors
    assert "at least 10" in halo("run", "--from", archive, "--steps", 5, "--dir", run_dir, code=2).errors
    resumed = halo("run", "--from", archive, "--steps", 30, "--dir", run_dir, "--nodes", 2, "--json")
    assert resumed.done["digest"] == reference(MEDLEY).done["digest"]
    halo("export", archive, "--format", "observables", "--out", tmp_path / "series.csv")
    assert (tmp_path / "series.csv").read_text().splitlines()[-1].startswith("10,")


def test_a_branch_equals_the_references_and_diff_finds_where_it_parts(run_dir, tmp_path):
    run(SPHERES, run_dir, "--nodes", 2, "--keep", 19)
    branch = ("--from", run_dir, "--from-step", 19, "--steps", 20, "--set", "noise=0.02", "--json")
    done = halo("run", *branch, "--dir", tmp_path / "branch").done
    assert done["digest"] == halo("reference", *branch).done["digest"]

    assert "The same" in halo("diff", run_dir, tmp_path / "branch", "--step", 19).output
    found = halo("diff", run_dir, tmp_path / "branch", code=1).output
    assert found.startswith("Sphere ")
    assert ": x is " in found
    assert f"{done['agents']} agents differ" in found
    assert "size" in halo("reference", *branch, "--set", "side=24", code=2).errors
