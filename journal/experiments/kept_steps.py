"""What `--keep-every 1` costs as a run goes on: time, processor time and etcd's memory (record-size.md).

HALO_BUILD=build python3 journal/experiments/kept_steps.py NEW_FOLDER
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "system"))
from harness import Scenario, processes_using, start_run  # noqa: E402

STEPS, STRIDE = 3500, 500


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def peak_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


folder = Path(sys.argv[1]).resolve()
with start_run(Scenario("spheres", STEPS + 20, "side=6"), folder, "--nodes", 3, "--keep-every", 1) as run:
    since, used = time.monotonic(), 0
    for goal in range(STRIDE, STEPS + 1, STRIDE):
        while sum('"saved"' in line for line in run.lines) < goal and run.popen.poll() is None:
            time.sleep(0.05)
        processes = processes_using(folder)
        now, cpu = time.monotonic(), sum(map(cpu_seconds, processes))
        etcd = [peak_mib(pid) for pid, command in processes.items() if "--initial-cluster" in command]
        wall_ms, cpu_ms = 1e3 * (now - since) / STRIDE, 1e3 * (cpu - used) / STRIDE
        print(f"{goal}: {wall_ms:.1f} ms a step, {cpu_ms:.1f} ms of processor, etcd {etcd} MiB", flush=True)
        since, used = now, cpu
