"""Runs a spheroid in PhysiCell, and reads its output.

The program is PhysiCell's `heterogeneity` sample, unchanged, which the user has built. Only its settings
differ: three dimensions, cells from a file, and all of them alike.
"""

import struct
import subprocess
import time
from pathlib import Path
from xml.etree import ElementTree

import numpy as np

VOXEL = 20
NECROTIC_PHASES = (101, 102, 103)


def ball(radius: float):
    """The first cells of `spheroid`, from its centre."""
    pitch = 16 / 2**0.5
    steps = np.arange(-int(radius / pitch), int(radius / pitch) + 1)
    sites = np.stack(np.meshgrid(steps, steps, steps), -1).reshape(-1, 3)
    positions = pitch * sites[sites.sum(axis=1) % 2 == 0]
    return positions[np.linalg.norm(positions, axis=1) < radius]


def write_settings(program: Path, folder: Path, changes: dict) -> None:
    """A key is the path of an element, and after a space perhaps the name of one of its attributes."""
    tree = ElementTree.parse(program.parent / "config" / "PhysiCell_settings.xml")
    for path, value in changes.items():
        path, _, attribute = path.partition(" ")
        element = tree.find(f".//{path}")
        if attribute:
            element.set(attribute, str(value))
        else:
            element.text = str(value)
    tree.write(folder / "settings.xml")


def run(
    program: Path, folder: Path, cells, side: int, minutes: float, threads: int, seed: int, **more
) -> float:
    """Returns the wall time in seconds. `cells` are positions from the centre of a cube of this side.

    `more` may have `save_every` and the steps `dt_diffusion` and `dt_mechanics`, all in minutes.
    """
    (folder / "output").mkdir(parents=True)
    np.savetxt(folder / "cells.csv", np.c_[cells, np.zeros(len(cells))], fmt="%.6f,%.6f,%.6f,%d")
    # PhysiCell holds the outermost voxels fixed, so its walls are at their centres.
    half = (side + VOXEL) / 2
    changes = {f"{axis}_{end}": sign * half for axis in "xyz" for end, sign in (("min", -1), ("max", 1))}
    changes |= {
        "domain/use_2D": "false",
        "boundary_value[@ID='zmin'] enabled": "true",
        "boundary_value[@ID='zmax'] enabled": "true",
        "max_time": minutes,
        "omp_num_threads": threads,
        "random_seed": seed,
        "full_data/enable": str("save_every" in more).lower(),
        "full_data/interval": more.pop("save_every", minutes),
        "SVG/enable": "false",
        "calculate_gradients": "false",
        "track_internalized_substrates_in_each_agent": "false",
        "cell_positions enabled": "true",
        "cell_positions/folder": ".",
        "tumor_radius": 0,
        **more,
    }
    write_settings(program, folder, changes)
    began = time.monotonic()
    with open(folder / "log", "w") as log:
        subprocess.run([program.resolve(), "settings.xml"], cwd=folder, stdout=log, check=True)
    return time.monotonic() - began


def read_matrix(path: Path):
    """A MATLAB file of version 4 with one matrix of doubles. Returns a row for each of its columns."""
    data = path.read_bytes()
    _, rows, columns, _, name_length = struct.unpack_from("<5i", data)
    return np.frombuffer(data, "<f8", rows * columns, 20 + name_length).reshape(columns, rows)


def read_state(snapshot: Path) -> dict:
    """`snapshot` is one of the XML files in the output folder."""
    tree = ElementTree.parse(snapshot)
    column = {label.text: int(label.get("index")) for label in tree.iter("label") if label.get("index")}
    cells = read_matrix(snapshot.with_name(f"{snapshot.stem}_cells.mat"))
    voxels = read_matrix(snapshot.with_name(f"{snapshot.stem}_microenvironment0.mat"))
    return {
        "minute": round(float(tree.findtext(".//current_time")), 1),
        "position": cells[:, column["position"] : column["position"] + 3],
        "volume": cells[:, column["total_volume"]],
        "living": cells[:, column["dead"]] == 0,
        "necrotic": np.isin(cells[:, column["current_phase"]], NECROTIC_PHASES),
        "lowest_oxygen": voxels[:, 4].min(),
    }
