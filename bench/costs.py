#!/usr/bin/env python3
"""Measures one cost of the engine, in one round, and prints it on one line."""

import argparse
import contextlib
import io
import json
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import save_cost
import spheres
from benchmark import HALO, ROOT, Result, check_ledger, require, seconds_without_save, simulate

MEASURES = {}
SECONDS_FOR_FIVE_SAVES = 700


def measure(function):
    MEASURES[function.__name__] = function
    return function


def scratch():
    (ROOT / "runs").mkdir(exist_ok=True)
    return tempfile.TemporaryDirectory(prefix="bench-costs-", dir=ROOT / "runs")


def run(model: str, settings: dict, seed: int, steps: int, *arguments, nodes=1, threads=1) -> Result:
    """A checked run that saves only its last step, unless `arguments` say otherwise."""
    if "--save-every" not in arguments:
        arguments += ("--save-every", 0)
    with scratch() as folder:
        engine = ["--nodes", nodes, "--threads", threads, "--dir", f"{folder}/run", *arguments]
        result = simulate("run", model, settings, "--seed", seed, "--steps", steps, *engine)
    check_ledger(result, steps)
    if "energy" in result.observables:
        spheres.check(result)
    return result


def rate(result: Result) -> float:
    """Updates per second, without the start. The last step includes most of the last save."""
    return result.done["updates"] / result.done["stepping_s"]


def rate_without_save(result: Result) -> float:
    return result.done["updates"] / seconds_without_save(result.done)


def against_separate_runs(together: Result, count: int, seed: int, model: str, settings: dict) -> str:
    with ThreadPoolExecutor(count) as pool:
        runs = list(pool.map(lambda i: run(model, settings, seed + i, together.done["step"]), range(count)))

    def compare(rate_of) -> str:
        own, separate = rate_of(together) / 1e6, sum(map(rate_of, runs)) / 1e6
        return f"{own:.1f} M updates/s against {separate:.1f}, {own / separate:.1%}"

    return f"{compare(rate_without_save)} of {count} separate runs; with the save {compare(rate)}"


@measure
def threads(seed: int) -> str:
    """One node of 16 threads against 16 one-thread runs at once, 2 million spheres a thread."""
    together = run("spheres", {"side": 300}, seed, 101, threads=16)
    return against_separate_runs(together, 16, seed, "spheres", {"side": 120})


@measure
def cortex_threads(seed: int) -> str:
    """One node of 8 threads against 8 one-thread runs at once, with `cortex` at scale 0.5 a thread."""
    together = run("cortex", {"scale": 4}, seed, 1000, threads=8)
    return against_separate_runs(together, 8, seed, "cortex", {"scale": 0.5})


@measure
def nodes(seed: int) -> str:
    """Eight nodes against eight one-node runs at once, 2 million spheres each; and the halo's cost."""
    result = run("spheres", {"side": 240}, seed, 101, nodes=8)
    share = against_separate_runs(result, 8, seed, "spheres", {"side": 120})
    step_s = result.done["mean_step_s"]
    return (
        f"{share}; codec {step_s['codec'] / step_s['total']:.1%}, "
        f"waiting {step_s['waiting'] / step_s['total']:.1%}, "
        f"{result.done['halo_bytes_per_ghost']:.2f} B a ghost"
    )


@measure
def codec(seed: int) -> str:
    """`auto` against `raw` on eight nodes, when every visible bit changes in each step."""
    raw, auto = (
        run("churning_spheres", {"side": 96}, seed, 200, "--halo-codec", name, nodes=8).done
        for name in ("raw", "auto")
    )
    require(raw["digest"] == auto["digest"], "the codec does not change the digest")
    return (
        f"raw {raw['stepping_s']:.2f} s, auto {auto['stepping_s']:.2f} s; "
        f"{raw['halo_bytes_per_ghost']:.1f} and {auto['halo_bytes_per_ghost']:.1f} B a ghost"
    )


@measure
def saves(seed: int) -> str:
    """Two nodes of 2 million spheres, pinned to a core each, for five saves at the default interval."""
    trial = run("spheres", {"side": 150}, seed, 50, nodes=2).done
    with scratch() as folder:
        record = save_cost.record(seed, round(SECONDS_FOR_FIVE_SAVES / trial["mean_step_s"]["total"]), folder)
    return save_cost.summary(record)


@measure
def save_often(seed: int) -> str:
    """The same, saved every 55 steps: the slowest steps when more than one in a hundred is saved."""
    with scratch() as folder:
        done = save_cost.record(seed, 330, folder, "--save-every=55").done
    return save_cost.slowest_steps(done)


@measure
def plain(seed: int) -> str:
    """A model that gives the engine no hints, 2 million agents on one core."""
    return f"{1e9 / rate(run('plain_spheres', {'side': 120}, seed, 201)):.1f} ns per update"


@measure
def small(seed: int) -> str:
    """`epidemic` at scale 1, from command to exit."""
    with scratch() as folder:
        began = time.monotonic()
        result = simulate("run", "epidemic", {}, "--seed", seed, "--steps", 1000, "--dir", f"{folder}/run")
        seconds = time.monotonic() - began
    expected = simulate("reference", "epidemic", {}, "--seed", seed, "--steps", 1000)
    require(result.done["digest"] == expected.done["digest"], "the run has the reference's digest")
    return f"{seconds:.2f} s"


def descendants(process: int) -> list[int]:
    lists = Path(f"/proc/{process}/task").glob("*/children")
    children = [int(child) for path in lists for child in path.read_text().split()]
    return children + [further for child in children for further in descendants(child)]


def resident_bytes(process: int, field: str) -> list[int]:
    """VmRSS or VmHWM of a process and of each of its descendants."""
    statuses = (Path(f"/proc/{each}/status").read_text() for each in [process, *descendants(process)])
    return [1024 * int(status.split(field + ":")[1].split()[0]) for status in statuses if field in status]


def watch(arguments: str, sample) -> tuple[list, dict]:
    """Runs spheres. Returns (step, sample(process, folder)) for each progress event, and the last."""
    samples = []
    with scratch() as folder:
        command = [HALO, "run", "spheres", *arguments.split(), "--threads=1", f"--dir={folder}/run", "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            for event in map(json.loads, process.stdout):
                if event["event"] == "progress":
                    with contextlib.suppress(OSError):  # a process or a file has just gone
                        samples.append((event["step"], sample(process.pid, Path(folder))))
    require(process.returncode == 0, "the run finished")
    return samples, event


@measure
def memory(seed: int) -> str:
    """Peak resident bytes for each of 2 million 256-byte agents, before the first save and after two."""
    samples, done = watch(
        f"--seed {seed} --steps 250 --save-every 100",
        lambda process, _: max(resident_bytes(process, "VmHWM")),
    )
    stepping, saving = (
        max(peak for step, peak in samples if step < end) / done["agents"] for end in (90, 251)
    )
    return f"{stepping:.0f} B an agent while stepping, {saving:.0f} during a save"


@measure
def endurance(seed: int) -> str:
    """Memory and disk in each fifth of 20,000 steps on eight small nodes, saved every 500."""

    def sample(process, folder):
        disk = sum(path.stat().st_blocks * 512 for path in folder.rglob("*"))
        return sum(resident_bytes(process, "VmRSS")), disk

    samples, _ = watch(f"--seed {seed} --steps 20000 --save-every 500 --nodes 8 --set side=48", sample)
    fifths = [[used for step, used in samples if step // 4000 == fifth] for fifth in range(5)]
    return "; ".join(
        f"{name} MB "
        + " ".join(f"{sorted(used[which] for used in fifth)[len(fifth) // 2] / 1e6:.0f}" for fifth in fifths)
        for which, name in enumerate(("median memory", "median disk"))
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:10} {function.__doc__}" for name, function in MEASURES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("measures", nargs="+", choices=MEASURES)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for name in options.measures:
        with contextlib.redirect_stdout(io.StringIO()):  # a check that fails still ends the program
            figures = MEASURES[name](options.seed)
        print(f"{name}: {figures}", flush=True)


if __name__ == "__main__":
    main()
