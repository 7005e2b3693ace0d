"""Real nodes with faults at chosen steps: where the time and the memory go (cheaper-faults.md).

HALO_BUILD=build python3 journal/experiments/recovery_trial.py NEW_FOLDER cortex scale=12.75 \
    --fault 400:power --fault 650:destroy --fault 850:pause

It needs root, for a network in which a machine can fall silent.
"""

import argparse
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "system"))
from cluster import Cluster  # noqa: E402
from harness import Scenario  # noqa: E402

NOTABLE = re.compile(r"epoch \d+ (begins|ends)|is dropped|restored|copying|is saved|coordinat|deleted|cannot")
RESTART_AFTER_S, PAUSE_S = 10, 25


def arguments():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("model")
    parser.add_argument("settings")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--fault", action="append", default=[], help="STEP:power, :destroy or :pause")
    parser.add_argument("--disk", help="each node's, such as 2g; it is held in memory")
    parser.add_argument("--memory-limit", default="3.6GiB")
    return parser.parse_known_args()


def peak_mib(node):
    """Since the last call."""
    try:
        status = Path(f"/proc/{node.process.pid}/status").read_text()
        Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")
        return int(status.split("VmHWM:")[1].split()[0]) // 1024
    except (OSError, IndexError):
        return 0


def disk_mib(node):
    used = subprocess.run([*node.prefix, "du", "-sm", node.data], capture_output=True, text=True).stdout
    return int(used.split()[0]) if used else 0


def strike(cluster, kind, victims):
    if kind == "pause":
        node = cluster.role("coordinator")
        node.signal(signal.SIGSTOP)
        threading.Timer(PAUSE_S, node.signal, [signal.SIGCONT]).start()
        return
    node = victims.pop()
    node.cut_power()
    if kind == "power":
        threading.Timer(RESTART_AFTER_S, node.start).start()


def main():
    options, for_submit = arguments()
    faults = [(int(step), kind) for step, kind in (fault.split(":") for fault in options.fault)]
    scenario = Scenario(options.model, options.steps, options.settings, seed=42)
    options.folder.mkdir()
    with Cluster(options.folder.resolve(), options.nodes) as cluster:
        for node in cluster.nodes:
            node.options = [f"--memory-limit={options.memory_limit}", f"--expect-nodes={options.nodes}"]
            if options.disk:
                node.data.mkdir()
                mount = ["mount", "-t", "tmpfs", "-o", f"size={options.disk}", "disk", node.data]
                subprocess.run([*node.prefix, *mount], check=True)
            node.start()
        cluster.ask("submit", *scenario.arguments(), "--nodes", options.nodes, *for_submit)
        victims = cluster.without(cluster.role("coordinator"))
        began, watcher = time.monotonic(), cluster.watch()
        lines_read, step, printed_at = dict.fromkeys(cluster.nodes, 0), 0, 0

        def say(text):
            print(f"{time.monotonic() - began:6.1f} step {step:4} {text}", flush=True)

        while watcher.popen.poll() is None:
            time.sleep(0.1)
            progress = [line for line in watcher.lines[-5:] if '"progress"' in line]
            step = int(re.search(r'"step": ?(\d+)', progress[-1])[1]) if progress else step
            if faults and step >= faults[0][0]:
                say(f"FAULT {faults[0][1]}")
                strike(cluster, faults.pop(0)[1], victims)
            for node in cluster.nodes:
                lines = node.log.read_text().splitlines()
                for line in filter(NOTABLE.search, lines[lines_read[node] :]):
                    say(line[line.find(node.name) :])
                lines_read[node] = len(lines)
            if time.monotonic() - printed_at >= 2:
                printed_at = time.monotonic()
                memory, disks = map(peak_mib, cluster.nodes), map(disk_mib, cluster.nodes)
                say(f"MiB of memory {list(memory)}, of the fullest disk {max(disks)}")
        last = watcher.finish(None).events()[-1]
        say({key: value for key, value in last.items() if key not in ("ledger", "observables")})
    for node in cluster.nodes:
        shutil.rmtree(node.data, ignore_errors=True)


main()
