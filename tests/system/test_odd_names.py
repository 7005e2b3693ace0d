"""Names and paths that are not UTF-8 either work or are refused at once. None spoils what is saved."""

import os
import shutil

import pytest

from harness import BUILD, Scenario, halo, reference, run

LATIN_1 = os.fsdecode(b"caf\xe9")
SMALL = Scenario("spheres", 2, "side=12")


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_run_below_such_a_folder_is_saved_and_read(nodes, tmp_path):
    folder, archive = tmp_path / LATIN_1 / "run", tmp_path / LATIN_1 / "archive"
    run(SMALL, folder, "--nodes", nodes)
    halo("archive", folder, "--out", archive)
    for saved in (folder, archive):
        halo("verify", saved)


def test_a_model_in_such_a_file_runs(tmp_path):
    model = shutil.copy(BUILD / "lib" / "halo" / "models" / "spheres.so", tmp_path / f"{LATIN_1}.so")
    done = run(Scenario(model, SMALL.steps, SMALL.settings), tmp_path / "run").done
    assert done["digest"] == reference(SMALL).done["digest"]
    halo("verify", tmp_path / "run")


@pytest.mark.parametrize("option", ["--name", "--machine", "--rack", "--address"])
def test_a_node_refuses_such_a_name(option, tmp_path):
    halo("cluster", "init", "127.0.0.1:7400", "127.0.0.2:7400", "127.0.0.3:7400", cwd=tmp_path)
    words = {"--address": "127.0.0.1:0", option: f"{LATIN_1}:1"}.items()
    node = ["node", "--cluster=cluster.toml", "--data=data", "--solo", *map("=".join, words)]
    assert "not UTF-8" in halo(*node, cwd=tmp_path, code=2).errors


def test_recover_refuses_such_a_name(tmp_path):
    halo("cluster", "init", "127.0.0.1:7400", "127.0.0.2:7400", "127.0.0.3:7400", cwd=tmp_path)
    recover = ["cluster", "recover", "--cluster=cluster.toml", "--timeout=1", f"--gone={LATIN_1}"]
    assert "not UTF-8" in halo(*recover, cwd=tmp_path, code=2).errors
