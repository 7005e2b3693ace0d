"""If a machine begins to shut down just after `halo reclaim` has had its coordinator resign, as Google's
do, the node ends at once with its region, and the run rolls back.

Promise: docs/spot-machines.md: it "drains the machine's node by its deadline, so the run repeats no step".
draining.md says that a node "ends at once if it knows no coordinator", but here halo itself has made that
so, in a sound cluster with 25 s left
"""

import json
import subprocess
import time

from _common import CONTROL, FOLDER, HALO, bug, halo, no_case, ok
from _notices import CLUSTER, serve, start_nodes, status, until

nodes = start_nodes(5)
if (
    made := halo(
        "submit",
        "epidemic",
        "--cluster",
        CLUSTER,
        "--seed",
        1,
        "--steps",
        10**9,
        "--set",
        "scale=3",
        "--nodes",
        5,
    )
).code != 0:
    no_case(f"submit gave {made}")
watch = subprocess.Popen(
    [HALO, "watch", "--cluster", CLUSTER, "--json"],
    stdout=(FOLDER / "watch").open("w"),
    stderr=subprocess.DEVNULL,
)


def heard(kind):
    lines = (FOLDER / "watch").read_text().split("\n")[:-1]
    return [event for event in map(json.loads, lines) if event["event"] == kind]


if not until(lambda: heard("saved"), 90):
    no_case("the run saves no step")
time.sleep(8)
name = json.loads(status())["coordinator"]
log = FOLDER / f"{name}.log"
if heard("recovery"):
    no_case("the run has recovered before any notice")
if not CONTROL:
    url = f"http://127.0.0.1:{serve(lambda *_: (200, 'TRUE'))}"
    begun, before = time.monotonic(), len(log.read_text())
    notices = subprocess.Popen(
        [HALO, "reclaim", name, "--cloud", "gcp", "--url", url, "--cluster", CLUSTER],
        stderr=subprocess.DEVNULL,
    )
    while "is no longer the coordinator" not in log.read_text()[before:] and time.monotonic() < begun + 5:
        time.sleep(0.005)
    time.sleep(0.02)
    notices.terminate()
told = time.monotonic()
nodes[name].terminate()
try:
    nodes[name].wait(25)
except subprocess.TimeoutExpired:
    nodes[name].kill()
took, saves = time.monotonic() - told, len(heard("saved"))
if not until(lambda: len(heard("saved")) > saves + 2 or heard("recovery"), 90):
    no_case("the run does not go on")
said = f"the node ended {took:.1f} s after SIGTERM, and the run reports"
bug(f"{said} {heard('recovery')[0]}") if heard("recovery") else ok(f"{said} no recovery")
