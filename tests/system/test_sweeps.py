"""Runs that save nothing, and sweeps over points, tables and executors."""

import os
import re
import signal
import subprocess
import sys
from concurrent.futures import Future, ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halosim
from harness import HALO, PATIENCE_S, plugin_for_tests, processes_using, wait_until

BIOPSY = plugin_for_tests("biopsy")
QUICK = {"seed": 3, "threads": 1}


@pytest.fixture(autouse=True)
def at_home(run_dir, monkeypatch):
    run_dir.mkdir()
    monkeypatch.chdir(run_dir)
    monkeypatch.setenv("HALO", str(HALO))


def doses(step, level):
    return pd.DataFrame({"step": [step], "level": level, "route": "everywhere", "given": True})


@pytest.mark.parametrize(
    "model, steps, parameters",
    [
        ("epidemic", 600, {"scale": 0.2}),
        ("cortex", 60, {"scale": 0.002}),
        (plugin_for_tests("treatment"), 1000, {}),  # readings, conditions and an ending
        (plugin_for_tests("tallies"), 20, {}),
        (BIOPSY, 20, {"doses": doses(12, 9)}),
    ],
    ids=["epidemic", "cortex", "treatment", "tallies", "biopsy"],
)
def test_a_run_that_saves_nothing_observes_the_same(model, steps, parameters):
    job = {"steps": steps, "parameters": parameters}
    saved = halosim.run(model, keep=[9], **job, **QUICK)
    for unsaved in (
        halosim.observe(model, **job, **QUICK),
        halosim.observe(first_state=saved.origin(9), steps=steps, threads=2),
    ):
        pd.testing.assert_frame_equal(unsaved, saved.observables(), check_exact=True)
    assert halosim.observe(model, steps=0, parameters=parameters, **QUICK).empty


def test_frames_and_arrays_are_the_same_parameters_as_files():
    labels = np.random.default_rng(1).integers(0, 3, (3, 4, 5))
    np.save("tissue.npy", labels)
    Path("doses.csv").write_text("step,level,route,given\n2,0.1,everywhere,True\n")
    files = halosim.describe(BIOPSY, {"doses": Path("doses.csv"), "tissue": "@tissue.npy"})
    for table, image in [
        (doses(2, 0.1), labels),
        (doses(2, 0.1).set_index("step"), xr.DataArray(labels.T, dims=["z", "y", "x"])),
        (doses(2, 0.1).to_records(index=False), labels.astype(np.float16)),
    ]:
        assert halosim.describe(BIOPSY, {"doses": table, "tissue": image}) == files
    with pytest.raises(halosim.BadInput, match="none masked"):
        halosim.describe(BIOPSY, {"tissue": np.ma.masked_equal(labels, 1)})
    with pytest.raises(halosim.BadInput, match="row 2: column 'step'"):
        halosim.describe(BIOPSY, {"doses": doses(2, 0.1).reindex([0, 1])})


def test_arms_begin_with_the_run_that_they_start_from():
    base = halosim.run(BIOPSY, steps=5, **QUICK)
    arms = {"low": doses(6, 2), "high": doses(6, 50), "late": doses(2, 50)}
    for where in ({}, {"dir": "arms"}):
        with pytest.warns(
            halosim.HaloWarning, match="1 of the sweep's 3 runs failed(.|\n)*past_treatments=True"
        ):
            runs = halosim.sweep(
                start=base, steps=10, parameters={"doses": arms}, at_once=2, allow_failures=True, **where
            )
        for arm in ("low", "high"):
            whole = halosim.observe(BIOPSY, steps=10, parameters={"doses": arms[arm]}, **QUICK)
            assert runs.exposure.sel(doses=arm, seed=3).values.tolist() == whole.exposure.tolist()
    late = base.branch(steps=10, parameters={"doses": arms["late"]}, past_treatments=True, threads=1)
    assert late.observables().exposure.tolist() == [0] * 10


def test_a_branch_goes_without_its_past_only_if_told_to():
    base = halosim.run("epidemic", steps=5000, save_every=100, parameters={"scale": 0.1}, **QUICK)
    log_segments = [file for file in base.path.rglob("*.blob") if file.name.split("-")[1] != "0"]
    assert log_segments
    for file in log_segments:
        file.unlink()
    with pytest.raises(halosim.BadInput, match="observables up to step 5000(.|\n)*without_past=True"):
        base.branch(steps=5001, threads=1)
    with pytest.warns(halosim.HaloWarning, match="observables up to step 5000"):
        assert base.branch(steps=5001, threads=1, without_past=True).observables().index.tolist() == [5001]
    with pytest.warns(halosim.HaloWarning, match="observables up to step 5000"):
        halosim.sweep(start=base.origin(without_past=True), steps=5001)


def test_points_go_to_other_processes_and_one_may_be_refused():
    points = pd.DataFrame({"infection": [0.1, 7, 0.9, 0.1], "speed": [1, 2, 3, 1]}, index=list("abcd"))
    job = {"seeds": [1, 2], "steps": 20, "parameters": {"scale": 0.5}}
    with (
        ProcessPoolExecutor(2, get_context("spawn")) as pool,
        pytest.warns(halosim.HaloWarning, match="2 of the sweep's 8 runs failed.*from 0 to 1"),
    ):
        runs = halosim.sweep("epidemic", points=points, executor=pool, allow_failures=True, **job).squeeze(
            "scale"
        )
    assert runs.infected.dims == ("point", "seed", "step") and runs.speed.values.tolist() == [1, 2, 3, 1]
    for label in "acd":
        alone = halosim.observe("epidemic", seed=2, steps=20, parameters={"scale": 0.5, **points.loc[label]})
        assert runs.infected.sel(point=label, seed=2).values.tolist() == alone.infected.tolist()
    assert runs.infected.sel(point="b").isnull().all()
    assert not os.listdir()


def test_a_sweep_with_a_failed_run_raises_and_loses_no_other():
    with pytest.raises(halosim.SweepFailed, match="1 of the sweep's 2 runs failed") as raised:
        halosim.sweep("epidemic", seeds=[1], steps=3, points=[{"infection": 0.1}, {"infection": 7}])
    file = re.search(r"read_pickle\('(.*?)'\)", str(raised.value))[1]
    assert pd.read_pickle(file).identical(raised.value.result)
    os.unlink(file)
    assert raised.value.result.agents.notnull().all(["step", "seed"]).values.tolist() == [True, False]


def test_a_sweep_from_a_run_refuses_a_bad_value_before_any_arm():
    base = halosim.run("epidemic", steps=2, **QUICK)
    with pytest.raises(halosim.BadInput, match="infection=7"):
        halosim.sweep(start=base, steps=4, parameters={"infection": [0.1, 7]}, dir="arms")
    assert not os.path.exists("arms")


def test_a_sweep_outlives_lost_workers_and_a_killed_process():
    class Unlucky:
        """Runs each case at once, on the caller's thread."""

        def submit(self, function, case):
            future = Future()
            if case.seed == 1:
                os.kill(halosim.server.OWN.server._process.pid, signal.SIGKILL)
            if case.seed == 3:
                raise RuntimeError("the queue is full")
            if case.seed == 4:
                future.set_exception(ConnectionError("the worker is gone"))
            else:
                future.set_result(function(case))
            return future

    with pytest.warns(halosim.HaloWarning, match="2 of the sweep's 6 runs failed"):
        runs = halosim.sweep("epidemic", seeds=range(6), steps=3, executor=Unlucky(), allow_failures=True)
    assert runs.agents.notnull().all("step").values.tolist() == [True, True, True, False, False, True]
    undisturbed = halosim.observe("epidemic", seed=1, steps=3, threads=1)
    assert runs.infected.sel(seed=1).values.tolist() == undisturbed.infected.tolist()
    for seed, reason in [(3, "the queue is full"), (4, "the worker is gone")]:
        assert reason in runs.failure.sel(seed=seed).item()


def test_a_command_ends_with_the_program_that_asked_for_it(run_dir):
    words = [run_dir / "halo", "--commands-from-input"]
    with subprocess.Popen(words, executable=HALO, stdin=subprocess.PIPE) as server:
        server.stdin.write(b"observe\0epidemic\0--seed=1\0--steps=1000000000\0--threads=1\0\0")
        server.stdin.flush()
        wait_until(lambda: len(processes_using(run_dir)) == 2, "the command has begun")
    wait_until(lambda: not processes_using(run_dir), "it has ended")


def test_a_sweep_outlives_rules_that_crash_hang_or_hoard():
    reasons = {"segfault": "crashed", "loop": "has not returned", "memory": "of memory", "killed": "SIGKILL"}
    job = {"seeds": [1], "steps": 3, "parameters": {"fault": [*reasons, "none"], "at": 2}, "at_once": 1}
    with pytest.warns(halosim.HaloWarning, match="4 of the sweep's 5 runs failed"):
        runs = halosim.sweep(
            plugin_for_tests("runaway"), rule_timeout=2, memory_limit="200MiB", allow_failures=True, **job
        )
    for fault, reason in reasons.items():
        assert reason in runs.failure.sel(fault=fault).item()
    assert runs.agents.sel(fault="none").notnull().all()


@pytest.mark.parametrize("method", ["spawn", "fork"])
def test_an_interrupted_sweep_ends_its_runs_in_other_processes(method):
    """The pool has taken more runs than it has begun, and those cannot be cancelled."""
    script = f"""
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
import time, halosim

class Interrupted(ProcessPoolExecutor):
    def submit(self, function, case):
        if case.seed == 2:
            raise KeyboardInterrupt
        future = super().submit(function, case)
        while not future.running():
            time.sleep(0.01)
        return future

with Interrupted(1, get_context("{method}")) as pool:
    halosim.sweep("epidemic", seeds=range(3), steps=10**9, executor=pool)
"""
    env = os.environ | {"PYTHONPATH": str(Path(halosim.__file__).parents[1])}
    python = subprocess.Popen([sys.executable, "-c", script], env=env, start_new_session=True)
    try:
        assert python.wait(PATIENCE_S) == -signal.SIGINT
    finally:
        if python.poll() is None:
            os.killpg(python.pid, signal.SIGKILL)
            python.wait()
