"""Writes releases/RELEASE.tar.xz: what a release stores, with what that release itself reads from it.

A committed bundle is never made again. To add that of a new release, on x86-64 and as root:

    HALO_BUILD=/path/to/its/build build/venv/bin/python tests/system/release_bundles.py RELEASE

    sources/        the users' models, as they were built
    runs/NAME       folders of runs
    archives/NAME
    cluster/        cluster.toml, and the data folders of four nodes that were killed during a run
    exports/        for each of those, the release's own exports of its last step and of its observables
    expected.json   for each, the digests that it holds, and one that the release reaches by going on

releases/RELEASE-archives.tar.xz has more archives, in the same form.
"""

import json
import shutil
import signal
import sys
import tarfile
import tempfile
from pathlib import Path

from cluster import ENDLESS, Cluster
from harness import Process, halo, processes_using, wait_until

BUNDLES = Path(__file__).with_name("releases")
RELEASES = ["02fc94b", "1c83617", "ae355da"]
# 0.2.0 to 0.4.0, whose runs hold their schema and sources
DESCRIBED_RELEASES = ["3a395005", "03559665", "97f20e0d"]
NODES = 4  # of which the last is drained
FURTHER_STEPS = 10
POND = ["sources/pond.cpp", "--seed=3", "--set=cells=30", "--set=appetite=0.2"]
CORTEX = ["cortex", "--seed=1", "--set=scale=0.002"]
DIVIDING = ["sources/dividing.cpp", "--seed=1"]
LIBRARY_MODELS = {
    "network": "--set=neurons=20",
    "monolayer": "--set=side=200 --set=cycle=10",
    "spheroid": "--set=side=100 --set=first_radius=30 --set=immune_cells=5",
}
LEFT_OUT = shutil.ignore_patterns("keys", "logs", "etcd*")


class Bundle:
    def __init__(self, folder):
        self.folder = folder
        self.expected = {}
        shutil.copytree(BUNDLES / "sources", folder / "sources")

    def halo(self, *words, **options):
        return halo(*words, cwd=self.folder, **options)

    def note(self, name, ask=None, goes_on=True):
        """Records what the release reads from a run. `ask` gives it a command."""
        ask = ask or (lambda command, *words: self.halo(command, name, *words))
        held = {event["step"]: event["digest"] for event in ask("verify", "--json").events("verified")}
        (self.folder / "exports" / name).mkdir(parents=True)
        ask("export", "--format=csv", "--out", self.folder / "exports" / name / "state.csv")
        ask("export", "--format=observables", "--out", self.folder / "exports" / name / "observables.csv")
        self.expected[name] = {"held": held}
        if goes_on:
            words = ["reference", "--from", name, "--steps", max(held) + FURTHER_STEPS, "--json"]
            self.expected[name]["further"] = self.halo(*words).done["digest"]

    def run(self, name, *words):
        self.halo("run", *words, "--threads=1", f"--dir=runs/{name}")
        self.note(f"runs/{name}")

    def interrupted_run(self, name, how, *words):
        folder = self.folder / "runs" / name
        options = ["--steps", ENDLESS, "--save-every=5", "--threads=1", "--json", "--dir", folder]
        with Process("run", *words, *options, cwd=self.folder) as run:
            run.wait_for("saved", lambda event: event["step"] >= 10)
            run.popen.send_signal(how)
            run.finish(code=None)
        wait_until(lambda: not processes_using(folder), "the nodes to end")
        self.note(f"runs/{name}")

    def archive(self, name, *words):
        self.halo("archive", f"runs/{name}", *words, f"--out=archives/{name}")
        self.note(f"archives/{name}")

    def imports(self):
        self.halo("run", *DIVIDING, "--steps=6", "--dir=origin")
        self.halo("export", "origin", "--format=csv", "--out=grown.csv")
        shutil.rmtree(self.folder / "origin")
        (self.folder / "numbered.csv").write_text("x,y,z\n1,2,3\n4,5,6\n")
        self.run("numbered", *DIVIDING, "--import=numbered.csv", "--steps=6")
        for name, steps in {"before_births": 3, "at_births": 6, "after_births": 8}.items():
            self.run(name, *DIVIDING, "--import=grown.csv", "--steps", steps)
        self.archive("before_births")

    def cluster(self, scratch):
        """The machines of every test cluster have the same addresses."""
        with Cluster(scratch, NODES) as cluster:

            def submit(name, *words):
                submitted = cluster.ask("submit", *words, "--name", name, "--json").events("submitted")
                return submitted[0]["run"]

            for node in cluster.nodes:
                node.start()
            pond = [self.folder / POND[0], *POND[1:]]
            ids = {"forgotten": submit("forgotten", *pond, "--steps=2", "--nodes", NODES)}
            cluster.ask("watch")
            ids["pond"] = submit("pond", *pond, "--steps=1500", "--save-every=300", "--keep=20")
            cluster.ask("watch")
            cluster.ask("forget", "--run", ids["forgotten"])
            cluster.ask("drain", cluster.nodes[-1].name)
            self.note("cluster/pond", lambda *words: cluster.ask(*words, "--run", ids["pond"]), goes_on=False)
            ids["cortex"] = submit("cortex", *CORTEX, "--steps", ENDLESS, "--save-every=20", "--keep=20")
            cluster.watch().wait_for("saved", lambda event: event["step"] >= 40)
            cluster.cut_all_power()
        self.expected["cluster"] = ids
        for node in cluster.nodes:
            shutil.copytree(node.data, self.folder / "cluster" / node.name, ignore=LEFT_OUT)
        shutil.copy(cluster.file, self.folder / "cluster")

    def write(self, file):
        def without_owner(member):
            member.uname = member.gname = ""
            member.uid = member.gid = member.mtime = 0
            return None if LEFT_OUT("", [Path(member.name).name]) else member

        (self.folder / "expected.json").write_text(json.dumps(self.expected, indent=1))
        with tarfile.open(file, "w:xz", preset=9) as bundle:
            for path in sorted(self.folder.iterdir()):
                bundle.add(path, arcname=path.name, filter=without_owner)


def write_archives(release):
    """Of the shipped models with the libraries' structs, a model that clang++ built, and one in Python."""
    with tempfile.TemporaryDirectory() as folder:
        bundle = Bundle(Path(folder))
        for name, words in LIBRARY_MODELS.items():
            bundle.halo("run", name, *words.split(), "--seed=1", "--steps=30", f"--dir=runs/{name}")
        words = ["sources/two_draws.cpp", "--seed=1", "--steps=3", "--dir=runs/two_draws"]
        bundle.halo("run", *words, env={"HALO_CXX": "clang++"})
        bundle.halo("run", "sources/relay.py", "--seed=1", "--steps=3", "--dir=runs/relay")
        for name in [*LIBRARY_MODELS, "two_draws", "relay"]:
            bundle.archive(name)
        shutil.rmtree(bundle.folder / "runs")
        bundle.write(BUNDLES / f"{release}-archives.tar.xz")


def main(release):
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as scratch:
        bundle = Bundle(Path(folder))
        bundle.run("pond", *POND, "--steps=60", "--nodes=2", "--save-every=10", "--keep=20")
        bundle.run("cortex", *CORTEX, "--steps=100", "--nodes=2", "--save-every=25", "--keep=50")
        bundle.interrupted_run("stopped", signal.SIGINT, *POND)
        bundle.interrupted_run("killed", signal.SIGKILL, *CORTEX, "--nodes=3")
        bundle.run("long", *POND, "--steps=1500", "--save-every=300")  # its history has a log segment
        bundle.archive("pond", "--step=20")
        bundle.archive("cortex")
        bundle.imports()
        if release not in [*RELEASES, "3a395005"]:
            branch = ["--from=runs/pond", "--from-step=20", "--set=appetite=0.3", "--past-treatments"]
            bundle.run("branch", *branch, "--steps=30")
            bundle.archive("branch")
        if release != "02fc94b":
            bundle.run("chamber", "sources/chamber.cpp", "--seed=1", "--steps=6")
        if release == "1c83617":  # which crashes if it reads this
            bundle.halo("run", "sources/bit_fields.cpp", "--seed=1", "--steps=3", "--dir=runs/bit_fields")
        bundle.cluster(Path(scratch))
        bundle.write(BUNDLES / f"{release}.tar.xz")
    write_archives(release)


if __name__ == "__main__":
    main(*sys.argv[1:])
