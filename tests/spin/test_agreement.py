"""Has Spin search every order of events in the two designs for agreement (journal/one-consensus.md).

A case is a model and its bounds, which disks.pml explains. Mistakes are planted at bounds that hold.
To see a counterexample, run `spin -t -p` with the same -D options in the case's folder.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

OLD_DISK = "register OLD=1 BOOTSTRAPS=1"
TWO_DISKS_IN_TURN = "register EMPTY=2 CHANGES=2 NEXT=7 COMMITS=1"
TWO_DISKS_AT_ONCE = "register NODES=4 FIRST=15 EMPTY=2 AT_ONCE=2 COMMITS=1"
DRAIN = "register NODES=4 CHANGES=1 NEXT=8 COMMITS=1 WIPE_DRAINED"
FORMER_VOTER = "register NODES=4 FIRST=3 CHANGES=1 NEXT=13 COMMITS=1 WIPE_DRAINED OLD=1 ONE_SNAPSHOT"
RECOVER = "register NODES=4 CHANGES=1 NEXT=14 COMMITS=1 GONE=6"
GUARD = "guard OLD=1 ONE_SNAPSHOT CHANGES=1"
GUARD_TIE = "guard OLD=1 ONE_SNAPSHOT WRITERS=3"


def long(*cases):
    mark = pytest.mark.skipif(not os.environ.get("HALO_LONG"), reason="runs only with scripts/test --long")
    return [pytest.param(case, marks=mark) for case in cases]


def holds(case, folder):
    """Whether no assertion can fail. A search that is cut short is an error."""
    model, *words = case.split()
    for file in Path(__file__).parent.glob("*.pml"):
        shutil.copy(file, folder)

    def run(*command):
        return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout

    run("spin", *(f"-D{word}" for word in words), "-a", f"{model}.pml")
    run("gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-DMEMLIM=6000", "-o", "pan", "pan.c")
    report = run("./pan", "-E", "-n")  # Writers may stop anywhere.
    print(re.search(r"\S+ states, stored", report)[0])
    if "assertion violated" in report:
        return False
    assert "errors: 0" in report, report
    assert "Search not completed" not in report and "too small" not in report, report
    return True


@pytest.mark.parametrize(
    "case",
    [
        OLD_DISK,
        TWO_DISKS_AT_ONCE,
        f"{TWO_DISKS_AT_ONCE} EMPTY_DISKS_OUTVOTE",
        DRAIN,
        f"{FORMER_VOTER} SEARCH",
        f"{RECOVER} SEARCH",
        "register OLD=1 ONE_SNAPSHOT CHANGES=1 COMMITS=1",
        GUARD,
        GUARD_TIE,
        f"{GUARD_TIE} BALLOTS",
        *long(
            TWO_DISKS_IN_TURN,
            f"{TWO_DISKS_AT_ONCE} IDLE_CALLS=1",
            "register NODES=5 FIRST=31 EMPTY=2 AT_ONCE=2 COMMITS=1",
            "register OLD=1 WRITERS=3",
            "register OLD=1 ONE_SNAPSHOT CHANGES=1 BOOTSTRAPS=1",
            "register EMPTY=1 RESTARTS=1 CHANGES=1 COMMITS=1",
            "register OLD=1 RESTARTS=1 CHANGES=1 COMMITS=1",
            "register OLD=1 EMPTY=1 CHANGES=2 NEXT=7 COMMITS=1 ONE_SNAPSHOT",
            "register NODES=4 CHANGES=1 OLD=1 COMMITS=1 ONE_SNAPSHOT",
            "register NODES=5 FIRST=31 OLD=1 RESTARTS=1 COMMITS=1 ONE_SNAPSHOT",
            "register NODES=5 CHANGES=1 NEXT=24 COMMITS=1 WIPE_DRAINED",
            "guard OLD=1 WRITERS=3",
            "guard OLD=1 WRITERS=3 BALLOTS",
            "guard EMPTY=1 RESTARTS=1 CHANGES=1",
            "guard OLD=1 WRITERS=3 ONE_SNAPSHOT NODES=4 FIRST=15",
        ),
    ],
)
def test_nothing_confirmed_is_lost_or_contradicted(case, tmp_path):
    assert holds(case, tmp_path)


@pytest.mark.parametrize(
    "case",
    [
        f"{OLD_DISK} TRUST_A_MAJORITY_OF_DISKS",
        f"{OLD_DISK} TRUST_A_RETURNER_BESIDE_A_SURVIVOR",
        f"{OLD_DISK} BREAK_PROMISES",
        f"{OLD_DISK} ACCEPT_ENDED_GENERATIONS",
        # Within these bounds, the wait for absent voters hides this mistake.
        f"{TWO_DISKS_AT_ONCE} EMPTY_DISKS_OUTVOTE KEEP_EARLY_VOTES",
        f"{DRAIN} NO_JOINT_QUORUM",
        f"{DRAIN} FILL_EMPTY_DISKS_UNASKED",
        f"{FORMER_VOTER} SEARCH LEADER_TRUSTS_EMPTY_DISKS",
        f"{GUARD} TRUST_A_MAJORITY_OF_DISKS",
        *long(
            f"{TWO_DISKS_IN_TURN} KEEP_EARLY_VOTES",
            f"{TWO_DISKS_AT_ONCE} EMPTY_DISKS_OUTVOTE IDLE_CALLS=1 FILL_WITHOUT_A_NEW_VERSION",
        ),
    ],
)
def test_a_planted_mistake_is_found(case, tmp_path):
    assert not holds(case, tmp_path)


@pytest.mark.parametrize("case", [f"{GUARD_TIE} TIE=AS_ETCD", f"{GUARD_TIE} TIE=NOT_ETCD"])
def test_without_ballots_the_guard_must_wait_at_a_tie(case, tmp_path):
    assert not holds(case, tmp_path)


@pytest.mark.parametrize("case", [FORMER_VOTER, RECOVER])
def test_without_the_search_a_stale_register_state_wins(case, tmp_path):
    assert not holds(case, tmp_path)


def test_an_empty_disk_beside_an_old_one_outvotes_nobody(tmp_path):
    case = "register NODES=4 FIRST=15 OLD=1 ONE_SNAPSHOT EMPTY=1 AT_ONCE=2 COMMITS=1"
    assert holds(case, tmp_path)
    assert not holds(f"{case} EMPTY_DISKS_OUTVOTE", tmp_path)


def test_two_old_disks_are_beyond_the_register(tmp_path):
    """As docs/known-issues.md says."""
    assert not holds("register NODES=4 FIRST=15 OLD=2 AT_ONCE=2 COMMITS=1", tmp_path)
