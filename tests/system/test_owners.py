"""Runs have names and owners, and no command ends or deletes another user's run unasked."""

import json
import os
import pty
import pwd
import subprocess
import sys

import pytest

from cluster import ENDLESS
from harness import HALO, PATIENCE_S, ROOT, Process, Scenario, halo, run, wait_until

ME = pwd.getpwuid(os.geteuid()).pw_name
NAMELESS = 5001
SHORT, LONG = Scenario("jumpers", 3, "side=6"), Scenario("jumpers", ENDLESS, "side=6")


def as_user(uid):
    """The command has another user's number, and still reaches this user's files."""
    return ("unshare", "--user", f"--map-user={uid}", f"--map-group={uid}")


pytestmark = pytest.mark.skipif(
    subprocess.run([*as_user(NAMELESS), "true"], capture_output=True).returncode != 0,
    reason="user namespaces are not allowed",
)


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    return cluster


def colleague(cluster, *words, code=0):
    prefix = (*cluster.network.client_prefix, *as_user(NAMELESS))
    return halo(*words, f"--cluster={cluster.file}", "--timeout=280", prefix=prefix, code=code)


def colleague_at_terminal(cluster, *words, answer):
    """Returns the exit code, and all that the terminal showed."""
    terminal, line = pty.openpty()
    command = [*cluster.network.client_prefix, *as_user(NAMELESS), "setsid", "--ctty", "--wait", HALO, *words]
    command = [*map(str, command), f"--cluster={cluster.file}", "--timeout=280"]
    with open(terminal, "r+b", buffering=0) as keys:
        keys.write(answer.encode() + b"\n")
        code = subprocess.run(command, stdin=line, stdout=line, stderr=line, timeout=PATIENCE_S).returncode
        os.close(line)
        shown = b""
        try:
            while more := keys.read(4096):
                shown += more
        except OSError:  # how a terminal ends
            pass
    return code, shown.decode()


def runs_of(cluster):
    return {run["definition"]["name"]: run for run in cluster.status()["runs"]}


def test_status_shows_names_and_owners_as_text(cluster):
    name = 'Zoë\'s "wound"\n\x1b[2J\x9bRun 9: forged'
    cluster.submit(SHORT, f"--name={name}", "--watch")
    colleague(cluster, "submit", *SHORT.arguments(), "--name=theirs", "--watch")
    owners = {name: run["definition"]["owner"] for name, run in runs_of(cluster).items()}
    assert owners == {name: ME, "theirs": f"uid {NAMELESS}"}

    shown = cluster.ask("status").output
    assert f'named "theirs", submitted by "uid {NAMELESS}"\n' in shown
    assert f'forged", submitted by "{ME}"\n' in shown and "Zoë" in shown
    assert all(line.isprintable() and not line.startswith("Run 9:") for line in shown.split("\n"))


def test_nobody_stops_or_deletes_a_colleagues_run_unasked(cluster):
    number = cluster.submit(LONG, "--name=mine")["run"]

    def refused(*words):
        errors = colleague(cluster, *words, code=2).errors
        assert f'run {number}, named "mine", submitted by "{ME}"' in errors and "--any-owner" in errors

    refused("stop")
    refused("stop", "--now", f"--run={number}")
    refused("resume", f"--steps={ENDLESS - 1}")
    code, shown = colleague_at_terminal(cluster, "stop", answer="")
    assert code == 2 and f"This would stop run {number}" in shown
    mine = runs_of(cluster)["mine"]
    assert (mine["phase"], int(mine["definition"]["steps"])) == ("RUN_ACTIVE", ENDLESS)

    assert colleague_at_terminal(cluster, "stop", answer="y")[0] == 0
    assert runs_of(cluster)["mine"]["phase"] == "RUN_STOPPED"
    colleague(cluster, "resume")
    colleague(cluster, "stop", "--any-owner")
    colleague(cluster, "stop")  # which has nothing left to do

    replacing = ["submit", *SHORT.arguments(), "--name=theirs", "--forget-earlier", "--watch"]
    refused("forget", f"--run={number}")
    refused(*replacing)
    assert colleague_at_terminal(cluster, *replacing, answer="n")[0] == 2
    assert list(runs_of(cluster)) == ["mine"]
    assert colleague_at_terminal(cluster, *replacing, answer="yes")[0] == 0
    assert list(runs_of(cluster)) == ["theirs"]

    colleague(cluster, *replacing, "--save-every=1")  # One's own runs go without a question.
    (theirs,) = cluster.status()["runs"]
    cluster.ask("forget", f"--run={theirs['run']}", "--any-owner")
    assert runs_of(cluster) == {}


def test_a_colleagues_equal_submission_is_the_same_run(cluster):
    words = ["submit", *SHORT.arguments(), "--watch", "--forget-earlier"]
    cluster.ask(*words)
    colleague(cluster, *words)
    assert [run["definition"]["owner"] for run in cluster.status()["runs"]] == [ME]


def test_a_branch_is_its_submitters_and_keeps_its_import_through_the_question(cluster, tmp_path):
    run(SHORT, tmp_path / "origin")
    cluster.submit(SHORT, "--watch")
    words = ["submit", "--from", tmp_path / "origin", "--steps=6", "--forget-earlier", "--watch"]
    assert colleague_at_terminal(cluster, *words, answer="y")[0] == 0
    (branch,) = cluster.status()["runs"]
    assert branch["definition"]["owner"] == f"uid {NAMELESS}"
    assert branch["digest"] == run(Scenario("jumpers", 6, "side=6"), tmp_path / "whole").done["digest"]


def test_a_run_in_a_folder_has_an_owner_too(run_dir):
    theirs = {"prefix": as_user(NAMELESS)}
    with Process("run", *LONG.arguments(), "--dir", run_dir, "--threads=1", "--json") as job:
        job.wait_for("progress")
        assert "--any-owner" in halo("stop", run_dir, code=2, **theirs).errors
        code = f"""if True:
            import halosim, pytest
            run = halosim.open_run({str(run_dir)!r})
            assert run.status().owner == {ME!r}
            with pytest.raises(halosim.BadInput, match="any_owner=True"):
                run.stop()
            run.stop(any_owner=True)"""
        env = {"HALO": str(HALO), "PYTHONPATH": str(ROOT / "python")}
        halo("-B", "-c", code, program=sys.executable, env=env, **theirs)
        wait_until(lambda: job.popen.poll() is not None, "the run to stop")

    def owner():
        return json.loads(halo("status", run_dir, "--json").output)["runs"][0]["definition"]["owner"]

    assert "--any-owner" in run(SHORT, run_dir, "--overwrite", code=2, **theirs).errors
    assert owner() == ME
    run(SHORT, run_dir, "--overwrite", "--any-owner", **theirs)
    assert owner() == f"uid {NAMELESS}"
