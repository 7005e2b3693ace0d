"""An HDF5 file is only data: it cannot end the command, nor bring any of its memory into a run."""

import os
import re
import struct
import subprocess
import zlib
from pathlib import Path

import h5py
import numpy as np
import pytest

from harness import Scenario, halo, plugin_for_tests

HERDS = Scenario(plugin_for_tests("herds"), steps=0)
ROWS = 2000


@pytest.fixture
def path(tmp_path):
    with h5py.File(tmp_path / "sheep.h5", "w") as file:
        file["agents/Sheep/position"] = np.ones((ROWS, 3))
    return tmp_path / "sheep.h5"


def add(path, name="seed", **options):
    with h5py.File(path, "a") as file:
        file["agents/Sheep"].pop(name, None)
        file["agents/Sheep"].create_dataset(name, **options)


def imported(path, code=0):
    return halo("reference", *HERDS.arguments(), "--import", path, "--json", code=code)


def edit(path, old, new):
    content = path.read_bytes()
    assert content.count(old) == 1
    path.write_bytes(content.replace(old, new))


@pytest.mark.parametrize(
    "options",
    [
        {"chunks": (300,)},
        {"chunks": (300,), "compression": "gzip", "shuffle": True, "fletcher32": True},
        {"dtype": ">u2"},
        {"dtype": ">f4"},
        {"dtype": "f2"},
        {"dtype": np.longdouble},
        {"dtype": h5py.enum_dtype({str(number): number for number in range(100)}, "i1")},
    ],
    ids=["chunks", "filters", "big-endian", "big-endian floats", "halves", "long doubles", "enum"],
)
def test_a_sound_dataset_is_read_however_it_is_stored(path, options):
    numbers = np.arange(ROWS, dtype=np.uint64) % 100
    add(path, data=numbers)
    expected = imported(path).done["digest"]
    add(path, data=numbers.astype(options.get("dtype", numbers.dtype)), **options)
    assert imported(path).done["digest"] == expected


@pytest.mark.parametrize("chunks", [None, (300,)])
@pytest.mark.parametrize("fill", [None, 7])
def test_what_was_never_written_has_the_fill_value(path, chunks, fill):
    add(path, data=np.full(ROWS, fill or 0))
    expected = imported(path).done["digest"]
    add(path, shape=(ROWS,), dtype="u8", chunks=chunks, fillvalue=fill)
    assert imported(path).done["digest"] == expected


@pytest.mark.parametrize("chunks", [None, (300,)])
def test_what_was_never_written_nor_filled_is_refused(path, chunks):
    creation = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    creation.set_fill_time(h5py.h5d.FILL_TIME_NEVER)
    if chunks:
        creation.set_chunk(chunks)
    with h5py.File(path, "a") as file:
        space = h5py.h5s.create_simple((ROWS,))
        h5py.h5d.create(file["agents/Sheep"].id, b"seed", h5py.h5t.NATIVE_UINT64, space, creation)
        if chunks:
            file["agents/Sheep/seed"][:1500] = 1
    assert "never written" in imported(path, code=2).errors


def test_a_fill_value_that_is_too_short_is_refused(path):
    add(path, shape=(ROWS,), dtype="u8", fillvalue=0x1122334455667788)
    value = struct.pack("<Q", 0x1122334455667788)
    edit(path, b"\x01\x08\0\0\0" + value, b"\x01\x01\0\0\0" + value)
    assert "fill value is damaged" in imported(path, code=2).errors


@pytest.mark.parametrize(("content", "skipped_filters"), [(zlib.compress(bytes(8)), 0), (bytes(8), 1)])
def test_a_chunk_that_is_too_short_is_refused(path, content, skipped_filters):
    add(path, data=np.ones(ROWS, "u8"), chunks=(1000,), compression="gzip")
    with h5py.File(path, "a") as file:
        file["agents/Sheep/seed"].id.write_direct_chunk((1000,), content, skipped_filters)
    assert "wrong length" in imported(path, code=2).errors


def test_a_chunk_without_filters_is_read_from_the_file_whatever_its_index_says(path):
    add(path, data=np.arange(ROWS, dtype="u8"), chunks=(ROWS,))
    expected = imported(path).done["digest"]
    key = bytes(4 + 2 * 8)  # after the size: the skipped filters, and the chunk's corner
    with h5py.File(path) as file:
        key += struct.pack("<Q", file["agents/Sheep/seed"].id.get_chunk_info(0).byte_offset)
    edit(path, struct.pack("<I", 8 * ROWS) + key, struct.pack("<I", 8) + key)
    assert imported(path).done["digest"] == expected


def test_a_filter_whose_output_cannot_be_checked_is_refused(path):
    add(path, data=np.ones(ROWS, "u8"), scaleoffset=0)
    assert "h5repack" in imported(path, code=2).errors


@pytest.mark.parametrize("order", "<>")
def test_a_number_that_does_not_fit_is_refused_in_either_byte_order(path, order):
    add(path, "age", data=np.full(ROWS, 3_000_000_000, order + "u4"))
    assert "row 0: column 'age' must be a whole number from" in imported(path, code=2).errors


def test_damage_that_crashes_the_library_is_bad_input(path):
    add(path, data=np.ones(ROWS, "u8"), chunks=(8,))
    layout = b"\x08\0\x18\0\0\0\0\0"  # the head of that message; then version 3, chunked, 2 dimensions
    edit(path, layout + b"\x03\x02\x02", layout + b"\x01\x02\x02")
    assert path.name in imported(path, code=2).errors


def test_a_small_file_that_claims_endless_rows_is_refused_at_once(path):
    add(path, "position", shape=(2**55, 3), dtype="f8", chunks=(100, 3))
    assert "TMPDIR" in imported(path, code=2).errors


def test_code_that_has_taken_over_the_reader_reaches_no_other_file(path, tmp_path):
    source, library = Path(__file__).with_name("taken_over_reader.c"), tmp_path / "reader.so"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    (victim := tmp_path / "victim").write_text("the user's")
    env = {"LD_PRELOAD": str(library), "VICTIM": str(victim)}
    env["ASAN_OPTIONS"] = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    errors = halo("reference", *HERDS.arguments(), "--import", path, env=env).errors
    assert set(re.findall("the reader can:(.*)", errors)) == {""}
    assert victim.read_text() == "the user's"


def test_a_file_is_read_through_a_link(path, tmp_path):
    (link := tmp_path / "link.h5").symlink_to(path.name)
    assert imported(link).done["digest"] == imported(path).done["digest"]
