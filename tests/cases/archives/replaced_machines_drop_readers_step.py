"""An export to a pipe, whose reader is stalled, reads a run that goes on, while both machines are replaced
by joins and drains. The drains move the step that it holds, but that is deleted 30 s later, and the
export fails part-way.

Class: broken promise
Promise: P124, P92 ("A drain moves a step that a client is reading"), P19
"""

import os
import subprocess
import time
from pathlib import Path

from _cluster import Cluster, free_port, wait_for
from _common import CONTROL, HALO, main, must


def case():
    with Cluster(2) as cluster:
        cluster.submit("spheres", "--seed=1", "--steps=1", "--set=side=90")
        reader = subprocess.Popen(
            [HALO, "export", cluster.file, "--format=stream", "--out=/dev/stdout"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            preexec_fn=lambda: os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2]),
        )
        try:
            reader.stdout.read(100000)
            must("resume", "--cluster", cluster.file, "--steps=2", "--watch")
            cluster.addresses += [f"127.0.0.1:{free_port()}" for _ in range(2)]
            cluster.start(2, 3)
            wait_for(lambda: len(cluster.status()["nodes"]) == 4, 40)
            for node in [0] if CONTROL else [0, 1]:
                must("drain", f"n{node}", "--cluster", cluster.file)
                cluster.kill(node)
            must("resume", "--cluster", cluster.file, "--steps=3", "--watch")
            files = [len(list(Path().glob("n[23]/vault/*/1-*.piece")))]
            time.sleep(45)
            files.append(len(list(Path().glob("n[23]/vault/*/1-*.piece"))))
            while reader.stdout.read(1 << 20):
                pass
            errors = reader.communicate(timeout=60)[1].decode()
        finally:
            reader.kill()
        return reader.returncode != 0, (
            f"the new nodes had {files[0]} files of the held step, and then {files[1]}; "
            f"the export exits {reader.returncode}: {errors.strip()[:120]}"
        )


main(case)
