"""Random kinds with extreme values go out and in again, in every form, and lose no bit."""

import csv
import random

import numpy as np
import pandas as pd
import pytest

import halosim
from harness import HALO

ROWS = 12
TYPES = {f"{sign}int{bits}_t": f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)}
TYPES |= {"float": "float32", "double": "float64", "bool": "bool"}


def random_kinds(draw):
    """By kind and field, a C++ type and a count. Kinds share some names, with other types."""
    names = [f"f{number}" for number in range(len(TYPES) + 3)]
    return {
        kind: {
            name: (type, draw.choice([1, 1, 1, 2]))
            for name, type in zip(draw.sample(names, len(TYPES)), TYPES, strict=True)
        }
        for kind in draw.sample(["Ant", "Bee", "Cat"], 3)
    }


def source_of(kinds):
    text = ""
    for kind, fields in kinds.items():
        members = "".join(
            f"{type if count == 1 else f'std::array<{type}, {count}>'} {name}{{}};\n"
            for name, (type, count) in fields.items()
        )
        text += f"struct {kind} {{ {members} HALO_PRIVATE({', '.join(fields)}) }};\n"
    rules = "".join(f"void step(halo::Self<{kind}>) const {{}}\n" for kind in kinds)
    setup = 'world.size = {9, 9, 9}; world.grid({.name = "cue", .voxels = {2, 3, 11}});'
    text += f"struct Zoo {{ void setup(halo::World& world) {{ {setup} }} {rules} }};\n"
    return text + f"HALO_MODEL(Zoo, {', '.join(kinds)})\n"


def extreme_values(dtype, count, draw):
    if dtype.kind == "f":
        limits = np.finfo(dtype)
        special = [limits.min, limits.max, limits.smallest_subnormal, -0.0, np.inf, -np.inf, np.nan]
    else:
        special = [0, 1] if dtype.kind == "b" else [np.iinfo(dtype).min, np.iinfo(dtype).max]
    values = np.frombuffer(draw.randbytes(ROWS * count * dtype.itemsize), dtype).copy()
    values[values != values] = 0  # Text has only one NaN.
    values[: len(special)] = np.array(special, dtype)
    return values.reshape((ROWS,) if count == 1 else (ROWS, count))


def respelt(table, draw):
    """Its rows and columns in another order, and some names in capitals."""
    table = table.sample(frac=1, random_state=draw.randrange(99))[draw.sample(list(table), table.shape[1])]
    return table.rename(columns=lambda name: draw.choice([name, name.upper()]) if name != "export" else name)


@pytest.mark.parametrize("seed", range(3))
def test_a_state_comes_back_whole_from_every_form(seed, tmp_path, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    monkeypatch.chdir(tmp_path)
    kinds = random_kinds(draw := random.Random(seed))
    model = halosim.build(source_of(kinds), "zoo.so")
    given = {
        kind: {"position": np.random.default_rng(seed).uniform(0, 9, (ROWS, 3))}
        | {name: extreme_values(np.dtype(TYPES[type]), count, draw) for name, (type, count) in fields.items()}
        for kind, fields in kinds.items()
    }
    first = halosim.FirstState(given, {"cue": np.random.default_rng(seed).random((2, 3, 11))})
    run = halosim.run(model, seed=1, steps=0, threads=1, frames=1, first_state=first)
    arrays = {kind: run.arrays(kind) for kind in kinds}
    for kind, fields in given.items():
        for name, values in fields.items():
            expected = (
                values.view(np.uint8) != 0 if values.dtype == bool else values
            )  # any byte but 0 is true
            assert (arrays[kind][name].dtype, arrays[kind][name].tobytes()) == (
                values.dtype,
                expected.tobytes(),
            )

    grid = run.grid().transpose(*draw.sample("xyz", 3)).sortby("z", ascending=False).rename(x="X")
    frames = {kind: respelt(run.agents(kind), draw) for kind in kinds}
    table = run.table("frames")
    forms = {
        "arrays": arrays,
        "frames": frames,
        "indexed": {kind: rows.set_index("id" if "id" in rows else "ID") for kind, rows in frames.items()},
        "recorded": {
            kind: table[table.kind == kind][list(run.agents(kind))].infer_objects() for kind in kinds
        },
    }
    states = {name: halosim.FirstState(agents, {"cue": grid}) for name, agents in forms.items()}
    run.export("a.h5", "hdf5")
    run.export("a.csv", "csv")
    dialect = {"sep": ";\t,"[seed % 3], "lineterminator": "\r\n", "quoting": draw.choice([0, csv.QUOTE_ALL])}
    respelt(pd.read_csv("a.csv", dtype=str, keep_default_na=False), draw).to_csv("b.csv", **dialect)
    for name, state in (states | {file: file for file in ("a.h5", "a.csv", "b.csv")}).items():
        assert halosim.reference(model, seed=1, steps=0, first_state=state) == run.status().saved, name
