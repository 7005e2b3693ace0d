"""The tutorials, the examples, and the Python package's README, work as they are written."""

import gzip
import os
import re
import shutil
import subprocess
import sys

import pandas as pd
import pytest

from harness import HALO, ROOT, Scenario, halo, reference
from test_foreign_files import SWC


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    """That of a user who has run `pip install ./python`, and has halo on the PATH."""
    folder = tmp_path_factory.mktemp("installed")
    source = shutil.copytree(ROOT / "python", folder / "source", ignore=shutil.ignore_patterns("build"))
    offline = ["--no-deps", "--no-build-isolation", "--no-index"]
    subprocess.run(
        [sys.executable, "-m", "pip", "install", *offline, "--target", folder / "site", source], check=True
    )
    assert (folder / "site" / "halosim" / "py.typed").exists()
    path = f"{HALO.parent}:{os.environ['PATH']}"
    return os.environ | {"PATH": path, "PYTHONPATH": str(folder / "site"), "MPLBACKEND": "agg", "HALO": ""}


def follow(document, folder, environment):
    """Writes the blocks that name a file, and returns what those for the shell and for Python print."""
    scripts = {"sh": "", "python": ""}
    blocks = re.findall(r"^```(\w+) ?(\S*)\n(.*?)^```", document.read_text(), re.DOTALL | re.MULTILINE)
    for language, file, code in blocks:
        if file:
            with (folder / file).open("a") as source:
                source.write(code)
        else:
            scripts[language] += code
    commands = (["bash", "-ec", scripts["sh"]], [sys.executable, "-c", scripts["python"]])
    return "".join(
        subprocess.check_output(command, cwd=folder, env=environment, text=True) for command in commands
    )


def test_the_tutorial(environment, run_dir):
    run_dir.mkdir()
    output = follow(ROOT / "docs" / "tutorial.md", run_dir, environment)
    shipped_digest = reference(Scenario("epidemic", 500)).done["digest"]
    assert output.count(f"Done: step 500, 2010 agents, digest {shipped_digest}") == 3
    assert 90 < int(re.search(r"The peak is at step (\d+)", output)[1]) < 170
    assert {file.name for file in run_dir.glob("*.png")} == {"measles.png", "flatten.png", "hunt.png"}
    assert re.search(r"CPython +equals the reference in every step", output)


def test_the_tutorial_in_cpp(environment, run_dir):
    run_dir.mkdir()
    output = follow(ROOT / "docs" / "cpp.md", run_dir, environment)
    shipped_digest = reference(Scenario("epidemic", 500)).done["digest"]
    assert output.count(f"Done: step 500, 2010 agents, digest {shipped_digest}") == 3


def test_the_examples(environment, run_dir):
    run_dir.mkdir()
    output = follow(ROOT / "docs" / "examples.md", run_dir, environment)
    core, rim = map(float, re.search(r"HIF is (\S+) in the core, and (\S+) at the rim", output).groups())
    assert core > 2 * rim > 0
    tips, rise = map(float, re.search(r"(\d+) tips, which have risen by (\S+)", output).groups())
    assert tips > 3 * 4 and rise > 20


def test_the_page_for_users_of_mesa(environment, run_dir):
    run_dir.mkdir()
    assert "All 1000 coins are there" in follow(ROOT / "docs" / "from-mesa.md", run_dir, environment)


def test_the_python_readme(environment, run_dir):
    run_dir.mkdir()
    output = follow(ROOT / "python" / "README.md", run_dir, environment)
    assert f"300 2010 {reference(Scenario('epidemic', 300)).done['digest']}" in output
    assert 0.3 < float(re.search(r"The best rate is ([\d.]+)", output)[1]) < 0.5


def test_the_recipes_for_other_programs_files(environment, run_dir):
    run_dir.mkdir()
    (run_dir / "cells.csv").write_text("x,y,z,type\n-40,25,0,cancer\n60,-10,5,CD8 T cell\n")
    centres = range(-90, 100, 20)
    rows = [f"{x},{y},{z},{x + 100},0\n" for z in centres for y in centres for x in centres]
    (run_dir / "substrates.csv").write_text("x,y,z,oxygen,debris\n" + "".join(rows))
    xenium = '"cell_id","x_centroid","y_centroid","total_counts"\n"aaab-1",847.25,326.5,28\n'
    (run_dir / "cells.csv.gz").write_bytes(gzip.compress(xenium.encode()))
    (run_dir / "neuron.swc").write_text(SWC)
    follow(ROOT / "docs" / "import.md", run_dir, environment)

    def exported(run, ending="csv"):
        halo("export", run_dir / "runs" / run, "--format=csv", "--out", run_dir / f"{run}-out.csv")
        return pd.read_csv(run_dir / f"{run}-out.{ending}")

    assert sorted(exported("physicell").kind) == ["Immune", "Tumour"]
    assert exported("substrates").set_index("kind").loc["Immune", ["x", "y", "z"]].tolist() == [160, 90, 105]
    oxygen = exported("substrates", "grids.csv").query("kind == 'oxygen'")
    assert len(oxygen) == 1000 and (oxygen.value == 20 * oxygen["voxel.0"] + 10).all()
    assert exported("xenium")[["x", "y"]].values.tolist() == [[847.25, 326.5]]
    assert exported("swc").kind.value_counts()["Neurite"] > 2 * 20
