"""A finished run loses both copies of its model. As `status` advises, the same plug-in is submitted again,
from a copy of the user's folder. That is taken for the same run, and exits with 0, but the model stays
lost and the run unreadable.

Class: broken promise
Promise: P148 ("the same `submit` restores it"), P13
"""

import os
import shutil

from _cluster import Cluster, wait_for
from _common import CONTROL, NoCase, attempt, main, must


def case():
    os.mkdir("project")
    must("new", "project/colony.cpp")
    must("compile", "project/colony.cpp", "--out=project/colony.so")
    with Cluster(2) as cluster:
        words = ("submit", "./colony.so", "--seed=1", "--steps=10", "--cluster", cluster.file, "--json")
        run = int(must(*words, "--watch", cwd="project").events("submitted")[0]["run"])
        cluster.kill()
        for copy in cluster.files(run, "0-0-*.blob"):
            copy.unlink()
        cluster.start()
        if not wait_for(lambda: "model" in cluster.status()["runs"][0].get("warning", ""), 60):
            raise NoCase("status does not warn")
        shutil.copytree("project", "restored")
        again = attempt(*words, cwd="project" if CONTROL else "restored")
        if wait_for(lambda: attempt("verify", cluster.file, "--run", run).code == 0, 20):
            return False, "the model is restored"
        return True, (
            (
                f"submit exits {again.code} with {again.events('submitted')} (the run is {run}), but "
                f"verify says: "
            )
            + attempt("verify", cluster.file, "--run", run).why
        )


main(case)
