"""A run records frames with sample=0.1; the live page opens on that film, and its caption says that it shows
"all of the chosen kinds", with no word of the sample.

Class: broken promise
Promise: P163, P195; docs/live-page.md: "the caption gives the share"
"""

import json
import time

from _common import CONTROL, Bug, halo, main, served


def case():
    halo(
        "run",
        "epidemic",
        "--seed=1",
        "--steps=2",
        "--threads=1",
        f"--frames=every=2,sample={1 if CONTROL else 0.1}",
        "--dir=run",
    )
    with served("run") as get:
        for _ in range(100):
            if text := get("cloud?film=frames"):
                break
            time.sleep(0.2)
        cloud, agents = json.loads(text), json.loads(get("news"))["run"]["agents"]
    told = f"{len(cloud['x'])} of {agents} agents are shown, with a share of {cloud['share']}"
    if abs(cloud["share"] - len(cloud["x"]) / agents) > 0.05:
        raise Bug(told)
    return told


main(case)
