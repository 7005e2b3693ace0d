#!/usr/bin/env python3
"""Makes the tables and the plot of docs/performance.md from results/performance.csv.

A table stands between the page's lines `<!-- NAME -->` and `<!-- end -->`.
"""

import csv
import re
import sys
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

BENCH = Path(__file__).resolve().parent
DOCS = BENCH.parent / "docs"

NODES, THREADS = "32 nodes", "32 threads"
# The projected run. The file system's rate is an assumption.
AGENTS, STEPS, SERVERS, FILE_SYSTEM_BYTES_PER_S = 40e9, 20_000, 2_000, 100e9
# The share of its lone rate that a rented machine kept among 500: 73 s against 191. See docs/scaling.md.
KEPT_BY_RENTED = 73 / 191


class Runs(list[dict[str, str]]):
    """The rows of one case and one version, in the order in which they ran."""

    def column(self, name: str) -> list[float]:
        return [float(run[name]) for run in self]

    def median(self, name: str) -> float:
        return median(self.column(name))

    def rates(self) -> list[float]:
        """Millions of saved updates a second."""
        return [float(run["updates"]) / float(run["wall_s"]) / 1e6 for run in self]


class Case:
    def __init__(self) -> None:
        self.old, self.new = Runs(), Runs()

    def gain(self) -> float:
        return median(self.new.rates()) / median(self.old.rates())

    def gains(self) -> list[float]:
        """Of each run of the new version over the best run of the old."""
        return [rate / max(self.old.rates()) for rate in self.new.rates()]


def read_tables() -> dict[str, dict[str, Case]]:
    tables: dict[str, dict[str, Case]] = defaultdict(lambda: defaultdict(Case))
    with open(BENCH / "results" / "performance.csv") as file:
        for run in csv.DictReader(file):
            case = tables[run["table"]][run["case"]]
            runs = {"old": case.old, "new": case.new}[run["version"]]
            runs.append(run)
            if run["digest"] != runs[0]["digest"]:
                sys.exit(f"The digests of {run['case']} differ between runs of {run['commit']}")
    return tables


def listed(values: Iterable[float], decimals: int) -> str:
    return ", ".join(f"{value:.{decimals}f}" for value in values)


def markdown(heads: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in (heads, ["---"] * len(heads), *rows))


def comparison(cases: dict[str, Case]) -> str:
    (old,) = {run["commit"] for case in cases.values() for run in case.old}
    return markdown(
        ["Case", "`halo run`", "M updates/s", "Seconds", f"{old}, s", "Gain", "At worst"],
        (
            [
                name,
                f"`{case.new[0]['arguments']}`",
                f"**{median(case.new.rates()):.1f}**",
                listed(case.new.column("wall_s"), 1),
                listed(case.old.column("wall_s"), 1),
                f"{case.gain():.2f}",
                f"{min(case.gains()):.2f}",
            ]
            for name, case in cases.items()
        ),
    )


def projection(main_job: dict[str, Case]) -> str:
    nodes, threads = main_job[NODES].new, main_job[THREADS].new
    growth = AGENTS / SERVERS / threads.median("agents")
    archive_bytes = threads.median("archive_bytes") * growth * SERVERS
    archive_s = max(max(threads.column("archive_s")) * growth, archive_bytes / FILE_SYSTEM_BYTES_PER_S)
    rates = {
        "As 32 threads above: the network costs nothing": median(threads.rates()),
        "As the worst run of 32 nodes above": min(nodes.rates()),
        f"{KEPT_BY_RENTED:.0%} of 32 threads, as rented machines kept among 500": (
            KEPT_BY_RENTED * median(threads.rates())
        ),
    }
    return markdown(
        ["If a server runs", "Billion updates/s", "Steps and saves", "Archive", "In all"],
        (
            [
                name,
                f"{rate * SERVERS / 1e3:.0f}",
                f"{(stepping_s := AGENTS * STEPS / (rate * 1e6 * SERVERS)) / 60:.0f} min",
                f"{archive_bytes / 1e12:.1f} TB, {archive_s:.0f} s",
                f"**{(stepping_s + archive_s) / 60:.0f} min**",
            ]
            for name, rate in rates.items()
        ),
    )


def draw(panels: dict[str, dict[str, Case]]) -> None:
    widths = [len(cases) + 1 for cases in panels.values()]
    figure, all_axes = plt.subplots(
        1, len(panels), figsize=(12, 4), width_ratios=widths, layout="constrained"
    )
    for axes, (title, cases) in zip(all_axes, panels.items(), strict=True):
        old, new = [case.old for case in cases.values()], [case.new for case in cases.values()]
        for version, colour, shift in ((old, "#b0b0b0", -0.2), (new, "#3b7dbf", 0.2)):
            places = [index + shift for index in range(len(cases))]
            heights = [median(runs.rates()) for runs in version]
            axes.bar(places, heights, 0.4, color=colour, label=version[0][0]["commit"])
            for place, runs in zip(places, version, strict=True):
                axes.plot([place] * len(runs), runs.rates(), "k.")
        axes.set_xticks(range(len(cases)), list(cases), rotation=30, ha="right")
        axes.set(title=title, ylabel="Million saved updates a second")
        axes.margins(y=0.2)
        axes.legend(ncol=2, loc="upper left", frameon=False)
    figure.savefig(DOCS / "images" / "performance.png", dpi=100)


def main() -> None:
    tables = read_tables()
    texts = {name: comparison(cases) for name, cases in tables.items()}
    texts["projection"] = projection(tables["main job"])
    path = DOCS / "performance.md"
    page = path.read_text()
    for name, text in texts.items():
        page, found = re.subn(rf"(?s)(?<=<!-- {name} -->).+?(?=<!-- end -->)", f"\n\n{text}\n", page)
        if found != 1:
            sys.exit(f"{path} must have one place for the table '{name}'")
    path.write_text(page)
    draw({"The main job": tables["main job"], "One core": tables["one core"]})


if __name__ == "__main__":
    main()
