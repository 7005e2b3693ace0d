#!/usr/bin/env python3
"""Times models that are awkward for the engine in several ways, and prints the ratios."""

import argparse
import random
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from benchmark import ROOT, simulate

ONE, THREADS = "--threads 1", "--threads 8"
NODES, DEFAULT = "--nodes 8 --threads 1", ""
SEPARATE = "8 separate runs"  # of one thread each, at once: it shows what the machine itself allows


@dataclass
class Case:
    model: str
    settings: dict
    steps: int
    ways: list[str]  # options of `halo run`; the first is what the others are compared with
    figure: str = "stepping_s"
    same_digest: bool = True


CASES = {
    "strays": Case("colony_and_strays", {}, 100, [f"{ONE} --set strays=0", ONE], same_digest=False),
    "small": Case("epidemic", {"scale": 0.15}, 4000, [ONE, DEFAULT]),
    "smallish": Case("epidemic", {"scale": 2}, 1000, [ONE, DEFAULT]),
    "scatter": Case("scatter", {}, 10, [ONE, THREADS, NODES]),
    "jumpers": Case("jumpers", {"side": 120, "jump": 0}, 30, [ONE, THREADS, NODES]),
    "grid": Case("oxygen", {"side": 3000}, 8, [ONE, THREADS, NODES, SEPARATE]),
    "substance": Case("oxygen_ball", {"side": 4000}, 16, [ONE, THREADS, NODES, SEPARATE]),
    "first_state": Case("spheres", {"side": 180}, 1, [ONE, THREADS, SEPARATE], "first_step_s"),
    "clump": Case("clump", {}, 140, [THREADS, NODES]),
    "clone": Case("uneven", {"clone": "true"}, 150, [THREADS, NODES]),
    "hot_spot": Case("uneven", {"hot_spot": "true"}, 100, [THREADS, NODES]),
    "collapse": Case("uneven", {"collapse": "true"}, 400, [THREADS, NODES]),
}


def run(case: Case, seed: int, way: str) -> dict:
    if way == SEPARATE:
        with ThreadPoolExecutor(8) as pool:
            runs = list(pool.map(lambda _: run(case, seed, ONE), range(8)))
        return runs[0] | {case.figure: statistics.mean(done[case.figure] for done in runs)}
    sources = (ROOT / folder / "models" / f"{case.model}.cpp" for folder in ("bench", "tests"))
    model = next(filter(Path.exists, sources), case.model)
    (ROOT / "runs").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-uneven-", dir=ROOT / "runs") as folder:
        options = ["--seed", seed, "--steps", case.steps, "--save-every", 0, "--dir", f"{folder}/run"]
        return simulate("run", model, case.settings, *options, *way.split()).done


def measure(name: str, seeds: list[int]) -> str:
    """One line: for each way, the seconds with each seed. All ways must give a seed the same digest."""
    case = CASES[name]
    seconds = [[] for _ in case.ways]
    for seed in seeds:
        runs = [run(case, seed, way) for way in case.ways]
        if case.same_digest and len({done["digest"] for done in runs}) != 1:
            raise SystemExit(f"WRONG ANSWER: {name} has several digests with seed {seed}")
        for times, done in zip(seconds, runs, strict=True):
            times.append(done[case.figure])
    ratios = (statistics.median(times) / statistics.median(seconds[0]) for times in seconds[1:])
    timed = " | ".join(" ".join(f"{time:.3f}" for time in times) for times in seconds)
    return f"{name} {runs[-1]['digest'][:8]}: {timed} s; ratios " + " ".join(
        f"{ratio:.2f}" for ratio in ratios
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)}; all by default")
    parser.add_argument("--seeds", type=int, nargs="+", default=[random.randrange(1000, 10**6)])
    options = parser.parse_args()
    print("seeds", *options.seeds, flush=True)
    for name in options.cases or CASES:
        print(measure(name, options.seeds), flush=True)


if __name__ == "__main__":
    main()
