"""A finished run that is resumed or reused is whole afterwards, or the command fails."""

import pytest

from harness import Scenario, halo, run

SMALL = Scenario("epidemic", 20, "scale=0.1", seed=2)


def damage(folder, pattern):
    for file in folder.glob(f"nodes/0/vault/*/{pattern}"):
        content = bytearray(file.read_bytes())
        content[len(content) // 3] ^= 1
        file.write_bytes(content)
    halo("verify", folder, code=1)


@pytest.mark.parametrize("pattern", ["10-*.piece", "r*.piece"])
def test_a_resume_replaces_a_damaged_copy_before_it_is_done(run_dir, pattern):
    run(SMALL, run_dir, "--keep=10", "--frames=every=5", "--nodes=2")
    damage(run_dir, pattern)
    halo("resume", run_dir)
    halo("verify", run_dir)


def test_reuse_recomputes_a_damaged_last_step(run_dir):
    digest = run(SMALL, run_dir).done["digest"]
    damage(run_dir, "20-*.piece")
    assert run(SMALL, run_dir, "--reuse", "--copies=3").done["digest"] == digest
    halo("verify", run_dir)


@pytest.mark.parametrize("place", [0, len("1 halo ")], ids=["format", "release"])
def test_a_damaged_stamp_is_not_taken_for_a_later_release(run_dir, place):
    run(SMALL, run_dir)
    for stamp in run_dir.rglob("halo-format"):
        content = bytearray(stamp.read_bytes())
        content[place] ^= 2
        stamp.write_bytes(content)
    halo("verify", run_dir)
    halo("resume", run_dir, "--steps=22")
