"""`halo archive` of a finished run is under way (paused, in place of a long copy) when the next run is
submitted with --forget-earlier. The step is deleted under the reader, the archive fails, and the result
is gone. `halo forget` does the same.

Class: lost data
Promise: P124; commands.md: "While `archive` ... reads a cluster, its step is not deleted, even if the command
  is paused"
"""

import signal
import subprocess
import time
from pathlib import Path

from _cluster import Cluster
from _common import CONTROL, HALO, NoCase, attempt, main, must


def case():
    with Cluster(2) as cluster:
        run, done = cluster.submit("spheres", "--seed=1", "--steps=1", "--set=side=90")
        for number in range(20):
            out = Path(f"archive{number}")
            reader = subprocess.Popen(
                [HALO, "archive", cluster.file, "--out", out],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
            while reader.poll() is None and not (out / "vault").exists():  # It holds its step by then.
                pass
            reader.send_signal(signal.SIGSTOP)
            time.sleep(0.3)
            if reader.poll() is None and not list(out.glob("vault/*/*.piece*")):
                break
            reader.kill()
        else:
            raise NoCase("no archive was paused in time")
        try:
            time.sleep(3)  # so that the coordinator knows of the hold
            second = attempt(
                "submit",
                "epidemic",
                "--seed=1",
                "--steps=1",
                "--cluster",
                cluster.file,
                *([] if CONTROL else ["--forget-earlier"]),
                timeout=20,
            )
            time.sleep(5)
            reader.send_signal(signal.SIGCONT)
            errors = reader.communicate(timeout=100)[1]
        finally:
            reader.kill()
        if (
            reader.returncode == 0
            and must("verify", out, "--json").events("verified")[0]["digest"] == done["digest"]
        ):
            return False, "the archive is whole"
        return True, (
            f"submit exits {second.code}; the archive exits {reader.returncode}, and the nodes have "
            f"{len(cluster.files(run))} "
            f"files of the run: {errors.strip().splitlines()[-1][:250]}"
        )


main(case)
