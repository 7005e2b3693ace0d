"""What it costs to replace an etcd member whose machine has fallen silent. Needs root.

    PYTHONPATH=tests/system build/venv/bin/python journal/experiments/silent_member.py SAVE_EVERY [frozen]

Prints when the member was dropped and replaced, the longest gap between saves from the first save after the
fault until 20 s after the replacement, and the rollbacks. HALO_BUILD chooses the build.
"""

import signal
import sys
import tempfile
import time
from pathlib import Path

from cluster import ENDLESS, Cluster
from harness import Scenario, wait_until

save_every, frozen = int(sys.argv[1]), "frozen" in sys.argv
with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder) / "run", 4) as cluster:
    cluster.begin(Scenario("epidemic", ENDLESS), save_every=save_every)
    lines, gone = cluster.watchers[0].lines, cluster.role("keeper")
    gone.signal(signal.SIGSTOP) if frozen else gone.cut_power()
    start, seen, saves, moments = time.monotonic(), len(lines), [], {}

    def look():
        global seen
        now, news = time.monotonic() - start, lines[seen:]
        seen += len(news)
        if now > 2 and any('"event":"saved"' in line for line in news):
            saves.append(now)
        for name, text in (("dropped", "is lost"), ("replaced", f"{cluster.nodes[3].address} is serving")):
            if name not in moments and cluster.logged(text):
                moments[name] = now
        return now > moments.get("replaced", now) + 20

    wait_until(look, "the replacement")
    saves.append(time.monotonic() - start)
    gap = max(after - before for before, after in zip(saves, saves[1:], strict=False))
    print(
        f"save every {save_every}{', frozen' * frozen}: dropped at {moments['dropped']:.1f} s, replaced at "
        f"{moments['replaced']:.1f} s, gap {gap:.1f} s, rollbacks {len(cluster.heard('recovery'))}"
    )
