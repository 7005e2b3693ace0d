"""After 2^32 steps a run's ids and random numbers would repeat, so no way in leads there."""

import json
import sys

import pytest

from harness import HALO, ROOT, Scenario, halo, run

LAST = 2**32
REFUSAL = f"--steps {LAST} or fewer"


@pytest.fixture
def late(tmp_path):
    """The arguments of a run that begins one step before the last, so that none of these is long."""
    (tmp_path / "one.csv").write_text("x,y,z\n1,2,3\n")
    return ["spheres", "--seed=1", "--import", tmp_path / "one.csv", f"--from-step={LAST - 1}"]


@pytest.mark.parametrize("command", ["run", "reference", "observe", "check", "submit", "job"])
def test_no_command_begins_a_run_that_would_pass_it(command, late, tmp_path):
    halo("cluster", "init", "127.0.0.1:1", "--out", tmp_path / "cluster.toml")
    words = {
        "run": ["--dir", tmp_path / "run"],
        "submit": ["--cluster", tmp_path / "cluster.toml", "--timeout=1"],
        "job": [tmp_path / "results", "--hosts=localhost"],
    }.get(command, [])
    start = ["spheres"] if command == "check" else late
    assert REFUSAL in halo(command, *words, *start, f"--steps={LAST + 1}", code=2).errors


def test_a_run_reaches_the_last_step_and_nothing_takes_it_further(late, run_dir, tmp_path):
    halo("run", *late, f"--steps={LAST}", "--threads=1", "--dir", run_dir)
    further = f"--steps={LAST + 1}"
    assert REFUSAL in halo("resume", run_dir, further, code=2).errors
    assert REFUSAL in halo("run", "--from", run_dir, further, "--dir", tmp_path / "branch", code=2).errors
    code = f"""if True:
        import halosim, pytest
        with pytest.raises(halosim.BadInput, match="would repeat"):
            halosim.open_run({str(run_dir)!r}).resume(steps={LAST + 1})"""
    halo(
        "-B", "-c", code, program=sys.executable, env={"HALO": str(HALO), "PYTHONPATH": str(ROOT / "python")}
    )
    assert int(json.loads(halo("status", run_dir, "--json").output)["runs"][0]["saved_step"]) == LAST


def test_a_stored_last_step_that_is_too_late_must_be_lowered(run_dir, tmp_path):
    run(Scenario("jumpers", 0, "side=6"), tmp_path / "whole")
    run_dir.mkdir(mode=0o700)  # as of a run that was killed before its nodes had taken it
    definition = json.loads((tmp_path / "whole" / "run.json").read_text())
    (run_dir / "run.json").write_text(json.dumps(definition | {"steps": str(10**12)}))
    for name in "model.so", "halo-format":
        (run_dir / name).write_bytes((tmp_path / "whole" / name).read_bytes())
    assert REFUSAL in halo("resume", run_dir, "--threads=1", code=2).errors
    assert halo("resume", run_dir, "--threads=1", "--steps=2", "--json").done["step"] == 2
