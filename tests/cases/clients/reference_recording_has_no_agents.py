"""`halo status` of a folder from `halo reference --record-to` reports a saved step with 0 agents and an
empty digest.

Class: wrong answer
Promise: P1 (every digest that any command reports for a step is the reference's); a step in `status` is
  confirmed
"""

import json

from _common import CONTROL, Bug, events, halo, main


def case():
    where = ["run", "--threads", 1, "--dir"] if CONTROL else ["reference", "--record-to"]
    last = events(
        halo(*where, "folder", "epidemic", "--seed", 1, "--steps", 20, "--frames", "every=10", "--json")
    )[-1]
    run = json.loads(halo("status", "folder", "--json").stdout)["runs"][0]
    if "saved_step" in run and (int(run["agents"]), run["digest"]) != (last["agents"], last["digest"]):
        raise Bug(
            f"status gives step {run['saved_step']} {run['agents']} agents and the digest {run['digest']!r}; "
            f"it has {last['agents']} and {last['digest']}"
        )
    return "status says nothing false of the step"


main(case)
