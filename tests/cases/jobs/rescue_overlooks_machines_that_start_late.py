"""A job that the network has split ends with 1, and names a saved step that only its far machines have; if
their nodes are started a little after the others, `halo job-rescue` exits with 0 without it or the kept
steps.

Class: wrong answer
Promise: P159 (the commands of RESCUE.txt make an archive of the nodes' data); cluster.md: they fetch the last
  step, and every kept step and other run that has no archive
"""

import os
import shlex
import subprocess
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    HALO,
    Process,
    add_tool,
    cut_power,
    held_by,
    latest,
    main,
    need,
    paced,
    start_job,
    wait_for,
    within,
)

KEEP_EVERY = 200
DELAY = 20


def shell(text):
    subprocess.run(text, shell=True, check=True)


def case():
    switch = subprocess.Popen(["unshare", "--net", "sleep", "1000"])
    wait_for(
        "a namespace", lambda: os.readlink(f"/proc/{switch.pid}/ns/net") != os.readlink("/proc/self/ns/net")
    )
    there = f"nsenter --net=/proc/{switch.pid}/ns/net"
    machines = [f"10.0.0.{number}" for number in range(2, 7)]
    near, far = machines[:2], machines[2:]
    shell(f"ip link add near type veth peer name far netns {switch.pid} && ip link set near up")
    shell(f"{there} ip link set far up && {there} ip link set lo up")
    for machine in near:
        shell(f"ip addr add {machine}/24 dev near")
    for machine in far:
        shell(f"{there} ip addr add {machine}/24 dev far")
        Path(f"prefix-{machine}").write_text(there)
    add_tool("scontrol", "printf '%s\\n' " + " ".join(machines))

    job = start_job(
        *paced(40),
        ENDLESS,
        "--save-every=20",
        f"--keep-every={KEEP_EVERY}",
        "--nodes=5",
        "--archive-patience=20",
    )
    wait_for("step 100", lambda: job.told() >= 100)
    watcher = Process(*there.split(), HALO, "watch", "--cluster=results/job-1-0/cluster.toml", "--json")
    shell(
        f"{there} nft 'add table inet cut; add chain inet cut i {{ type filter hook input priority 0; }}; "
        "add chain inet cut o { type filter hook output priority 0; }; "
        "add rule inet cut i iifname far drop; add rule inet cut o oifname far drop'"
    )
    before = job.told()
    need(within(240, lambda: job.told() >= before + 60), f"the job's side did not go on: {job.errors}")
    job.signal().finish(None)  # the time limit is near
    cut_power()
    told = watcher.told()
    watcher.popen.kill()
    shell(f"{there} nft delete table inet cut")
    if latest() >= told:
        return f"ok: the job has archived step {told}"

    note = Path("results/job-1-0/RESCUE.txt")
    need(note.exists(), job.last_words)
    node, *clients = (line for line in note.read_text().splitlines() if line.startswith("  halo "))
    Process("srun", *shlex.split(node), ABSENT="" if CONTROL else " ".join(far))
    if not CONTROL:
        Process("sh", "-c", f"sleep {DELAY}; srun {node}", ABSENT=" ".join(near))
    rescue = Process("sh", "-c", "&&".join(clients).replace("FOLDER", "rescued")).finish(None, 200)
    if rescue.code != 0:
        return "ok: the rescue says that it has not fetched everything"
    folders = [path.parent for top in ("results", "rescued") for path in Path(top).rglob("archive.record")]
    steps = {held[0] for held in map(held_by, folders) if held}
    lacking = [step for step in range(KEEP_EVERY, told + 1, KEEP_EVERY) if step not in steps]
    if max(steps) >= told and not lacking:
        return f"ok: step {max(steps)} and all kept steps have archives"
    return (
        f"BUG: step {told} was confirmed, but the rescue exits with 0 with step {max(steps)}, and without "
        f"the kept steps {lacking}"
    )


main(case, 700)
