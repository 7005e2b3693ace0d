"""What a command says of a run does not depend on when it is given, or on how the run's files are cut."""

import contextlib
import csv
import os
import signal

import pytest

import halosim
from harness import HALO, Process, Scenario, halo, reference, run, start_run, wait_until

JUMPERS = Scenario("jumpers", 10, "side=12")
ENDLESS = Scenario("epidemic", 10**9, "scale=0.1")


def exported_rows(folder, out, *options):
    """Of each file that a CSV export writes."""
    out.mkdir()
    halo("export", folder, "--format=csv", "--out", out / "state.csv", *options)
    return [
        (path.name, *row) for path in out.glob("*.csv") for row in list(csv.reader(path.open(newline="")))[1:]
    ]


@pytest.mark.parametrize("scenario", [JUMPERS, Scenario("cortex", 300, "scale=0.02")], ids=["agents", "all"])
@pytest.mark.parametrize("box", [[], ["--box=1,2,0,11,1e9,1e9"]], ids=["whole", "box"])
def test_parts_add_up_although_the_step_was_computed_again_in_other_shards(tmp_path, scenario, box):
    parts = []
    for part, nodes in enumerate([5, 1, 3], start=1):
        run(scenario, folder := tmp_path / f"run{part}", "--nodes", nodes)
        parts += exported_rows(folder, tmp_path / f"part{part}", f"--part={part}/3", *box)
    assert sorted(parts) == sorted(exported_rows(folder, tmp_path / "whole", *box))


def test_a_run_at_rest_tells_its_recoveries(run_dir):
    with start_run(ENDLESS, run_dir, "--save-every=100") as owner:
        owner.wait_for("saved")
        os.kill(owner.wait_for("node")["pid"], signal.SIGKILL)
        owner.wait_for("recovery")
        halo("stop", "--cluster", run_dir)
        owner.finish(code=1)
    later = halo("watch", run_dir, "--json", code=1)
    assert later.events("recovery") == owner.events("recovery")


def test_a_watcher_that_outlives_the_runs_process_is_told_of_the_recovery(run_dir):
    with contextlib.ExitStack() as stack:
        first = stack.enter_context(start_run(ENDLESS, run_dir, "--save-every=0", "--keep=5"))
        first.wait_for("saved")
        watcher = stack.enter_context(Process("watch", run_dir, "--json"))
        watcher.wait_for("saved")
        watcher.popen.send_signal(signal.SIGSTOP)
        first.popen.kill()
        first.popen.wait()
        second = stack.enter_context(Process("resume", run_dir, "--threads=1", "--json"))
        second.wait_for("recovery")
        told = len(watcher.events("progress"))
        watcher.popen.send_signal(signal.SIGCONT)
        wait_until(lambda: len(watcher.events("progress")) > told + 10, "the watcher to go on")
        halo("stop", run_dir)
        watcher.finish(code=1)
    later = halo("watch", run_dir, "--json", code=1)
    for kind in "saved", "recovery":
        assert watcher.events(kind) == later.events(kind) != []


def test_reusing_a_run_that_is_given_another_end_meanwhile_fails(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    with start_run(ENDLESS, run_dir, "--save-every=100") as owner:
        owner.wait_for("saved")
        with start_run(ENDLESS, run_dir, "--reuse") as follower:
            follower.wait_for("saved")
            job = {"seed": ENDLESS.seed, "steps": ENDLESS.steps, "parameters": {"scale": 0.1}}
            in_python = halosim.start("epidemic", dir=run_dir, **job)

            def shorten():  # which is refused if the run has got there already
                steps = owner.events("saved")[-1]["step"] + 10_000
                return halo("resume", "--cluster", run_dir, "--steps", steps, code=None).code == 0

            wait_until(shorten, "the run to take another last step")
            assert "another last step" in follower.finish(code=1).errors
    with pytest.raises(halosim.RunFailed, match="another last step"):
        in_python.wait()


def test_python_reuses_a_run_whose_steps_are_given_as_text(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    for reused in False, True:
        assert halosim.start("epidemic", seed=1, steps="5", dir=run_dir, threads=1).wait().reused == reused


def test_an_import_is_verified_although_a_save_has_its_step(run_dir, tmp_path):
    run(JUMPERS, tmp_path / "origin")
    halo("run", "--from", tmp_path / "origin", "--steps=10", "--nodes=2", "--threads=1", "--dir", run_dir)
    assert len(halo("verify", run_dir, "--json").events("verified")) == 1
    for copy in run_dir.glob("nodes/*/vault/*/10-0-*.piece"):
        copy.unlink()
    for options in [], ["--step=10"]:
        assert "no copy" in halo("verify", run_dir, *options, code=1).errors


def test_a_run_that_is_resumed_on_more_nodes_has_all_its_copies(run_dir):
    run(Scenario("jumpers", 60, "side=18"), run_dir, "--keep-every=1")
    halo("resume", run_dir, "--nodes=3", "--threads=1")
    assert {step["copies"] for step in halo("verify", run_dir, "--json").events("verified")} == {2}


@pytest.mark.parametrize("node", [0, 1])
def test_a_damaged_copy_does_not_spread_to_more_nodes(run_dir, node):
    run(JUMPERS, run_dir, "--nodes=2", "--copies=3", "--keep=5")
    for copy in run_dir.glob(f"nodes/{node}/vault/*/5-*.piece"):
        copy.write_bytes(bytes(64) + copy.read_bytes()[64:])
    halo("resume", run_dir, "--nodes=4", "--threads=1")
    assert {step["copies"] for step in halo("verify", run_dir, "--json").events("verified")} == {3}


def test_the_only_metadata_of_a_local_run_is_rebuilt_if_it_is_damaged(run_dir):
    run(JUMPERS, run_dir)
    state = bytearray((file := run_dir / "nodes/0/keeper/state").read_bytes())
    state[len(state) // 2] ^= 1
    file.write_bytes(state)
    halo("verify", run_dir)
    resumed = halo("resume", run_dir, "--steps=12", "--threads=1", "--json")
    assert [saved["step"] for saved in resumed.events("saved")] == [12]
    assert resumed.done["digest"] == reference(Scenario("jumpers", 12, "side=12")).done["digest"]


def test_damaged_metadata_with_no_metadata_file_beside_it_deletes_nothing(run_dir):
    run(JUMPERS, run_dir)
    (run_dir / "nodes/0/keeper/state").write_bytes(b"damaged")
    for metadata_file in run_dir.glob("nodes/0/entries/*"):
        metadata_file.unlink()
    shards = sorted(run_dir.rglob("*.piece"))
    assert "no other copy" in halo("resume", run_dir, code=1).errors
    run(JUMPERS, run_dir, "--reuse", code=1)
    assert shards and sorted(run_dir.rglob("*.piece")) == shards
