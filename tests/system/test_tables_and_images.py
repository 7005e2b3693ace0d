"""Tables and images as parameters: how they are read, stored with a run, and told apart."""

import gzip
import re

import numpy as np
import pytest

from checks import joined
from cluster import ENDLESS
from harness import Scenario, halo, plugin_for_tests, reference, run

BIOPSY = plugin_for_tests("biopsy")
DOSES = "step,level,route,given\n2,1.5,vein,1\n10,0,vein,1\n12,9,everywhere,0\n"
BONE, VESSEL = 1, 2


def tissue(side=16):
    """A wall of bone at x = 32, with a vessel on its low side."""
    labels = np.zeros((side, side, side), np.uint8)
    labels[side // 2 : side * 5 // 8] = BONE
    labels[: side // 8, : side // 4] = VESSEL
    return labels


@pytest.fixture
def files(tmp_path):
    (tmp_path / "doses.csv").write_text(DOSES)
    np.save(tmp_path / "tissue.npy", tissue())
    return tmp_path


def treated(folder, steps=14):
    return Scenario(BIOPSY, steps, f"doses=@{folder}/doses.csv tissue=@{folder}/tissue.npy")


def value_of(name, file, *options):
    described = halo("describe", BIOPSY, f"--set={name}=@{file}", *options).output
    return re.search(f"parameter {name} = (data:[0-9a-f]{{32}})", described)[1]


def test_a_run_keeps_them_when_their_files_are_gone(files, run_dir):
    expected = reference(treated(files)).done
    assert expected["digest"] != reference(Scenario(BIOPSY, 14)).done["digest"]
    run(treated(files, 6), run_dir / "a", "--nodes=2", "--keep=5")
    for name in ("doses.csv", "tissue.npy"):
        (files / name).unlink()
    halo("archive", run_dir / "a", "--out", run_dir / "archive")
    halo("verify", run_dir / "a", "--sample")
    for command in [
        ["resume", run_dir / "a", "--nodes=1"],
        ["reference", "--from", run_dir / "archive"],
        ["run", BIOPSY, "--from", run_dir / "archive", "--dir", run_dir / "b"],
    ]:
        assert halo(*command, "--steps=14", "--json").done["digest"] == expected["digest"], command


def test_a_cluster_keeps_them_when_its_coordinator_is_lost(files, make_cluster):
    cluster = make_cluster(3)
    cluster.begin(treated(files, ENDLESS))
    cluster.role("coordinator").kill()
    cluster.goes_on()
    cluster.finish()


def test_contents_make_a_run_the_same_and_names_do_not(files, run_dir):
    run(treated(files, 6), run_dir / "a")
    (files / "study").mkdir()
    (files / "study" / "course.csv").write_text(DOSES)
    (files / "study" / "all.toml").write_text('doses = "@course.csv"\ntissue = "@../tissue.npy"\n')
    again = run(Scenario(BIOPSY, 6), run_dir / "a", "--reuse", "--config", files / "study" / "all.toml")
    assert again.events("folder")[0]["found"] == "finished"

    (files / "doses.csv").write_text(DOSES.replace("10,0", "10,7"))
    assert "another choice of parameters" in run(treated(files, 6), run_dir / "a", "--reuse", code=2).errors
    branch = ["reference", "--from", run_dir / "a", "--steps=14", f"--set=doses=@{files}/doses.csv", "--json"]
    assert halo(*branch).done["digest"] == reference(treated(files)).done["digest"]
    (files / "doses.csv").write_text(DOSES + "3,5,everywhere,1\n")
    assert "--past-treatments" in halo(*branch, code=2).errors


def test_a_table_is_the_same_however_it_was_saved(files):
    clean = value_of("doses", files / "doses.csv")
    numbered = "".join(f"{row or ''},{line}\n" for row, line in enumerate(DOSES.splitlines()))
    for name, text, *options in [
        ("windows.csv", "\ufeff" + DOSES.replace("\n", "\r\n") + ",,,\r\n"),
        ("tabs.txt", DOSES.replace(",", "\t")),
        ("semicolons.csv", DOSES.replace(",", "; ")),
        ("german.csv", DOSES.replace(",", ";").replace(".", ","), "--decimal-comma"),
        ("spelt.csv", DOSES.replace("10,0", "010,0.00").replace("1.5", '"+15E-1"')),
        ("numbered.csv", numbered),
        ("titled.csv.gz", 'The "A" arm; June\n' + DOSES, "--skip-lines=1"),
    ]:
        (files / name).write_bytes((gzip.compress if name.endswith(".gz") else bytes)(text.encode()))
        assert value_of("doses", files / name, *options) == clean, name
    (files / "other.csv").write_text("Note,GIVEN,Route,Level,Step\nfirst,TRUE,Vein,1.5,2\n,True,vein,0,10\n")
    other = Scenario(BIOPSY, 14, f"doses=@{files}/other.csv tissue=@{files}/tissue.npy")
    assert reference(other).done["digest"] == reference(treated(files)).done["digest"]


def test_an_image_is_the_same_in_any_type_and_order(files):
    labels = np.random.default_rng(1).integers(0, 3, (9, 4, 19))
    for values, types in [
        (labels, "u1 i2 >u4 i8 f4 >f8"),
        (labels * 300, "u2 i4 f8"),
        (labels - 0.5, "f4 f8"),
    ]:
        names = set()
        for number, dtype in enumerate(types.split()):
            np.save(files / "a.npy", values.astype(dtype, order="CF"[number % 2]))
            names.add(value_of("tissue", files / "a.npy"))
        np.save(files / "a.npy", values + 2.0**-40)
        assert len(names) == 1 and value_of("tissue", files / "a.npy") not in names


@pytest.mark.parametrize(
    "name, contents, advice",
    [
        (
            "doses",
            DOSES.replace("1.5", "150"),
            "row 1: column 'level' must be a number from 0 to 100, not '150'",
        ),
        ("doses", DOSES.replace("10,0", "10,"), "row 2: column 'level' must be"),
        ("doses", DOSES.replace("12", "1/2"), "column 'step' must be a whole number"),
        ("doses", DOSES.replace("level", "dose"), "needs one column 'level'"),
        ("doses", DOSES.replace("route", "level"), "needs one column 'level'"),
        (
            "doses",
            DOSES.replace(",", ";").replace(".", ","),
            "line 2: the file has both semicolons and commas",
        ),
        ("doses", DOSES.replace("vein", "\x1b[2J"), "not '?[2J'"),
        ("doses", "level\n1\n\n3\n", "line 4: the value above this one is empty"),
        ("doses", 'level\n1\n""\n3\n', "line 4: the value above this one is empty"),
        ("doses", "\nlevel\n1\n3\n\n", "needs one column 'step'"),
        ("doses", "", "must start with the names"),
        ("doses", np.zeros((4, 2)), "shape (rows, 4)"),
        ("tissue", DOSES, "must be an image"),
        ("tissue", np.zeros((2, 2, 2, 3)), "one, two or three dimensions"),
        ("tissue", np.zeros((2, 0)), "no voxels"),
        ("tissue", np.zeros(2, complex), "must be bool, whole numbers"),
        ("tissue", np.array([2**53 + 1]), "would lose digits"),
        ("voxels", DOSES, "not a table"),
    ],
)
def test_a_mistake_is_named(tmp_path, name, contents, advice):
    file = tmp_path / ("a.csv" if isinstance(contents, str) else "a.npy")
    file.write_text(contents) if isinstance(contents, str) else np.save(file, contents)
    assert advice in halo("describe", BIOPSY, f"--set={name}=@{file}", code=2).errors


def test_a_file_that_is_cut_short_or_lacks_its_sign_is_refused(files):
    (files / "a.csv.gz").write_bytes(gzip.compress(DOSES.encode())[:-9])
    (files / "a.npy").write_bytes((files / "tissue.npy").read_bytes()[:-1])
    for setting, advice in [
        (f"doses=@{files}/a.csv.gz", "cut short"),
        (f"tissue=@{files}/a.npy", "its shape needs"),
        (f"doses={files}/doses.csv", "@FILE.csv"),
    ]:
        assert advice in halo("describe", BIOPSY, "--set", setting, code=2).errors


def test_a_mask_shapes_the_walls_and_vessels_of_a_substance(files, run_dir):
    run(treated(files, 6), run_dir)
    halo("export", run_dir, "--format=csv", "--out", files / "a.csv")
    x, y, _, drug = np.loadtxt(files / "a.grids.csv", delimiter=",", skiprows=1, usecols=range(1, 5)).T
    is_vessel = (x == 0) & (y < 2)
    assert (drug[is_vessel] == 1.5).all() and (drug[x >= 4] == 0).all()
    assert drug[(x == 1) & (y < 2)].min() > 0 and drug[~is_vessel].max() < 1.5


@pytest.mark.parametrize("wrap", ["false", "true"])
def test_no_cell_enters_or_jumps_an_obstacle(tmp_path, run_dir, wrap):
    solid = np.random.default_rng(1).random((50, 23, 37)) < 0.2
    solid[[0, 25]] = True
    np.save(tmp_path / "solid.npy", solid)
    scenario = Scenario(BIOPSY, 200, f"tissue=@{tmp_path}/solid.npy wrap={wrap} voxels=1")
    saves = run(scenario, run_dir, "--keep=0").events("saved")
    assert set(joined(saves[1:], "observables")["trespassers"]) == {0}
    places = []
    for step in (0, 200):
        halo("export", run_dir, "--format=csv", f"--step={step}", "--out", tmp_path / "a.csv")
        rows = sorted(line.split(",") for line in (tmp_path / "a.csv").read_text().splitlines()[1:])
        places.append(np.array([row[2:5] for row in rows], float))
    assert ((places[0][:, 0] < 32) == (places[1][:, 0] < 32)).all()
    assert np.median(np.linalg.norm(places[1] - places[0], axis=1)) > 20
