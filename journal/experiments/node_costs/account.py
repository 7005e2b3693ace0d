#!/usr/bin/env python3
"""Runs `halo run ARGUMENTS`, and says where its seconds went.

    account.py NAME VIEWS ARGUMENTS...

VIEWS has j for the jobs, which needs trace.patch; p for a profile; and d for the profile less the last one.
All figures are seconds of the mean core that the run was given.
"""

import collections
import json
import os
import re
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

JOB = np.dtype(
    [(name, "f8") for name in ("began", "ran", "sent", "ended")]
    + [("codec", "f4"), ("capture", "f4"), ("state", "u4"), ("agents", "u4")]
    + [("type", "u2"), ("flags", "u2"), ("node", "u4")]
)
TYPES = {0: "step", 1: "merge", 2: "retire", 3: "send", 4: "recv", 5: "close", 13: "prep", 14: "far"}
FLAGS = {8: "save", 1: "move", 2: "blocks", 4: "sort"}


def show(title, figures, least=0.005):
    print(title, *(f"{name} {value:.2f}" for name, value in figures if abs(value) >= least))


def jobs(folder, began, ended):
    files = [np.memmap(file, JOB, "r", shape=1 << 24) for file in Path(folder).iterdir()]
    nodes = [np.array(file[1 : 1 + file[0]["state"]]) for file in files]
    job = np.concatenate(nodes)
    state, busy = job["state"], job["ended"] - job["began"]
    own = job["ran"] - job["began"] - job["codec"] - job["capture"]
    gap = np.concatenate([np.append(0, one["began"][1:] - one["ended"][:-1]) for one in nodes])
    if len(nodes) < cores:
        gap[:] = 0
    parts = [("start", job["began"].min() - began), ("end", ended - job["ended"].max())]
    sums = [(name, own[job["type"] == type].sum()) for type, name in TYPES.items()]
    sums += [("encode", job["codec"].sum()), ("capture", job["capture"].sum())]
    sums += [("write", (job["sent"] - job["ran"]).sum()), ("read+sched", (job["ended"] - job["sent"]).sum())]
    sums += [("gaps", gap[gap < 5e-5].sum()), ("wait", gap[gap >= 5e-5].sum()), ("busy", busy.sum())]
    show("", parts + [(name, value / cores) for name, value in sums])
    steps = state.max()
    flags = np.zeros(steps + 1, "u2")
    np.bitwise_or.at(flags, state[job["type"] == 13], job["flags"][job["type"] == 13])
    agents, work, wait = (np.bincount(state, of) for of in (job["agents"], busy, gap))
    table = np.bincount(state * len(nodes) + job["node"], busy, (steps + 1) * len(nodes))
    slowest = table.reshape(-1, len(nodes)).max(1) * len(nodes)
    classes = {name: flags & flag != 0 for flag, name in FLAGS.items()}
    classes |= {f"%{period}": np.arange(steps + 1) % period < 2 for period in (32, 16, 8, 4, 1)}
    left = np.ones(steps + 1, bool)
    print(" states:n/ns/slowest/wait", end="")
    for name, these in classes.items():
        these &= left
        left &= ~these
        per = 1e9 / max(agents[these].sum(), 1)
        print(
            f" {name} {these.sum()}",
            *(f"{of[these].sum() * per:.0f}" for of in (work, slowest, wait)),
            sep="/",
            end="",
        )
    print("\n tenths:s/ns/wait%/max busy/max agents/moves", end="")
    tenth = np.maximum(state.astype(int) - 1, 0) * 10 // steps
    window = (state // 10) * len(nodes) + job["node"]
    by_node = [
        np.bincount(window, of, (steps // 10 + 1) * len(nodes)).reshape(-1, len(nodes))[:-1]
        for of in (busy, job["agents"])
    ]
    for part in range(10):
        these = tenth == part
        work, wait = busy[these].sum(), gap[these].sum()
        rows = [np.array_split(table, 10)[part] for table in by_node]
        most = "/".join(f"{100 * row.max(1).sum() / row.mean(1).sum() - 100:.0f}" for row in rows)
        moves = (np.array_split(flags[1:], 10)[part] & 1).sum()
        print(f" {(work + wait) / cores:.1f}/{1e9 * work / job['agents'][these].sum():.0f}", end="")
        print(f"/{100 * wait / (work + wait):.0f}/{most}/{moves}", end="")
    blocks = (job["type"] == 0).sum()
    table = table.reshape(-1, len(nodes))[1:]
    spans = [table.reshape(-1, span, len(nodes)).sum(1) for span in (1, 4, 20, 100)]
    print(
        "\n slowest over 1,4,20,100:",
        *(f"{one.max(1).sum() / one.mean(1).sum():.3f}" for one in spans),
        end="",
    )
    print(
        f" agents a block {agents.sum() / blocks:.0f}, waits a step {(gap >= 5e-5).sum() / cores / steps:.1f}"
    )


def profile(data):
    script = ["perf", "script", "-i", data, "-F", "comm,ip,sym,dso"]
    lines = collections.Counter(subprocess.run(script, capture_output=True, text=True).stdout.splitlines())
    threads, symbols = collections.Counter(), collections.Counter()
    for line, count in lines.items():
        thread, symbol, file = re.match(r"\s*(.*?)\s+[0-9a-f]+ (.*?) \(([/\[].*)\)$", line).groups()
        thread = re.sub(r"halo-|/.*", "", thread)[:8] + ("K" if "kernel" in file else "")
        symbol = "model" if "halo-model" in file else re.sub(r"\(anonymous namespace\)|[<(].*", "", symbol)
        threads[thread] += count / RATE / cores
        if thread != "swapperK":
            symbols[re.sub(r"halo::|N_AVX2::", "", symbol).strip(":_")[-18:]] += count / RATE / cores
    show(" threads", threads.most_common(12), 0.02)
    last = Path(tempfile.gettempdir()) / "last-profile.json"
    if "d" in views:
        symbols.subtract(json.loads(last.read_text()))
    else:
        last.write_text(json.dumps(symbols))
    show(" symbols", symbols.most_common(36 if "j" in views else 66))


RATE = 149
name, views, *arguments = sys.argv[1:]
cores = int(arguments[arguments.index("--nodes") + 1]) * int(arguments[arguments.index("--threads") + 1])
with tempfile.TemporaryDirectory(dir=".") as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
    os.mkdir(traces := f"{memory}/traces")
    command = [os.environ.get("HALO", "build/bin/halo"), "run", *arguments, "--json", "--dir", f"{folder}/r"]
    if profiles := "p" in views or "d" in views:
        perf = ["perf", "record", "-q", "-a", "-B", "-N", "-F", str(RATE), "-o", f"{memory}/perf"]
        perf = subprocess.Popen(perf)
        time.sleep(1)
    began = time.monotonic()
    output = subprocess.run(
        command, env=os.environ | ({"HALO_TRACE": traces} if "j" in views else {}), capture_output=True
    )
    ended = time.monotonic()
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    if profiles:
        perf.terminate()
        perf.wait()
    if output.returncode != 0:
        sys.exit(output.stderr[-300:])
    done = json.loads(output.stdout.splitlines()[-1])
    mean = done["mean_step_s"]
    print(
        f"{name} {ended - began:.2f} s {done['digest'][:8]} stepping {done['stepping_s']:.2f}",
        f"u{used.ru_utime / cores:.1f} s{used.ru_stime / cores:.1f} saves {done['saves']}",
        f"moves {done['rebalances']} {done['hand_over_bytes'] >> 20}MiB",
        *(
            f"{part[:3]}{100 * mean[part] / mean['total']:.1f}"
            for part in ("codec", "waiting", "interrupted")
        ),
    )
    if "j" in views:
        jobs(traces, began, ended)
    if profiles:
        profile(f"{memory}/perf")
