"""The coordinator gets SIGTERM some thousands of steps after the last announced one, with a spare there. It
passes its role on, but gets no heir: the run halts, and every node restores.

Class: broken promise
Promise: P101 (a leaving node hands its region to a spare with no restore by the others, the coordinator too)
Cause: adopted nodes now report their old steps 1,024 at a time (Epoch::allow_reports), so the successor's
  reached step starts far behind the planned one. Departures takes that gap for steps that have yet to be
  computed (planned_steps in src/cluster/coordinator/epochs/departures.cpp), finds no time for an heir or a
  glide, and orders a save and a restore.
Control: a step is announced every 500.
"""

from _rig import CONTROL, begun, main, said, until


def case(folder):
    words = ["--steps=10000000", f"--save-every={500 if CONTROL else 5000000}"]
    c, watcher = begun(folder, 4, later=1, words=words, nap_us=5000, plants=100, side=16, records=0)
    c.start(5, spare=True), c.await_nodes(5)
    until(lambda: watcher.last("progress") > 7000, 200, "progress")
    leader, marks = c.leader(), c.marks()
    c.procs[leader].terminate()
    c.procs[leader].wait(60)
    lines = said(c.since(marks), "adopts|begins at step|takes over from|epoch . ends")
    text = f"the log says {lines}"
    return text if said(c.since(marks), "begins at step") else ("ok", text)


main(case)
