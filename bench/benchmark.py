"""What the benchmarks share: one timed run, the checks on its answer, and the figures."""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
HALO = Path(os.environ.get("HALO", ROOT / "build" / "bin" / "halo"))


@dataclass
class Result:
    """What a run or the reference announced."""

    settings: dict
    ledger: list[dict]
    observables: dict[str, list]
    done: dict


def require(holds: bool, claim: str) -> None:
    if not holds:
        sys.exit(f"WRONG ANSWER: it is not true that {claim}")
    print(f"checked: {claim}", flush=True)


def halo(*arguments) -> str:
    finished = subprocess.run([HALO, *map(str, arguments)], stdout=subprocess.PIPE, text=True)
    if finished.returncode != 0:
        sys.exit(f"{finished.stdout[-2000:]}halo {arguments[0]} exited with code {finished.returncode}")
    return finished.stdout


def simulate(command: str, model: str, settings: dict, *arguments) -> Result:
    assignments = [f"--set={key}={value}" for key, value in settings.items()]
    events = [
        json.loads(line) for line in halo(command, model, *assignments, *arguments, "--json").splitlines()
    ]
    result = Result(settings, ledger=[], observables={}, done=events[-1])
    for event in events:
        result.ledger += event.get("ledger", [])
        for name, series in event.get("observables", {}).items():
            result.observables.setdefault(name, []).extend(series)
    return result


def seconds_without_save(done: dict) -> float:
    """Of stepping, with the longest step counted as an average one.

    In a large run that saves only at its end that is the last step, whose blocks wait for the disk.
    """
    return (done["stepping_s"] - done["step_ms"]["max"] / 1e3) * done["step"] / (done["step"] - 1)


def check_ledger(result: Result, steps: int) -> None:
    ledger = result.ledger
    require(
        [row["step"] for row in ledger] == list(range(1, steps + 1))
        and all(
            row["agents"] == before["agents"] + row["births"] - row["deaths"]
            for before, row in zip(ledger, ledger[1:], strict=False)
        )
        and sum(row["agents"] for row in ledger) == result.done["updates"],
        "the ledger has every step once, balances, and adds up to the updates",
    )


def children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def print_figures(done: dict, cores: int, cpu_seconds: float) -> None:
    updates, wall_s = done["updates"], done["wall_s"]
    split = ", ".join(f"{name} {1e3 * seconds:.1f}" for name, seconds in done["mean_step_s"].items())
    print(f"digest {done['digest']}: {done['agents']} agents at step {done['step']}")
    print(f"{updates} updates in {wall_s:.2f} s, of which {done['first_step_s']:.2f} s before the first step")
    print(f"mean step in ms: {split}")
    print("step in ms: p50 {p50:.1f}, p99 {p99:.1f}, max {max:.1f}".format(**done["step_ms"]))
    print("imbalance: median {median:.3f}, worst {worst:.3f}".format(**done["imbalance"]))
    print(f"{done['rebalances']} rebalances, {done['halo_bytes_per_ghost']:.2f} halo bytes per ghost")
    print(f"{1e9 * cpu_seconds / updates:.1f} ns of CPU time per update")
    print(f"{updates / wall_s / cores:.0f} saved agent-updates per core-second on {cores} cores")
    print(f"{updates / wall_s:.0f} saved agent-updates per second")


@dataclass
class Benchmark:
    model: str
    settings: dict
    steps: int
    nodes: int
    save_every: int
    check: Callable[[Result], None]  # the model's own, at full size
    twin_settings: dict  # a size at which the reference takes seconds
    twin_steps: int

    def parse_arguments(self) -> tuple[argparse.Namespace, list[str]]:
        parser = argparse.ArgumentParser(
            description=sys.modules["__main__"].__doc__,
            epilog="Other options, such as --balance off, are passed to `halo run`.",
            formatter_class=argparse.ArgumentDefaultsHelpFormatter,
            allow_abbrev=False,
        )
        parser.add_argument("--seed", type=int, default=1, help="of the run")
        parser.add_argument("--steps", type=int, default=self.steps, help="the last step")
        parser.add_argument("--nodes", type=int, default=self.nodes, help="processes on this machine")
        parser.add_argument("--threads", type=int, default=1, help="for each node")
        parser.add_argument("--save-every", type=int, default=self.save_every, help="0: only the last step")
        parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a parameter")
        parser.add_argument("--scratch", default=ROOT / "runs", help="where the saves go; not a RAM disk")
        parser.add_argument("--full", action="store_true", help="also run the reference at full size; slow")
        return parser.parse_known_args()

    def main(self) -> None:
        options, passed_on = self.parse_arguments()
        changes = dict(assignment.split("=", 1) for assignment in options.set)
        engine = ["--nodes", options.nodes, "--threads", options.threads, *passed_on]
        engine += ["--save-every", options.save_every]
        if not HALO.exists():
            subprocess.run([ROOT / "scripts" / "build"], stdout=sys.stderr, check=True)
        os.makedirs(options.scratch, exist_ok=True)

        def run(settings, steps, folder):
            return simulate(
                "run",
                self.model,
                settings,
                "--seed",
                options.seed,
                "--steps",
                steps,
                *engine,
                "--dir",
                folder,
            )

        def check_against_reference(result, what):
            steps = result.done["step"]
            expected = simulate(
                "reference", self.model, result.settings, "--seed", options.seed, "--steps", steps
            )
            require(result.done["digest"] == expected.done["digest"], f"{what} has the reference's digest")

        with tempfile.TemporaryDirectory(prefix=f"bench-{self.model}-", dir=options.scratch) as scratch:
            twin = run(self.settings | changes | self.twin_settings, self.twin_steps, f"{scratch}/twin")
            check_against_reference(twin, "a small run with the same seed and options")
            cpu_before = children_cpu_seconds()
            result = run(self.settings | changes, options.steps, f"{scratch}/timed")
            cpu_seconds = children_cpu_seconds() - cpu_before
            halo("verify", f"{scratch}/timed")
            print("checked: every saved copy can be read, and gives the announced digest")
        check_ledger(result, options.steps)
        self.check(result)
        if options.full:
            check_against_reference(result, "the timed run")
        cores = min(options.nodes * options.threads, len(os.sched_getaffinity(0)))
        print_figures(result.done, cores, cpu_seconds)
