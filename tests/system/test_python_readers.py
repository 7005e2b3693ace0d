"""A call holds what it began with, and readers are told what a run holds."""

import json
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd
import pytest

import halosim
import probes
from harness import PATIENCE_S, ROOT, halo, processes_using, wait_until
from small_model import write_model

probe_model, probe = probes.probe_model, probes.probe
pytestmark = pytest.mark.usefixtures("probe")


def test_branches_that_end_at_different_steps_are_not_called_equal(probe):
    origin = probe()
    one, other = (origin.branch(steps=end, parameters={"divides": end == 3}, threads=1) for end in (2, 3))
    with pytest.raises(halosim.BadInput, match="name the steps"):
        one.diff(other)
    assert one.diff(other, step=1) == ""
    assert one.status().kept_steps == [frame.step for frame in one.frames()] == [1, 2]


def test_an_opened_export_that_is_replaced_gives_no_rows_of_the_other(probe):
    run = probe(steps=2, keep=[1])
    run.export("a.h5", "hdf5", step=1)
    columns = halosim.open_export("a.h5")
    run.export("a.h5", "hdf5")
    with pytest.raises(halosim.BadInput, match="another export"):
        columns["agents/Tumour/id"][:]


class OneByOne(ThreadPoolExecutor):
    """Calls `between` after each run."""

    def __init__(self, between):
        super().__init__(1)
        self.between = between

    def submit(self, *arguments):
        (future := super().submit(*arguments)).result()
        self.between()
        return future


@pytest.mark.parametrize("name", ["store/a.csv", "link.csv", "store/edited.csv"])
def test_all_runs_of_a_sweep_start_from_the_files_as_they_were(probe, probe_model, name):
    run = probe(steps=2, keep=[1], parameters={"divides": True})
    run.export("store/a.csv", "csv", step=1)
    Path("link.csv").symlink_to("store/a.csv")
    pd.read_csv("store/a.csv").to_csv("store/edited.csv")
    with OneByOne(lambda: run.export(name, "csv")) as executor:
        runs = halosim.sweep(probe_model, seeds=[1, 2], steps=1, first_state=name, executor=executor)
    assert runs.agents.values.tolist() == [[3], [3]]


def test_the_latest_step_of_a_run_that_goes_on_can_be_drawn_and_branched():
    with halosim.start(
        "epidemic", seed=1, steps=10**9, save_every=1, threads=1, parameters={"scale": 0.1}
    ) as run:
        next(run.saved_steps())

        def two_saves_later(look=run.status):
            before = look()
            wait_until(lambda: look().saved.step > before.saved.step + 2, "further saves")
            return before

        run.status = two_saves_later
        assert run.picture().collections
        assert len(list(run.frames())) == 1
        with OneByOne(two_saves_later) as executor:
            steps = run.status().saved.step + 50_000
            runs = halosim.sweep(start=run, seeds=[1, 2], steps=steps, executor=executor)
        assert "failure" not in runs.coords


@pytest.mark.parametrize(
    ("call", "cause"),
    [("sweep(model, seeds=[1, 2], at_once=1", signal.SIGINT), ("run(model, seed=1", signal.SIGKILL)],
    ids=["sweep", "run"],
)
def test_a_run_saves_and_stops_when_only_python_gets_a_signal(probe_model, tmp_path, call, cause):
    folder = tmp_path / "runs/seed=1"
    program = f"""
import signal, sys
sys.path.insert(0, "{ROOT}/python")
import halosim
signal.signal(signal.SIGINT, signal.default_int_handler)
model = "{probe_model}"
halosim.{call}, dir="{folder.parent if "sweep" in call else folder}", steps=10**9, threads=1, save_every=0)
"""

    def is_stepping():
        status = halo("status", folder, "--json", code=None)
        return status.code == 0 and any(int(run["step"]) for run in json.loads(status.output)["runs"])

    with subprocess.Popen([sys.executable, "-Bc", program]) as python:
        try:
            wait_until(is_stepping, "the first steps")
            python.send_signal(cause)
            python.wait(PATIENCE_S)
        finally:
            python.kill()
    wait_until(lambda: not processes_using(tmp_path), "the run to end")
    assert halosim.open_run(folder).status().saved.step > 0


def test_a_lineage_of_some_kinds_has_true_founders_or_none(probe):
    options = {"steps": 3, "parameters": {"divides": True}}
    run = probe(lineage=True, **options)
    whole = run.lineage()
    assert list(whole.kind[whole.generation == 0]) == ["Tumour"]
    pd.testing.assert_frame_equal(immune := run.lineage("Immune"), whole[whole.kind == "Immune"])
    assert immune.generation.max() == 3
    assert probe(lineage="Tumour", **options).lineage().generation.max() == 3
    unknown = probe(lineage="Immune", **options).lineage()
    assert unknown.founder.isna().all() and unknown.generation.isna().all()
    assert halosim.draw_lineage(immune).collections and halosim.draw_lineage(unknown).collections


def test_units_and_bins_belong_to_the_columns_that_the_model_gave_them(probe, probe_model):
    run = probe()
    assert run.observables().attrs["units"] == {"births_": "pg"}
    assert (run.grid().name, run.grid().units) == ("g/L", "mM")
    runs = halosim.sweep(probe_model, seeds=[1], steps=1)
    assert list(runs) == ["agents", "births", "deaths", "births_", "deaths_", "above_0.0", "above_0.1"]
    assert runs["deaths__centre"].values.tolist() == [1, 3]


def test_a_picture_is_of_whichever_film_has_the_step_and_has_the_cells_own_size(probe):
    run = probe(steps=4, frames=[{"every": 4}, {"every": 1, "name": "often"}])
    (disc,) = run.picture(step=3).collections[0].get_paths()
    assert disc.get_extents().width == pytest.approx(8, abs=0.1)


def test_a_recording_of_the_reference_has_rows_and_no_saved_step(probe_model):
    halo(
        "reference", probe_model, "--seed=1", "--steps=2", "--set=divides=1", "--lineage", "--record-to=rows"
    )
    rows = halosim.open_run("rows")
    assert (rows.status().phase, rows.status().saved) == ("done", None)
    assert rows.lineage().generation.max() == 2


def test_frames_include_kept_steps_that_the_film_lacks(probe):
    run = probe(steps=10, keep=[7], frames=5)
    assert [frame.step for frame in run.frames([7])] == [7]
    assert [frame.step for frame in run.frames([10, 7, 5])] == [5, 7, 10]
    for steps, recorded in (([7], True), ([7, 8], None)):
        with pytest.raises(halosim.BadInput, match=f"step {steps[-1]} has no recorded frame"):
            list(run.frames(steps, recorded=recorded))


@pytest.fixture(scope="module")
def cornered(tmp_path_factory):
    """It fails in step 100."""
    return write_model(
        tmp_path_factory.mktemp("cornered"),
        fields="std::array<halo::Vec3, 2> corners{}; HALO_PRIVATE(corners)",
        rule='if (self.step() == 100) throw std::runtime_error("worn out");',
    )


def test_leaving_a_with_raises_a_failure_that_nobody_has_heard_of(cornered):
    job = {"seed": 1, "steps": 200, "threads": 1, "keep": [1], "save_every": 10}
    run = halosim.start(cornered, dir="unheard", **job)
    with pytest.raises(halosim.RunFailed, match="worn out"), run:
        wait_until(lambda: run.status().phase == "failed", "the failure")
    with halosim.start(cornered, dir="heard", **job) as run, pytest.raises(halosim.RunFailed):
        run.wait()


@pytest.mark.parametrize(
    "labels", ["x.0 y.0 z.0 x.1 y.1 z.1", "x y z x.1 y.1 z.1", "c.0.x c.0.y c.0.z c.1.x c.1.y c.1.z"]
)
def test_the_columns_of_an_array_of_vectors_go_by_their_labels(labels, cornered):
    corners = pd.DataFrame([[1.0, 2, 3, 4, 5, 6]], columns=labels.split())
    for given in (corners, corners.sort_index(axis=1)):
        state = halosim.FirstState({"Cell": {"position": [[1, 1, 1]], "corners": given}})
        run = halosim.run(cornered, seed=1, steps=0, threads=1, first_state=state)
        assert run.arrays()["corners"].ravel().tolist() == [1, 2, 3, 4, 5, 6]
