"""`halo serve` shows a link, which is moved to an earlier archive of the same run; the picture, the charts
and the metrics stay those of the later step. The same holds for a folder that is restored from a copy.

Class: wrong answer
Promise: P4 (the page and the metrics show saved steps only); live-page.md
Cause: Bulletin::post and CloudCache start anew only for another run's id.
"""

import json
import os
import time

from _common import CONTROL, Bug, halo, main, served


def steps_shown(get, wanted):
    for _ in range(60):
        news = json.loads(get("news"))
        shown = {"figures": (news["run"] or {}).get("saved_step"), "charts": max(news["steps"], default=None)}
        if shown["figures"] == wanted:
            shown["picture"] = json.loads(get("cloud") or "{}").get("step")
        if set(shown.values()) == {wanted}:
            break
        time.sleep(0.5)
    assert shown["figures"] == wanted
    return shown


def case():
    halo("run", "epidemic", "--seed=1", "--steps=20", "--keep=10", "--threads=1", "--dir=run")
    for step in (10, 20):
        halo("archive", "run", f"--step={step}", f"--out=step{step}")
    first, second = (10, 20) if CONTROL else (20, 10)
    os.symlink(f"step{first}", "shown")
    with served("shown") as get:
        steps_shown(get, first)
        os.symlink(f"step{second}", "next")
        os.replace("next", "shown")
        shown = steps_shown(get, second)
    if set(shown.values()) != {second}:
        raise Bug(f"for an archive of step {second}, the page has the steps {shown}")
    return "the page is all of one step"


main(case)
