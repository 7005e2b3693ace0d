"""split.py FOLDER: prints where a cluster's time went.

FOLDER has a folder for each machine, with `trace.gz` (trace.patch), `samples.gz` (sample.py), `lone.trace.gz`
(the same model on that machine alone) and `machine.txt` (its bandwidth). One of them also has `began`, the
time of the command, and `events`, the client's events, each after its time.
"""

import gzip
import json
import re
import sys
from pathlib import Path

import numpy as np

COLUMNS = [
    "at",
    "step",
    "agents",
    "own",
    "compute",
    "codec",
    "cutting",
    "capture",
    "waiting",
    "frames",
    "plan",
    "disk",
    "halo",
    "moved",
]
RULE_BYTES, STEP_BYTES, STEP_INSTRUCTIONS = 253, 410, 445  # for an update of cortex


def lines_of(path: Path) -> list[list[str]]:
    return [line.split() for line in gzip.decompress(path.read_bytes()).decode().splitlines()]


def steps_of(lines: list[list[str]]) -> np.ndarray:
    return np.array([[line[0], *line[2:]] for line in lines if line[1] == "step"], dtype=float)


def spread(name: str, values: np.ndarray) -> None:
    print(f"{name:34}", *(f"{x:8.2f}" for x in np.percentile(values, [0, 10, 50, 90, 100])))


folder = Path(sys.argv[1])
machines = sorted(path.parent for path in folder.glob("*/trace.gz"))
began = float(next(folder.glob("*/began")).read_text())
events = [line.split(" ", 1) for line in next(folder.glob("*/events")).read_text().splitlines()]
events = [json.loads(text) | {"at": float(at) - began} for at, text in events]
done = events[-1]
lines = [lines_of(machine / "trace.gz") for machine in machines]
t = dict(zip(COLUMNS, np.stack([steps_of(each) for each in lines]).transpose(2, 0, 1), strict=True))
t["at"] -= began
for name in COLUMNS[3:12]:
    t[name] /= 1e6

print(f"{len(machines)} machines, {done['wall_s']:.1f} s, {done['updates']} updates")
texts = [(machine / "machine.txt").read_text() for machine in machines]
bandwidth = np.array([float(re.search(r"update (\d+)", text)[1]) for text in texts])
print("the limit, s:", *(done["updates"] * n / 1e9 / bandwidth.sum() for n in (RULE_BYTES, STEP_BYTES)))
print(f"{'':34}", *(f"{x:>8}" for x in ("least", "10%", "half", "90%", "most")))
spread("GB/s", bandwidth)
lone = [steps_of(lines_of(machine / "lone.trace.gz")) for machine in machines]
lone_rate = np.array([each[1:, 2].sum() / (each[-1, 0] - each[0, 0]) for each in lone])
lone_s = done["updates"] / len(machines) / lone_rate
spread("alone: last step", np.array([each[-1, 1] for each in lone]))
spread("alone: s for a share", lone_s)
print("at the sum of the lone rates, s:", done["updates"] / lone_rate.sum())
spread("rate in jobs, over alone", t["agents"].sum(1) / t["compute"].sum(1) / lone_rate)

for step in (0, 1, 250, 500, 750, 990, t["at"].shape[1] - 1):
    spread(f"state {step}", t["at"][:, step])
saves = [event for event in events if event["event"] == "saved"]
for save in saves:
    for phase in ("save_began", "save_captured", "save_copied"):
        times = [float(x[0]) - began for each in lines for x in each if x[1:3] == [phase, str(save["step"])]]
        spread(f"{phase} {save['step']}", np.array(times))
    print(f"announced at {save['at']:.1f}")

t["threads"] = t["waiting"] - t["frames"] - t["plan"] - t["disk"]
parts = ("compute", "codec", "cutting", "capture", "frames", "plan", "disk", "threads")
until = np.percentile(t["at"][:, -1], 90)
print("the mean machine's seconds")
for name, steps in {"all": t["at"] > 0, f"to {until:.1f} s": t["at"] <= until}.items():
    print(f"  {name:12}", *(f"{part} {(t[part] * steps).sum(1).mean():.1f}" for part in parts))
print("steps, s, the mean machine's parts, the slowest's work over the mean, GB moved")
for first in range(1, t["at"].shape[1], 50):
    span = slice(first, first + 50)
    own = t["own"][:, span].sum(1)
    seconds = np.median(t["at"][:, span][:, -1] - t["at"][:, first - 1])
    print(
        f"{first:5} {seconds:5.1f}",
        *(f"{part} {t[part][:, span].sum(1).mean():4.1f}" for part in parts),
        end=" ",
    )
    print(f"{own.max() / own.mean():.2f} {machines[own.argmax()].name} {t['moved'][:, span].sum() / 1e9:.1f}")

samples = [np.array(lines_of(machine / "samples.gz")[:-1], dtype=float) for machine in machines]
during = [each[(each[:, 0] >= began) & (each[:, 0] <= began + until)] for each in samples]
used = np.array([each[-1] - each[0] for each in during])
names = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
for name, share in zip(names, (100 * used[:, 1:9] / used[:, 1:9].sum(1, keepdims=True)).T, strict=True):
    spread(f"processors, %: {name} (mean {share.mean():.1f})", share)
spread("GB sent", used[:, 9] / 1e9)
spread("GB written", used[:, 10] * 512 / 1e9)
spread("disk busy, s", used[:, 11] / 1e3)
spread("GiB of memory, at most", np.array([(each[0, 12] - each[:, 12].min()) / 2**20 for each in samples]))
spread("GB of halos", (t["halo"] - t["moved"]).sum(1) / 1e9)
spread("millions of agents at the end", t["agents"][:, -1] / 1e6)

cost = t["own"][:, 1:] / t["agents"][:, 1:]
for window in (1, 5, 20, 100):
    own, agents = (t[name][:, 1:].reshape(len(machines), -1, window).sum(2) for name in ("own", "agents"))
    slowest, windows = own.argmax(0), np.arange(own.shape[1])
    more_agents = np.median(agents[slowest, windows] / agents.mean(0))
    slower = np.median((own / agents)[slowest, windows] / (own.sum(0) / agents.sum(0)))
    print(f"over {window} steps: the slowest ones' work adds up to {own.max(0).sum():.0f} s;", end=" ")
    print(f"{len(set(slowest))} machines; agents x{more_agents:.2f}, cost of one x{slower:.2f}")
print(
    "the last to reach the end: s, agents and cost over the mean, seconds for the disk in the last 10 steps"
)
for i in np.argsort(t["at"][:, -1])[-8:]:
    print(
        f"  {machines[i].name} {t['at'][i, -1]:.1f} {t['agents'][i, -1] / t['agents'][:, -1].mean():.2f}",
        end=" ",
    )
    print(f"{cost[i, -50:].mean() / cost[:, -50:].mean():.2f} {t['disk'][i, -10:].sum():.1f}")

instructions = np.array([float(re.search(r"instr/ns ([\d.]+)", text)[1]) for text in texts])
threads = np.array([int(re.search(r"(\d+) threads:", text)[1]) for text in texts])
print("the limit by instructions, s:", done["updates"] * STEP_INSTRUCTIONS / 1e9 / (instructions @ threads))
step_s = np.diff(np.median(t["at"], 0))
print("the median machine's steps, s: half, 99%, most", *np.percentile(step_s, [50, 99, 100]).round(2))
print("moves: steps, GB, s of those and the next five steps, s at the pace before")
moving = np.flatnonzero(t["moved"].sum(0))
for move in np.split(moving, np.flatnonzero(np.diff(moving) > 1) + 1):
    took, before = step_s[move[0] - 1 : move[-1] + 5], step_s[max(0, move[0] - 30) : move[0] - 1]
    print(f"  {move[0]}-{move[-1]} {t['moved'][:, move].sum() / 1e9:.1f}", end=" ")
    print(f"{took.sum():.1f} {np.median(before) * len(took):.1f}")
work_ms, thousands = (t["own"] * 1e3).round().astype("u2"), (t["agents"] / 1e3).round().astype("u2")
np.savez_compressed("work.npz", work_ms=work_ms, thousands_of_agents=thousands)
