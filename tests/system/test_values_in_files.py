"""A file's values reach the model as their author meant them, or the file is refused."""

import gzip
import re

import h5py
import numpy as np
import pytest

import probes
from harness import Scenario, halo, run

probe_model, probe = probes.probe_model, probes.probe
CLEAN = "kind,x,y,phase\nTumour,1,2,resting\nTumour,3,4,growing\n"


@pytest.fixture
def outcome(probe_model, tmp_path):
    """Writes the files, and gives the digest of step 1, or the complaint."""

    def reference(files, *options, code=0):
        for name, text in files.items():
            (tmp_path / name).write_bytes(text.encode())
        done = halo(
            "reference", probe_model, "--seed=1", "--steps=1", "--json", *options, cwd=tmp_path, code=code
        )
        return done.errors if code else done.done["digest"]

    return reference


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("# kind,x,y,phase\nTumour,1,2,0\nTumour,3,4,1\n", ""),
        ("kind,x,y,phase,radius,volume\nTumour,1,2,0\nTumour,3,4,1\n", ""),
        ('"kind"\t"x"\t"y"\t"phase"\n"1"\t"Tumour"\t1\t2\tNA\n"2"\t"Tumour"\t3\t4\t1\n', ""),
        ('"","X.1","X","kind","x","y","phase"\n"1",1,1,Tumour,1,2,0\n"2",2,2,Tumour,3,4,1\n', ""),
        ("kind,x,y,phase\nTumour,1,2,1.0\nTumour,3,4,2e+00\n", "--recode=phase:1=resting --recode=phase:2=1"),
        ("kind;x;y;phase\nTumour;1;2;0\nTumour;3;4;2,50\n", "--decimal-comma --recode=phase:2,5=growing"),
        ("kind,x,y,a:b\nTumour,1,2,0\nTumour,3,4,G:1\n", "--rename=a:b=phase --recode=a:b:G:1=growing"),
        ("kind,x,y,z,phase\nTumour,0,0,0,0\nTumour,2,2,1e-400,1\n", "--origin=-1,-2,-10"),
    ],
    ids=["savetxt", "unfilled", "write.table", "read.csv", "codes", "comma", "colons", "flat"],
)
@pytest.mark.parametrize("line_end", ["\n", "\r\n"], ids=["LF", "CRLF"])
def test_what_other_programs_write_is_read_as_the_clean_file(outcome, text, options, line_end):
    given = outcome({"a.csv": text.replace("\n", line_end)}, "--import=a.csv", *options.split())
    assert given == outcome({"a.csv": CLEAN}, "--import=a.csv")


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"], ids=["LF", "CRLF", "CR"])
@pytest.mark.parametrize("separator", ",;")
def test_a_row_that_lacks_a_value_is_refused(outcome, line_end, separator):
    for line, text in [
        (2, CLEAN.replace(",resting", "")),
        (3, CLEAN.replace(",growing", "")),
        (2, "kind,phase,x,y\nTumour,1,2\n"),
    ]:
        files = {"a.csv": text.replace("\n", line_end).replace(",", separator)}
        assert f"line {line}: it has 3 values for 4" in outcome(files, "--import=a.csv", code=2)


def test_a_number_too_small_for_its_field_is_zero_and_one_too_large_is_refused(outcome):
    def with_radius(text, code=0):
        return outcome({"a.csv": f"kind,x,y,radius\nTumour,1,2,{text}\n"}, "--import=a.csv", code=code)

    assert with_radius("1e-50") == with_radius("0")
    for text in ("1e50", "1e400", "1e-50x"):
        assert "fits in 32 bits" in with_radius(text, code=2)


def test_a_title_is_skipped_in_the_grids_too(outcome):
    files = {"a.csv": CLEAN, "a.grids.csv": "voxel.0,voxel.1,value\n1,1,5\n"}
    titled = {name: "Day 3\n" + text for name, text in files.items()}
    assert outcome(titled, "--import=a.csv", "--skip-lines=1") == outcome(files, "--import=a.csv")


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("t,temperature\n5,37\n", "needs one column 'T'"),
        ("time,T\n5,37\n", "needs one column 't'"),
        ("t,T\n,\n5,37\n", "above this one is empty"),
        ("t;T\r\n1;2\r\n;\r\n\r\n5;37\r\n", "above this one is empty"),
        ("t,T\n5\n6\n", "1 values for 2"),
        ("time (h, from 0),t,T,ph\n0,1,2,7\n", "4 values for 5"),
    ],
)
def test_a_table_gets_no_value_from_another_column_or_row(outcome, text, words):
    assert words in outcome({"a.csv": text}, "--set=hours=@a.csv", code=2)


def test_a_name_in_a_table_may_look_like_a_number(probe, tmp_path):
    for number, name in enumerate(["9E10", "0.50"], 1):
        (table := tmp_path / "doses.csv").write_text(f"clone\n{name}\n")
        assert probe(parameters={"doses": table}).agents("Tumour").phase[0] == number


@pytest.mark.parametrize(
    ("one", "other"),
    [
        (np.array([255, 0], np.uint8).view(bool), np.array([1, 0])),
        (np.array([0.5, -np.nan, np.inf]), np.array([0.5, np.nan, np.inf], np.float32)),
    ],
    ids=["bool", "nan"],
)
def test_equal_images_are_the_same_whatever_their_bytes(probe_model, tmp_path, one, other):
    def name_of(image):
        np.save(tmp_path / "a.npy", image)
        return re.search(r"data:\w+", halo("describe", probe_model, f"--set=image=@{tmp_path}/a.npy").output)[
            0
        ]

    assert name_of(one) == name_of(other)


def write_hdf5(path, datasets, **options):
    with h5py.File(path, "w", **options) as file:
        for name, values in {"Tumour/position": [[1.0, 2, 0], [3, 4, 0]], **datasets}.items():
            file[f"agents/{name}"] = values


def test_hdf5_is_read_by_what_its_types_mean(outcome, tmp_path):
    phases = h5py.enum_dtype({"resting": 1, "growing": 2, "dead": 0}, ">i2")
    datasets = {"Tumour/phase": np.array([1, 2], phases), "Tumour/flag": np.array([255, 0], "u1").view(bool)}
    write_hdf5(tmp_path / "a.h5", datasets, userblock_size=2048)
    clean = {"a.csv": "kind,x,y,phase,flag\nTumour,1,2,0,1\nTumour,3,4,1,0\n"}
    assert outcome({}, "--import=a.h5") == outcome(clean, "--import=a.csv")
    for code, words in ((0, "not 'dead'"), (3, "has no name")):
        write_hdf5(tmp_path / "a.h5", {"Tumour/phase": np.array([1, code], phases)})
        assert words in outcome({}, "--import=a.h5", code=2)


def test_links_into_kinds_that_hdf5_gives_no_order_are_refused(outcome, tmp_path):
    write_hdf5(tmp_path / "a.h5", {"Immune/position": [[1.0, 1, 0]], "Immune/link": [2]})
    assert "no order" in outcome({}, "--import=a.h5", code=2)


def test_a_compressed_chunk_is_not_read_again_for_each_plane(run_dir, tmp_path):
    run(scenario := Scenario("clustering", 0, "scale=0.05"), run_dir)
    halo("export", run_dir, "--format=hdf5", "--out", state := tmp_path / "a.h5")
    with h5py.File(state, "a") as file:
        name, grid = next(iter(file["grids"].items()))
        values = np.random.default_rng(1).random(grid.shape)
        del file["grids"][name]
        grid = file["grids"].create_dataset(name, data=values, chunks=values.shape, compression=1)
        stored = grid.id.get_storage_size()
    tracer = ["strace", "-fo", tmp_path / "reads", "--trace=pread64,read"]
    halo("reference", *scenario.arguments(), "--import", state, prefix=tracer, code=None)
    assert 0 < (tmp_path / "reads").read_text().count(f"= {stored}\n") <= 2 < len(values)


def test_a_box_begins_exactly_at_the_number_given(probe):
    numbers = np.random.default_rng(1).uniform(0, 12, 100_000).tolist()
    x = next((x for x in numbers if float(np.longdouble(repr(x))) > x), numbers[0])
    cells = probe({"Tumour": {"x": [x], "y": [1]}})
    assert list(cells.agents("Tumour", box=((x, -1, -1), (13, 13, 13))).x) == [x]
    assert cells.agents("Tumour", box=((-1, -1, -1), (x, 13, 13))).empty


def test_a_separator_at_the_end_passes_only_if_every_row_has_it(outcome):
    head, first, second = "kind,x,y,tag,radius\n", "Tumour,1,1,9,4", "Tumour,2,2,1,200"
    clean = outcome({"a.csv": f"{head}{first}\n{second}\n"}, "--import=a.csv")
    assert outcome({"a.csv": f"{head}{first},\n{second},\n"}, "--import=a.csv") == clean
    for line, rows in ((2, f"{second},\n{first}\n"), (3, f"{first}\n{second},\n")):
        assert f"line {line}: it has 6 values" in outcome({"a.csv": head + rows}, "--import=a.csv", code=2)


def test_every_member_of_a_gzip_file_is_read_or_the_file_is_refused(outcome, tmp_path):
    rows = "".join(f"Tumour,{x},1,0\n" for x in np.random.default_rng(1).random(10_000))
    first, second = gzip.compress(CLEAN.encode()), gzip.compress(rows.encode())
    (file := tmp_path / "b.csv.gz").write_bytes(first + second + gzip.compress(b""))
    assert outcome({}, "--import", file) == outcome({"a.csv": CLEAN + rows}, "--import=a.csv")
    for rest in (b"\x1e" + second[1:], rows.encode(), second[:1], second[:-1]):
        file.write_bytes(first + rest)
        assert "damaged" in outcome({}, "--import", file, code=2)


def test_a_quoted_id_before_a_separator_too_many_is_no_row_number(outcome):
    text = '"id","x","y","kind"\n"7",10,2,Tumour'
    assert outcome({"a.csv": text + ","}, "--import=a.csv") == outcome({"a.csv": text}, "--import=a.csv")


def test_a_name_too_many_before_the_models_columns_is_refused(outcome):
    files = {"a.csv": "kind,x,y,note (a, b),tag,radius\nTumour,1,1,0,2,3\n"}
    assert "6 values for 7" in outcome(files, "--import=a.csv", "--ignore-unknown", code=2)
