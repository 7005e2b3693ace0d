"""Runs campaign.py. Its records and the nodes' logs stay in pytest's temporary folder."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
HALO = HERE.parents[1] / os.environ.get("HALO_BUILD", "build") / "bin/halo"


def can_make_machines():
    probe = subprocess.run(
        ["unshare", "--mount", "--net", "--pid", "--fork", "losetup", "-f"], capture_output=True
    )
    return probe.returncode == 0


pytestmark = pytest.mark.skipif(not can_make_machines(), reason="needs root, namespaces and loop devices")


def campaign(folder, *options):
    subprocess.run(
        [sys.executable, HERE / "campaign.py", "--halo", HALO, "--out", folder, *options], check=True
    )


def test_a_few_faults_break_no_promise(tmp_path):
    campaign(tmp_path / "campaign", "--faults", "10", "--clusters", "2", "--size", "0.2")


def test_a_lost_history_breaks_no_promise(tmp_path):
    campaign(tmp_path / "campaign", "--storage", "--seed=502", "--faults=2", "--clusters=1", "--size=0.2")
    assert '"lost_history"' in (tmp_path / "campaign/seed-502/record.jsonl").read_text()


@pytest.mark.skipif(not os.environ.get("HALO_LONG"), reason="runs only with scripts/test --long")
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("options", [[], ["--storage", "--faults=150"]], ids=["usual", "storage"])
def test_hundreds_of_faults_break_no_promise(tmp_path, options):
    campaign(tmp_path / "campaign", *options)
