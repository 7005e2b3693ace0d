"""A first state from a user's own CSV or HDF5 file."""

import csv

import h5py
import numpy as np
import pytest

from harness import Scenario, halo, run

SPHERES = Scenario("spheres", steps=5, settings="side=12")


def reference_with(file, scenario=SPHERES, code=0):
    return halo("reference", *scenario.arguments(), "--import", file, "--json", code=code)


@pytest.mark.sample
def test_csv_and_hdf5_give_the_run_and_the_reference_the_same_state(tmp_path, run_dir):
    positions = np.random.default_rng(1).uniform(0, 12, (9000, 3))
    with open(tmp_path / "cells.csv", "w", encoding="utf-8-sig", newline="") as file:
        writer = csv.writer(file, quoting=csv.QUOTE_ALL)
        writer.writerow(["z", "x", "y", "words.1"])
        writer.writerows([z, x, y, 7] for x, y, z in positions)
    with h5py.File(tmp_path / "cells.h5", "w") as file:
        file["agents/Sphere/id"] = np.arange(1, 9001)
        file["agents/Sphere/position"] = positions
        file["agents/Sphere/words"] = np.tile(7 * (np.arange(56) == 1), (9000, 1))

    expected = reference_with(tmp_path / "cells.csv").done
    assert expected["agents"] == 9000
    assert reference_with(tmp_path / "cells.h5").done["digest"] == expected["digest"]
    done = run(SPHERES, run_dir, "--nodes", 3, "--import", tmp_path / "cells.csv").done
    assert done["digest"] == expected["digest"]
    halo("verify", run_dir)


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("", "empty"),
        ("x,y\n1,2\n", "column 'z' is missing"),
        ("x,y,z,colour\n1,2,3,4\n", "no column 'colour'"),
        ("x,y,z,x\n1,2,3,4\n", "'x' is there twice"),
        ("x,y,z\n1,2,3\n\n1,2\n", "line 4: it has 2 values"),
        ("x,y,z\n1,2,3\n1,two,3\n", "line 3: column 'y'"),
        ("x,y,z\n1,,3\n", "line 2: column 'y'"),
        ("x,y,z\n1,nan,3\n", "line 2: y is nan"),
        ("x,y,z\n1,2,13", "line 2: z is 13"),
        ("x,y,z,words.0\n1,2,3,-1\n", "line 2: column 'words.0' must be a whole number"),
        ("kind,x,y,z\nCube,1,2,3\n", "line 2: the model has no kind 'Cube'"),
        ("id,x,y,z\n0,1,2,3\n", "line 2: the id is 0"),
        ("id,x,y,z\n5,1,2,3\n6,1,2,3\n5,4,4,4\n", "line 4: id 00000000000000000000000000000005 is also"),
        ('x,y,z\n"1,2,3\n', "never closed"),
        ('x,y,z\n1"1,2,3\n', "line 2: a quote"),
    ],
)
def test_a_mistake_in_csv_is_named(tmp_path, text, words):
    (tmp_path / "cells.csv").write_text(text)
    assert words in reference_with(tmp_path / "cells.csv", code=2).errors


@pytest.mark.parametrize(
    ("datasets", "words"),
    [
        ({"Sphere/diameter": [1.0]}, "'position' is missing"),
        ({"Cube/position": [[1, 2, 3]]}, "/agents/Cube: the model has only: Sphere"),
        ({"Sphere/position": [[1, 2]]}, "position: it has 2 numbers"),
        ({"Sphere/position": [[1, 2, 3]], "Sphere/id": [1, 2]}, "it has 1 rows"),
        ({"Sphere/position": [[1, 2, 3]], "Sphere/id": [-1]}, "row 0: column 'id' must be an id"),
        ({"Sphere/position": [[1, 2, 3]], "Sphere/id": [1.5]}, "row 0: column 'id' must be an id"),
        ({"Sphere/position": [[1, 2, 3]], "Sphere/colour": [1]}, "colour: the model has no such field"),
        ({"Sphere/position": [[1, 2, 3], [1, 2, -3]]}, "row 1: z is -3"),
        ({"Sphere/position": [[1, 2, 3]] * 2, "Sphere/id": [4, 4]}, "row 1: id"),
    ],
)
def test_a_mistake_in_hdf5_is_named(tmp_path, datasets, words):
    with h5py.File(tmp_path / "cells.h5", "w") as file:
        for name, values in datasets.items():
            file[f"agents/{name}"] = values
    assert words in reference_with(tmp_path / "cells.h5", code=2).errors


def test_a_bad_import_leaves_no_run_behind(tmp_path, run_dir):
    (tmp_path / "cells.csv").write_text("id,x,y,z\n5,1,2,3\n5,4,4,4\n")
    assert "line 3" in run(SPHERES, run_dir, "--import", tmp_path / "cells.csv", code=2).errors
    assert not run_dir.exists()


def test_a_health_that_the_epidemic_does_not_have_fails_the_run(tmp_path, run_dir):
    (file := tmp_path / "people.csv").write_text("x,y,z,health\n1,1,1,24\n50,2,2,1\n")
    epidemic = Scenario("epidemic", 2)
    assert "(which is 24)" in reference_with(file, epidemic, code=1).errors
    assert (
        "(which is 24)"
        in halo("run", *epidemic.arguments(), "--import", file, "--dir", run_dir, code=1).errors
    )


def test_a_signal_of_a_layer_that_the_cortex_does_not_have_fails_the_run(tmp_path, run_dir):
    run(Scenario("cortex", 300, "scale=0.01"), run_dir)
    halo("export", run_dir, "--format=csv", "--out", file := tmp_path / "cortex.csv")
    rows = list(csv.DictReader(file.read_text().splitlines()))
    with file.open("w", newline="") as text:
        writer = csv.DictWriter(text, rows[0])
        writer.writeheader()
        writer.writerows(row | {"layer": 6} if row["kind"] == "Signal" else row for row in rows)
    words = (*Scenario("cortex", 330, "scale=0.01").arguments(), "--import", file, "--from-step=300")
    assert "(which is 6)" in halo("reference", *words, code=1).errors
