"""Unpacks the bundles of release_bundles.py, and compares today's answers with a release's own."""

import csv
import json
import platform
import tarfile

import pytest

from harness import halo
from release_bundles import BUNDLES

needs_x86 = pytest.mark.skipif(platform.machine() != "x86_64", reason="the plug-ins are for x86-64")
NO_OPTIONS = {"HALO_CXX": "g++"}  # which a user's model of 0.1.0 needs once, to go on


class Stored:
    """What one release has stored. `stored / name` is a path."""

    def __init__(self, release, folder):
        self.release, self.folder = release, folder
        with tarfile.open(BUNDLES / f"{release}.tar.xz") as bundle:
            bundle.extractall(folder)
        self.expected = json.loads((folder / "expected.json").read_text())
        self.names = [name for name in self.expected if name.startswith(("runs/", "archives/"))]

    def __truediv__(self, name):
        return self.folder / name

    def held(self, name):
        return {int(step): digest for step, digest in self.expected[name]["held"].items()}

    def check_reading(self, name, ask=None):
        """`ask` gives the run a command."""
        ask = ask or (lambda command, *words: halo(command, self / name, *words))
        assert verified(ask("verify", "--json")) == self.held(name)
        own, ours = self / "exports" / name, self / "new-exports" / name
        ours.mkdir(parents=True, exist_ok=True)
        ask("export", "--format=csv", "--out", ours / "state.csv")
        ask("export", "--format=observables", "--out", ours / "observables.csv")
        for file in own.glob("*.csv"):
            columns, rows = table(file)
            assert table(ours / file.name, columns)[1] == rows, f"{name}: {file.name}"


def verified(outcome):
    return {event["step"]: event["digest"] for event in outcome.events("verified")}


def table(file, columns=None):
    """Its columns and sorted rows. Ids lose their prefix, which the releases did not write."""
    with file.open() as text:
        reader = csv.DictReader(text)
        columns = columns or reader.fieldnames
        return columns, sorted([row[name].removeprefix("id_") for name in columns] for row in reader)


def files_in(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}
