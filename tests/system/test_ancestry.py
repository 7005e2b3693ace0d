"""A branch says that it is one, and whoever repeats what it shows gets its digest."""

import ctypes
import json
import re

import pytest

import halosim
from harness import HALO, halo
from release_data import Stored, needs_x86
from small_model import write_model

MEMBERS = """double speed = 0.5, drift = 0; void parameters(halo::Parameters& list) {
    list.add("speed", speed, {0, 0.5}, ""); list.add("drift", drift, {0, 0.1}, ""); }"""
RULE = "self.move_by(self.jitter(speed * %s) + halo::Vec3{drift, 0, 0});"


def go(folder, steps, *words):
    return halo("run", *words, "--steps", steps, "--threads=1", "--dir", folder, "--json").done["digest"]


def told(place):
    return json.loads(halo("status", place, "--json").output)["runs"][-1]["definition"]["ancestry"]


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    """Three branches and two runs that only continue. `archive` and `digest` are of the last."""
    folder = tmp_path_factory.mktemp("chain")
    first, edited = (write_model(folder / f"m{pace}", members=MEMBERS, rule=RULE % pace) for pace in (1, 0.5))
    go(folder / "0", 3, first, "--seed=1", "--set=drift=0.05")
    changes = [[], ["--set=speed=0.1"], ["--seed=7", "--set=drift=0"], [edited], []]
    for index, change in enumerate(changes):
        digest = go(
            folder / str(index + 1), 6 + 3 * index, *change, "--from", folder / str(index), "--from-here"
        )
    halo("archive", folder / str(len(changes)), "--out", folder / "archive")
    (folder / "digest").write_text(digest)
    return folder


@pytest.mark.parametrize("command", ["describe", "status"])
def test_a_reviewer_who_repeats_what_an_archive_shows_gets_its_digest(command, chain, tmp_path):
    text = halo(command, chain / "archive").output
    lines = re.findall(r"from step (\d+)(?:, whose digest is (\w+))?: (.*)", text)
    assert "a branch" in text and [int(step) for step, _, _ in lines] == [0, 6, 9, 12]
    start, reached = [], ""
    for index, ((_, digest, said), end) in enumerate(zip(lines, [6, 9, 12, 18], strict=True)):
        assert digest == reached
        words = [f"--set={setting}" for setting in re.findall(r"\w+=[\d.]+", said)]
        words += [f"--seed={seed}" for seed in re.findall(r"seed (\d+)", said)]
        if "source" in said:
            words.append(chain / ("m0.5" if index else "m1") / "cells.cpp")
        reached = go(tmp_path / str(index), end, *words, *start)
        start = ["--from", tmp_path / str(index), "--from-here"]
    assert reached == (chain / "digest").read_text()


def test_json_and_python_have_each_origins_values(chain, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    assert told(chain / "archive") == told(chain / "5")
    ancestry = halosim.open_run(chain / "archive").status().ancestry
    assert (ancestry.beginning, ancestry.first_step) == ("own first state", 0)
    assert [(origin.step, origin.seed, origin.parameters) for origin in ancestry.origins] == [
        (6, 1, {"speed": "0.5", "drift": "0.05"}),
        (9, 1, {"speed": "0.1", "drift": "0.05"}),
        (12, 7, {"speed": "0.1", "drift": "0"}),
    ]
    assert [[(one.of, one.name, one.after) for one in origin.changes] for origin in ancestry.origins[:2]] == [
        [("parameter", "speed", "0.1")],
        [("seed", "", "7"), ("parameter", "drift", "0")],
    ]
    assert "branch" not in halo("status", chain / "1").output, "it only continues its origin"


def description_of(run):
    """By docs/checkpoint-format.md."""
    model = (run / "model.so").read_bytes()
    frame = model[-16 - int.from_bytes(model[-16:-8], "little") : -16]
    plain = ctypes.create_string_buffer(1 << 20)
    sizes = ctypes.c_size_t(len(plain)), ctypes.c_size_t(len(frame))
    length = ctypes.CDLL("libzstd.so.1").ZSTD_decompress(plain, sizes[0], frame, sizes[1])
    return plain.raw[:length]


def test_the_source_from_before_an_edit_is_kept(chain):
    assert description_of(chain / "5").count((chain / "m1/cells.cpp").read_bytes()) == 1
    assert halo("describe", "--sources", chain / "0").output in halo("describe", chain / "archive").output


def test_each_origin_has_its_compiler_and_options(chain, tmp_path, monkeypatch):
    source = chain / "m1/cells.cpp"
    monkeypatch.setenv("HALO", str(HALO))
    monkeypatch.setenv("HALO_CXX", "g++ -DUNUSED=2")
    go(tmp_path / "first", 2, source, "--seed=1")
    monkeypatch.delenv("HALO_CXX")
    go(tmp_path / "second", 4, source, "--from", tmp_path / "first")
    go(tmp_path / "third", 6, "--from", tmp_path / "second", "--seed=2")
    first, second = halosim.open_run(tmp_path / "third").status().ancestry.origins
    assert "UNUSED" in first.compiler and first.compiler.startswith(second.compiler) and second.compiler
    assert [(one.of, one.after) for one in first.changes][-1] == ("compiler", second.compiler)
    assert [one.of for one in second.changes] == ["seed"]


def test_an_imported_file_is_named_as_the_beginning(chain, tmp_path):
    (cells := tmp_path / "cells.csv").write_text("x,y,z\n5,5,5\n")
    go(tmp_path / "first", 2, chain / "m1/cells.cpp", "--seed=1", "--import", cells)
    go(tmp_path / "branch", 4, "--from", tmp_path / "first", "--seed=2")
    assert told(tmp_path / "branch")["import_hash"] == told(tmp_path / "first")["import_hash"] != ""
    assert "step 0 is an imported file" in halo("status", tmp_path / "branch").output


def test_a_cluster_shows_it_too(chain, make_cluster):
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    cluster.ask("submit", "--from", chain / "archive", "--set=speed=0.2", "--steps=20", "--watch")
    text = cluster.ask("status").output
    assert "speed=0.1 (was 0.5)" in text and re.search(r"from step 18, .*: speed=0.2 \(was 0.1\)", text)


@needs_x86
def test_a_branch_of_an_earlier_release_says_what_is_known_and_what_is_not(run_dir):
    stored = Stored("03559665", run_dir)
    go(stored / "later", 32, "--from", stored / "archives/branch", "--stored-model", "--seed=9")
    for name in ("runs/branch", "archives/branch", "later"):
        for command in ("describe", "status"):
            text = halo(command, stored / name).output
            assert "a run from step 0 with seed 3, appetite=0.2, cells=30" in text
            assert "did not record what had been changed up to step 20" in text
        assert told(stored / name)["beginning"] == "NOT_RECORDED"
    assert "seed 9 (was 3)" in text


@needs_x86
def test_a_run_that_a_later_release_resumes_says_who_made_which_steps(run_dir):
    run = Stored("03559665", run_dir) / "runs/branch"
    last = int(json.loads(halo("status", run, "--json").output)["runs"][-1]["saved_step"])
    halo("resume", run, "--stored-model", "--steps", last + 2, "--threads=1")
    for command in ("describe", "status"):
        assert re.search(rf"halo 0\.3\.0.* made the steps up to {last},", halo(command, run).output)
