#!/usr/bin/env python3
"""Times taking a saved step of `cortex` out of a cluster on this machine, and bringing it back.

The yardstick is `cp` and `sync` of the same bytes, from disk to disk, in a process for each node.
The nodes' data and the archive share one disk here, on which `--from` must write three copies.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmark import HALO, ROOT, halo, require


def events_in(output: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in output.splitlines()]


@contextlib.contextmanager
def timed(name: str, seconds: dict[str, float]) -> Iterator[None]:
    os.sync()
    began = time.monotonic()
    yield
    seconds[name] = time.monotonic() - began


@contextlib.contextmanager
def cluster_in(folder: Path, nodes: int, port: int) -> Iterator[Path]:
    """Starts the nodes, each as a machine of its own, with whatever data they have in the folder."""
    file = folder / "cluster.toml"
    addresses = [f"127.0.0.1:{port + node}" for node in range(nodes)]
    if not file.exists():
        halo("cluster", "init", *addresses, "--etcd-client-port=0", "--etcd-peer-port=0", "--out", file)
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((folder / "nodes.log").open("a"))
        for node, address in enumerate(addresses):
            words = [f"--cluster={file}", f"--data={folder / str(node)}", f"--address={address}"]
            command = [
                str(HALO),
                "node",
                *words,
                f"--machine=m{node}",
                "--threads=1",
                f"--expect-nodes={nodes}",
            ]
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).terminate)
        while len(json.loads(halo("status", file, "--json")).get("nodes", [])) < nodes:
            time.sleep(0.2)
        yield file


def bytes_received(scratch: Path, *arguments: object) -> int:
    with tempfile.TemporaryDirectory(dir=scratch) as traces:
        trace = [
            "strace",
            "-ff",
            "--seccomp-bpf",
            "--trace=recvfrom,recvmsg",
            "--raw=all",
            "-o",
            f"{traces}/of",
        ]
        subprocess.run([*trace, HALO, *map(str, arguments)], check=True, capture_output=True)
        text = "".join(file.read_text() for file in Path(traces).iterdir())
    return sum(int(count, 0) for count in re.findall(r"(?m)= (0x\w+)$", text))


def forget_pages(files: list[Path]) -> None:
    for file in files:
        with file.open("rb") as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def copy_and_sync(files: list[Path], folder: Path, processes: int) -> None:
    def copy(share: list[Path]) -> None:
        subprocess.run(["cp", "--reflink=never", *share, folder], check=True)
        subprocess.run(["sync", *(folder / file.name for file in share)], check=True)

    folder.mkdir()
    with ThreadPoolExecutor(processes) as pool:
        list(pool.map(copy, filter(None, (files[first::processes] for first in range(processes)))))


def grow(cluster: Path, options: argparse.Namespace) -> str:
    """Keeps the step that is to be archived. Returns the digest ten steps later."""
    model = ["cortex", f"--seed={options.seed}", f"--set=scale={options.scale}"]
    words = [f"--cluster={cluster}", f"--nodes={options.nodes}", "--save-every=0", "--watch", "--json"]
    words += [f"--keep={options.steps}", f"--steps={options.steps + 10}"]
    start = [f"--from={options.start}"] if options.start else model
    return str(events_in(halo("submit", *start, *words))[-1]["digest"])


def take_out(
    cluster: Path, scratch: Path, options: argparse.Namespace, seconds: dict[str, float]
) -> list[str]:
    """Leaves an archive in `scratch`. Returns lines about the bytes."""
    step = f"--step={options.steps}"
    events = events_in(halo("watch", cluster, "--json"))
    run = next(event for event in events if event["event"] == "saved" and event["step"] == options.steps)
    copies = cluster.parent.glob(f"*/vault/*/{options.steps}-*.piece")
    shards = list({file.name: file for file in copies}.values())
    size = sum(file.stat().st_size for file in shards)
    forget_pages(shards)
    with timed("cp and sync", seconds):
        copy_and_sync(shards, scratch / "copy", options.nodes)
    shutil.rmtree(scratch / "copy")
    forget_pages(shards)
    with timed("archive", seconds):
        of_archive = bytes_received(scratch, "archive", cluster, step, "--out", scratch / "archive")
    with timed("verify of the archive", seconds):
        (verdict,) = events_in(halo("verify", scratch / "archive", "--json"))
    require(verdict["intact"] and verdict["digest"] == run["digest"], "the archive has the run's digest")

    sample = scratch / "sample.csv"
    with timed("a sample of a thousandth", seconds):
        of_sample = bytes_received(
            scratch, "export", cluster, step, "--format=csv", "--sample=1e-3", "--out", sample
        )
    rows, expected = len(sample.read_text().splitlines()) - 1, int(run["agents"]) / 1000
    require(abs(rows - expected) < 5 * expected**0.5, "the sample has a thousandth of the agents")
    for export in options.export:
        with tempfile.TemporaryDirectory(dir=scratch) as folder, timed(f"export {export}", seconds):
            halo("export", cluster, step, *export.split(), "--out", f"{folder}/out")
    return [
        f"{run['agents']} agents in {size} bytes",
        f"reach the client: {of_archive / size:.2%} for the archive, {of_sample / size:.2%} for the sample",
    ]


def bring_back(cluster: Path, archive: Path, options: argparse.Namespace, seconds: dict[str, float]) -> str:
    """Returns the digest some steps later."""
    words = [f"--cluster={cluster}", f"--from={archive}", f"--steps={options.steps + 10}", "--save-every=0"]
    command = [str(HALO), "submit", *words, f"--nodes={options.nodes}", "--watch", "--json"]
    forget_pages(list(archive.rglob("*.piece")))
    os.sync()
    began = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        for event in map(json.loads, client.stdout or ()):
            if event["event"] == "submitted":
                seconds["--from, until it is stored"] = time.monotonic() - began
    require(client.returncode == 0, "the run goes on from the archive")
    seconds["--from, up to the first step"] = seconds["--from, until it is stored"] + event["first_step_s"]
    return str(event["digest"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1, help="of the run")
    parser.add_argument("--scale", type=float, default=48, help="about a million agents for each")
    parser.add_argument("--steps", type=int, default=1000, help="the step that is archived")
    parser.add_argument("--nodes", type=int, default=32, help="processes on this machine")
    parser.add_argument("--port", type=int, default=17400, help="of the first node")
    parser.add_argument(
        "--scratch", type=Path, default=ROOT / "runs", help="where the files go; not a RAM disk"
    )
    parser.add_argument("--state", type=Path, help="keep the first cluster here, and use it again")
    parser.add_argument("--start", help="an archive of an earlier step of that run, to grow the state from")
    parser.add_argument("--prepare", action="store_true", help="only grow the state")
    parser.add_argument(
        "--new-data", type=Path, action="append", help="the second cluster's disk; several: in turn"
    )
    parser.add_argument(
        "--export", action="append", default=[], help="also time this, as in --export=--format=hdf5"
    )
    options = parser.parse_args()
    options.scratch.mkdir(parents=True, exist_ok=True)

    seconds: dict[str, float] = {}
    with tempfile.TemporaryDirectory(prefix="bench-archives-", dir=options.scratch) as name:
        scratch = Path(name)
        state = options.state or scratch / "first"
        later = state / "digest-ten-steps-later"
        with cluster_in(state, options.nodes, options.port) as cluster:
            if not later.exists():
                later.write_text(grow(cluster, options))
            if options.prepare:
                return
            lines = take_out(cluster, scratch, options, seconds)
        for disk in options.new_data or [scratch]:
            own: dict[str, float] = {}
            with (
                tempfile.TemporaryDirectory(dir=disk) as data,
                cluster_in(Path(data), options.nodes, options.port) as cluster,
            ):
                digest = bring_back(cluster, scratch / "archive", options, own)
            require(digest == later.read_text(), "the run from the archive has the digest of the first")
            seconds |= {
                f"{what}{f' ({disk})' if options.new_data else ''}": took for what, took in own.items()
            }
    print(*lines, *(f"{what}: {took:.2f} s" for what, took in seconds.items()), sep="\n")


if __name__ == "__main__":
    main()
