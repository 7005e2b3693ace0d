"""`halo serve` of a finished run's archive says that the run is stopped, and has made no updates.

Class: wrong answer
Promise: docs/live-page.md: it takes an archive; `run_phase` is the run's phase, and `updates_total` counts
  "up to the last saved step"
"""

import json
import re
import time

from _common import CONTROL, Bug, events, halo, main, served


def case():
    done = events(
        halo("run", "epidemic", "--seed", 1, "--steps", 20, "--threads", 1, "--dir", "run", "--json")
    )[-1]
    halo("archive", "run", "--out", "archive")
    source = "run" if CONTROL else "archive"
    assert json.loads(halo("status", source, "--json").stdout)["runs"][0]["phase"] == "RUN_DONE"
    with served(source) as get:
        for _ in range(60):
            if (news := json.loads(get("news")))["steps"]:
                break
            time.sleep(0.5)
        metrics = get("metrics")
    is_done = re.search(r'^halo_run_phase\{.*phase="done".*\} (\S+)', metrics, re.M)[1]
    updates = re.findall(r"^halo_updates_total\{.*\} (\S+)", metrics, re.M)
    if (
        news["run"]["phase"] != "RUN_DONE"
        or is_done != "1"
        or any(float(one) != done["updates"] for one in updates)
    ):
        raise Bug(
            f"status says done; the page says {news['run']['phase']}, the metric for done is {is_done}, "
            f"and the updates are {updates} for {done['updates']}"
        )
    return "the page and the metrics say done"


main(case)
