#!/usr/bin/env python3
"""Strikes clusters of five real nodes with faults, records what their clients see, and checks the records.

It needs root, for namespaces and loop devices. Exits with 1 if a promise was broken.
"""

import argparse
import subprocess
import sys
import threading
from pathlib import Path
from random import Random

import checker
import machines
from caller import Caller
from clients import Stalled
from driver import Driver
from record import Writer
from recorder import Recorder
from storage_driver import StorageDriver
from workloads import OWN_MODELS, long_histories, workloads

MACHINES = 5
DYING_WITH_US = ["setpriv", "--pdeathsig", "KILL"]
OWN_NAMESPACES = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
CLIENTS_ON_MACHINES = ("fickle watcher", "latecomer", "onlooker", "repeater")  # the others reach every node


def strike_cluster(options):
    """Runs in namespaces of its own."""
    folder = options.out / f"seed-{options.seed}"
    scratch = folder / "scratch"
    scratch.mkdir(parents=True)
    machines.make_switch(scratch)
    cluster = [machines.Machine(index, options.halo, scratch, folder) for index in range(MACHINES)]
    addresses = [machine.address for machine in cluster]
    init = [options.halo, "cluster", "init", *addresses[:3], "--out", folder / "cluster.toml"]
    subprocess.run(init, check=True, capture_output=True)
    for machine in cluster:
        machine.start()

    def place(client, via):
        return cluster[addresses.index(via)].inside if client in CLIENTS_ON_MACHINES else []

    caller = Caller(options.halo, folder / "cluster.toml", Writer(folder / "record.jsonl"), place)
    load = (long_histories if options.storage else workloads)(options.seed, options.size, options.out)
    turn = options.seed % len(load)
    recorder = Recorder(caller, addresses, load[turn:] + load[:turn], scratch, options.patience)
    enough = threading.Event()
    clients = threading.Thread(target=recorder.record, args=(f"seed-{options.seed}", enough), daemon=True)
    clients.start()
    driver = (StorageDriver if options.storage else Driver)(cluster, recorder, Random(options.seed))
    try:
        driver.strike(options.faults)
    except Stalled as stall:
        caller.writer.add("stall", waited_for=str(stall))
    finally:
        driver.mend()
    enough.set()
    clients.join()
    driver.note_crashes()


def strike_clusters(options):
    options.out.mkdir(parents=True)
    for source in OWN_MODELS.glob("*.cpp"):
        build = [options.halo, "compile", source, "--out", options.out / f"{source.stem}.so"]
        subprocess.run(build, check=True, stdout=subprocess.DEVNULL)
    seeds = range(options.seed, options.seed + options.clusters)
    share = -(-options.faults // options.clusters)
    again = [*DYING_WITH_US, *OWN_NAMESPACES, sys.executable, *sys.argv, "--inside", "--faults", str(share)]
    clusters = [subprocess.Popen([*again, "--seed", str(seed)]) for seed in seeds]
    codes = [cluster.wait() for cluster in clusters]
    broken = checker.report([options.out / f"seed-{seed}" / "record.jsonl" for seed in seeds])
    return 1 if broken or any(codes) else 0


def main():
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--halo", type=path, default=Path(__file__).resolve().parents[2] / "build/bin/halo")
    parser.add_argument("--out", type=path, required=True, help="a new folder, for the records and logs")
    parser.add_argument("--faults", type=int, default=320, help="at least this many, over all clusters")
    parser.add_argument("--clusters", type=int, default=10, help="how many run side by side")
    parser.add_argument(
        "--seed", type=int, default=1, help="of the first cluster; the others count on from it"
    )
    parser.add_argument("--size", type=float, default=0.5, help="about this many ten thousand agents")
    parser.add_argument("--patience", type=float, default=120, help="seconds without a saved step: a stall")
    parser.add_argument("--storage", action="store_true", help="also hang disks, and destroy what is kept")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    return strike_cluster(options) if options.inside else strike_clusters(options)


if __name__ == "__main__":
    sys.exit(main())
