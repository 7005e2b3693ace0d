"""Imports of files that were not made for the model."""

import gzip

import numpy as np
import pytest

import halosim
from harness import halo

SPHEROID = ["spheroid", "--set=side=100", "--seed=1", "--steps=0"]
CLEAN = "kind,x,y,z\nTumour,1.5,2,3\nImmune,40,50,60\n"
# A body of three points; a dendrite that splits in three; one long piece of axon, listed before its parent.
SWC = """# by hand, in \xb5m
9 2 0 0 -25 0.25 1
1 1 0 0 0 3 -1
 2 1 0 -3 0 3 1
3\t1\t0\t3\t0\t3\t1
4 3 5 0 0 0.5 3
5 3 7 0 0 0.3 4
6 3 5 2 0 0.3 4
7 3 5 -2 0 0.3 4
"""


def imported(file, text, *options, code=0):
    data = text if isinstance(text, bytes) else text.encode()
    file.write_bytes(gzip.compress(data) if file.suffix == ".gz" else data)
    return halo("reference", *SPHEROID, "--import", file, *options, "--json", code=code)


@pytest.mark.parametrize(
    "name, text, options",
    [
        ("a.csv", "index,KIND,X,Y,Z\n0,tumour,1.5,2,3\n1,IMMUNE,40,50,60\n", ""),
        ("a.csv", CLEAN.replace(",", ";").replace(".", ","), "--decimal-comma"),
        ("a.csv", CLEAN.replace("1.5", '"1,5"'), "--decimal-comma --separator=,"),
        ("a.txt", "Slide 7\n\n" + CLEAN.replace(",", "|"), "--skip-lines=1 --separator=|"),
        (
            "a.csv",
            "-48.5,-48,3,0\n-10,0,60,1\n",
            "--columns=x,y,z,kind --recode=kind:0=Tumour --recode=kind:1=Immune --origin -50,-50",
        ),
        (
            "a.tsv.gz",
            "id\tClass\ty\tx\tz\tn1\tn2\n0\tTumour\t1.5\t2\t3\t\t\n1\tCD8: T, NK\t40\t50\t60\ta\t\n",
            [
                "--kind-column=class",
                "--recode=Class:CD8: T, NK=Immune",
                "--rename=x=y",
                "--rename=y=x",
                "--ignore=id,n*",
            ],
        ),
        (
            "a.csv",
            "kind,x,y,z,note\nTumour,1.5,2,3,a;b\nImmune,40,50,60,\n",
            "--ignore-unknown --separator=,",
        ),
    ],
)
def test_it_gives_the_state_of_the_clean_file(tmp_path, name, text, options):
    other = imported(tmp_path / name, text, *(options.split() if isinstance(options, str) else options))
    assert other.done["digest"] == imported(tmp_path / "clean.csv", CLEAN).done["digest"]


@pytest.mark.parametrize(
    "text, options, advice",
    [
        (CLEAN.replace(",", ";").replace(".", ","), "", "line 2: the file has both semicolons and commas"),
        (CLEAN.replace("1.5", '"1,500"'), "", "give --decimal-comma; thousands must have no mark"),
        (CLEAN.replace(",", ";").replace("1.5", "1.500"), "--decimal-comma", "line 2: '1.500' has a point"),
        (CLEAN.encode("utf-16"), "", "not UTF-8 text"),
        ("Slide 7\n" + CLEAN, "", "--skip-lines"),
        (CLEAN.partition("\n")[2], "", "--columns"),
        (
            CLEAN.replace("1.5", "-1.5"),
            "",
            "line 2: x is -1.5, which is not from 0 to 100. If the file's world",
        ),
        (CLEAN.replace("kind", "type"), "", "--kind-column"),
        (CLEAN, "--rename=w=x", "needs one column 'w', but the file has: kind, x, y, z"),
        (CLEAN, "--ignore=w*", "needs one column 'w*'"),
        (CLEAN, "--rename=y=x", "column 'x' is there twice"),
        (CLEAN, "--rename=y=x --rename=y=z", "cannot become both"),
        ("kind,x,y,z,r\nImmune,1,2,3,4\n", "--rename=r=radus --ignore-unknown", "no column 'radus'"),
    ],
)
def test_what_is_in_doubt_is_named(tmp_path, text, options, advice):
    assert advice in imported(tmp_path / "a.csv", text, *options.split(), code=2).errors


def test_the_options_are_part_of_a_runs_identity(tmp_path, run_dir):
    (tmp_path / "a.csv").write_text(CLEAN)
    command = ["run", *SPHEROID, "--import", tmp_path / "a.csv", "--dir", run_dir, "--reuse", "--threads=1"]
    halo(*command, "--origin=1,1,1")
    assert "which is finished" in halo(*command, "--origin=1,1,1").errors
    for other in (["--origin=1,1,2"], ["--origin=1,1,1", "--rename=x=y", "--rename=y=x"]):
        assert "another first state" in halo(*command, *other, code=2).errors


def test_a_compressed_file_has_its_grids_beside_it(tmp_path):
    (tmp_path / "a.grids.csv.gz").write_bytes(
        gzip.compress(b"kind,voxel.0,voxel.1,voxel.2,value\noxygen,0,0,0,7\n")
    )
    assert ", 1 of " in imported(tmp_path / "a.csv.gz", CLEAN).errors


def test_only_a_position_near_a_periodic_wall_is_wrapped(tmp_path):
    def first_state(x, code=0):
        (tmp_path / "a.csv").write_text(f"x,y,z\n{x},1,1\n")
        return halo(
            "reference",
            "epidemic",
            "--seed=1",
            "--steps=0",
            "--json",
            "--import",
            tmp_path / "a.csv",
            code=code,
        )

    assert first_state(-0.0625).done["digest"] == first_state(99.9375).done["digest"]
    assert "--origin" in first_state(-2, code=2).errors


def test_a_morphology_becomes_short_segments_that_are_linked_both_ways(tmp_path):
    (tmp_path / "a.swc").write_text(SWC, encoding="latin-1", newline="\r\n")
    somata, segments = halosim.read_swc(tmp_path / "a.swc", shift=(30, 30, 30))
    assert somata["position"].tolist() == [[30, 30, 30]] and somata["soma.diameter"].tolist() == [6]
    ids, parents, lengths = segments["id"], segments["segment.parent"], segments["segment.length"]
    assert lengths.max() <= 2 and lengths.sum() == pytest.approx(25 + 5 + 3 * 2)
    assert lengths[segments["segment.type"] == 2].sum() == pytest.approx(25)
    assert sorted(segments["segment.tips"][parents == 1]) == [1, 3]
    places = dict(zip([1, *ids], [*somata["position"], *segments["position"]], strict=True))
    np.testing.assert_allclose(
        segments["position"] - segments["segment.shaft"], [places[id] for id in parents]
    )
    for id, children in zip(places, [*somata["soma.neurites"], *segments["segment.daughters"]], strict=True):
        assert sorted(children[children != 0]) == sorted(ids[parents == id])


@pytest.mark.parametrize(
    "line, advice",
    [("20 3 0 0 0 1 19", "point 19 is missing"), ("7 3 0 0 0 1 1", "one id"), ("20 3 0 0", "each line")],
)
def test_a_broken_morphology_is_refused(tmp_path, line, advice):
    (tmp_path / "a.swc").write_text(SWC + line)
    with pytest.raises(halosim.BadInput, match=advice):
        halosim.read_swc(tmp_path / "a.swc")
