"""On a cluster that was upgraded and migrated as upgrading.md says, a kept step of a finished run of a
shipped model that loses its copies is never recomputed, though `verify` says that it now is.

Class: broken promise
Promise: P17, P92, P14; saves.md: "After 30 s an idle cluster recomputes it"
"""

from _cluster import Cluster, wait_for
from _common import CONTROL, NoCase, attempt, main, must, release


def case():
    old = release("ae355da")
    with Cluster(3, old) as cluster:
        run, _ = cluster.submit("epidemic", "--seed=1", "--steps=40", "--keep=20", program=old)
        cluster.kill()
        cluster.start()
        must("migrate", cluster.file, *(["epidemic", "--run", run] if CONTROL else []))
        cluster.kill()
        for copy in cluster.files(run, cluster.files(run, "20-*.piece")[0].name):
            copy.unlink()
        cluster.start()

        def verify():
            return attempt("verify", cluster.file, "--run", run)

        if verify().code != 1:
            raise NoCase("verify does not see the loss")
        if wait_for(lambda: verify().code == 0, 75, pause=5):
            return False, "the kept step has been recomputed"
        return True, "75 s after the loss: " + verify().why


main(case)
