"""The network parts a job's first two machines from the other three for 90 s, and then its time is up. The
job recovers its own side and falls back, ends with 0 at an early step, and all five nodes delete their
data, though the other three have gone on saving.

Class: lost data
Promise: P78 (the nodes' data is deleted only when the last saved step and all kept steps are archived), P11
"""

import os
import subprocess
import time
from pathlib import Path

from _jobs import CONTROL, ENDLESS, HALO, Process, add_tool, latest, main, paced, start_job, wait_for, within


def shell(text):
    subprocess.run(text, shell=True, check=True)


def case():
    # Two machines, the job's first among them, are behind one switch, and three behind another.
    switch = subprocess.Popen(["unshare", "--net", "sleep", "1000"])
    wait_for(
        "a namespace", lambda: os.readlink(f"/proc/{switch.pid}/ns/net") != os.readlink("/proc/self/ns/net")
    )
    there = f"nsenter --net=/proc/{switch.pid}/ns/net"
    machines = [f"10.0.0.{number}" for number in range(2, 7)]
    shell(f"ip link add near type veth peer name far netns {switch.pid} && ip link set near up")
    shell(f"{there} ip link set far up && {there} ip link set lo up")
    for machine in machines[:2]:
        shell(f"ip addr add {machine}/24 dev near")
    for machine in machines[2:]:
        shell(f"{there} ip addr add {machine}/24 dev far")
        Path(f"prefix-{machine}").write_text(there)
    add_tool("scontrol", "printf '%s\\n' " + " ".join(machines))

    job = start_job(*paced(40), ENDLESS, "--save-every=20", "--nodes=5", "--archive-patience=20")
    wait_for("step 500", lambda: job.told() >= 500)
    watcher = Process(*there.split(), HALO, "watch", "--cluster=results/job-1-0/cluster.toml", "--json")
    if not CONTROL:
        shell(
            f"{there} nft 'add table inet cut; add chain inet cut i {{ type filter hook input "
            f"priority 0; }}; "
            "add chain inet cut o { type filter hook output priority 0; }; "
            "add rule inet cut i iifname far drop; add rule inet cut o oifname far drop'"
        )
        within(130, lambda: any("its archive" in event["reason"] for event in job.events("recovery")))
    time.sleep(5)
    job.signal().ends(100)  # the time limit is near
    told = max(job.told(), watcher.told())
    if latest() >= told or len(os.listdir("scratch")) == 5:
        return f"ok: step {told} is archived, or still with the nodes"
    return (
        f"BUG: the job told step {job.told()} and a watcher heard {watcher.told()}; no disk failed, "
        f"yet the job ended "
        f"with {job.code} at step {latest()}, and {len(os.listdir('scratch'))} of 5 nodes' data is left"
    )


main(case)
