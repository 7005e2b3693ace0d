"""Two clients at once give `halo submit --from CLUSTER --forget-earlier`, with different --steps; each waits
for the other to end its reading, so neither is accepted or refused, for ever.

Class: hang or crash
Promise: P26 (one is taken, and "another is refused"), P30
Cause: each keeps its hold on the origin until it is admitted, and `ClientService::why_not_forgotten` spares
  only holds with the asker's own `Hold::reader`.
"""

import subprocess as sp

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, main, until


def case(folder):
    c = Cluster(folder, 3, spare=1)
    c.start(), c.await_nodes()
    c.finish(c.submit(compiled(folder), "--seed=1", "--steps=20"))
    # Both wait for the fourth node, so that they overlap however loaded the machine is.
    words = [HALO, "submit", "--from", c.file, "--nodes=4", *([] if CONTROL else ["--forget-earlier"])]
    both = [
        sp.Popen([*words, f"--steps={steps}"], env=c.env, stdout=sp.DEVNULL, stderr=sp.PIPE, text=True)
        for steps in (100000, 200000)
    ]
    if not all("Waiting" in one.stderr.readline() for one in both):
        raise NotSetUp("the commands do not wait for the fourth node")
    c.start(4), c.await_nodes(4)
    until(lambda: None not in [one.poll() for one in both], 45)
    codes = [one.poll() for one in both]
    if None in codes or 0 not in codes:
        both[0].kill()
        return f"after 45 s the exit codes are {codes}: {both[0].stderr.read().strip()}"
    return "ok", f"the exit codes are {codes}"


main(case)
