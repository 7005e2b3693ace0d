"""This release's `halo resume` is given to a cluster that still runs 0.3.0. It is not refused, and says
that the model has been built again, but the nodes step the old plug-in. It reports a digest that is not
the reference's, of a run whose stored model is then "built for halo 0.4.0".

Promise: P1; P77 ("No plug-in of another release is stepped"); P49 (a wrong version is refused);
upgrading.md: "Nodes of different releases do not talk to each other", and a run that goes on "leaves its
release's mistakes behind".
"""

import re
import shutil

from _rig import CONTROL, HALO, HERE, Cluster, NotSetUp, events, halo, main, release


def case(folder):
    model = shutil.copy(HERE / "_tally.cpp", folder / "tally.cpp")

    def digest(reply):
        return next(event["digest"] for event in events(reply.stdout) if event["event"] == "done")

    c = Cluster(folder, 3, program=release("03559665"))
    c.start(), c.await_nodes()
    c.finish(c.submit(model, "--seed=1", "--steps=50"))
    c.call("archive", "--out=step-50", must=True)
    right = digest(halo("reference", "--from=step-50", "--steps=100", "--json", seconds=200, must=True))
    if CONTROL:
        c.kill(*c.nodes)
        c.program = HALO
        c.start(), c.await_nodes()
    reply = c.call("resume", "--steps=100", "--watch", "--json", "--timeout=20", program=HALO, seconds=200)
    if reply.returncode != 0:
        if (
            CONTROL
            or not re.search("version|no coordinator", reply.stderr)
            or c.run_status()["phase"] != "RUN_DONE"
        ):
            raise NotSetUp(reply.brief)
        return "ok", f"it is refused: {reply.brief}"
    if digest(reply) == right:
        return "ok", "the digest is the reference's"
    c.call("archive", "--out=step-100", program=HALO, must=True)
    built = halo("describe", "step-100", must=True).stdout.splitlines()[1].split(" by ")[0]
    return (
        f"resume ends with 0 and {digest(reply)}, where the reference has {right}; the run's archive "
        f"says '{built}'"
    )


main(case)
