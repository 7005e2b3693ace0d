"""The Python package, against runs on this machine and on a running cluster."""

import contextlib
import os
import shutil
import subprocess
import warnings

import h5py
import numpy as np
import pandas as pd
import pytest

import halosim
from checks import joined
from harness import HALO, Scenario, halo, plugin_for_tests, processes_using, reference, wait_until

CORTEX = Scenario("cortex", 120, "scale=0.02")
GROW = {"seed": 1, "steps": 120, "parameters": {"scale": 0.02}, "save_every": 40, "keep": [40]}
ENDLESS = {"seed": 1, "steps": 10**9, "save_every": 50}


@pytest.fixture(scope="module", autouse=True)
def built_command():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HALO", str(HALO))
        yield


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Three nodes, on loopback addresses that are this process's own."""
    folder = tmp_path_factory.mktemp("cluster")
    file = folder / "cluster.toml"
    hosts = [f"127.{os.getpid() >> 8 & 255}.{os.getpid() & 255}.{last}" for last in (241, 242, 243)]
    halo("cluster", "init", *hosts, "--out", file)
    with contextlib.ExitStack() as nodes:
        for host in hosts:
            options = [
                f"--data={folder / host}",
                f"--address={host}:7400",
                f"--machine={host}",
                "--threads=1",
            ]
            log = nodes.enter_context((folder / f"{host}.log").open("w"))
            node = nodes.enter_context(
                subprocess.Popen([HALO, "node", f"--cluster={file}", *options], stderr=log)
            )
            nodes.callback(node.kill)
        yield file


@pytest.fixture(scope="module", params=["started here", "opened later", "on a cluster"])
def cortex(request, tmp_path_factory):
    if request.param == "on a cluster":
        return halosim.submit("cortex", cluster=request.getfixturevalue("cluster"), nodes=3, **GROW).wait()
    run = halosim.run("cortex", dir=tmp_path_factory.mktemp("cortex"), nodes=2, threads=1, **GROW)
    return run if request.param == "started here" else halosim.open_run(run.path)


def expected_steps(scenario, save_every=0):
    states = reference(scenario, save_every).events("state")
    return [halosim.SavedStep(state["step"], state["agents"], state["digest"]) for state in states]


def assert_same(agents, expected):
    assert agents.keys() == expected.keys()
    for name, values in expected.items():
        np.testing.assert_array_equal(agents[name], values, name)


def rows(agents, chosen):
    return {name: values[chosen] for name, values in agents.items()}


@pytest.mark.sample
def test_saved_steps_are_the_references(cortex):
    expected = expected_steps(CORTEX, 40)
    assert list(cortex.saved_steps()) == expected
    assert cortex.status() == halosim.Status("done", "", expected[-1], [40, 120])


def test_observables_are_the_references(cortex):
    states, frame = reference(CORTEX, 40).events("state"), cortex.observables()
    ledger = frame.reset_index()[["step", "agents", "births", "deaths"]]
    assert ledger.to_dict("records") == joined(states, "ledger")
    assert frame.iloc[:, 3:].to_dict("list") == joined(states, "observables")


def test_agents_are_all_there_with_their_links(cortex):
    for step in (40, 120):
        somata, segments, signals = (cortex.arrays(kind, step=step) for kind in ("Soma", "Segment", "Signal"))
        assert (
            sum(len(kind["id"]) for kind in (somata, segments, signals)) == cortex.observables().agents[step]
        )
    assert segments["id"].tolist() == sorted(segments["id"].tolist())
    assert segments["spines"].shape == (len(segments["id"]), 6)
    parents = halosim.rows_of(segments["parent"], segments)
    np.testing.assert_array_equal(parents < 0, halosim.rows_of(segments["parent"], somata) >= 0)
    np.testing.assert_array_equal(segments["id"][parents[parents >= 0]], segments["parent"][parents >= 0])


def test_parts_agree_with_the_whole(cortex):
    whole = cortex.arrays("Segment", fields=["diameter"])
    assert whole.keys() == {"id", "position", "diameter"}

    low, high = (10, 0, 90), (50, 70, 130)
    inside = ((whole["position"] >= low) & (whole["position"] < high)).all(axis=1)
    assert 0 < inside.mean() < 1
    assert_same(cortex.arrays("Segment", fields=["diameter"], box=(low, high)), rows(whole, inside))

    sample = cortex.arrays("Segment", fields=["diameter"], sample=0.25)
    assert len(sample["id"]) / len(whole["id"]) == pytest.approx(0.25, abs=0.05)
    assert_same(sample, rows(whole, halosim.rows_of(sample["id"], whole)))

    chunks = list(cortex.agent_chunks("Segment", fields=["diameter"], rows=500))
    assert {len(chunk["id"]) for chunk in chunks[:-1]} == {500}
    together = {name: np.concatenate([chunk[name] for chunk in chunks]) for name in whole}
    assert len(together["id"]) == len(whole["id"])
    assert_same(rows(together, halosim.rows_of(whole["id"], together)), whole)


def test_a_grid_is_indexed_by_x_then_y_then_z(cortex):
    cue = cortex.grid()
    assert cue.shape == (4, 4, 20)
    assert (np.diff(cue, axis=2) > 0).all()
    assert (cue.name, cue.dims, cue.step) == ("cue", ("x", "y", "z"), 120)
    np.testing.assert_array_equal(cue.z, np.arange(8, 320, 16))


def test_a_dataframe_has_what_the_csv_has(cortex, tmp_path):
    segments = pd.DataFrame(cortex.agents("Segment"))
    cortex.export(tmp_path / "all.csv", "csv")
    everyone = pd.read_csv(tmp_path / "all.csv", dtype=str)
    text = (
        everyone[everyone.kind == "Segment"].drop(columns=["kind", "export"]).dropna(axis=1).sort_values("id")
    )
    assert set(segments.columns) == set(text.columns) > {"x", "shaft.z", "spines.5", "daughters.1"}
    assert list(segments.columns[:4]) == ["id", "x", "y", "z"]
    for column, values in segments.items():
        np.testing.assert_array_equal(
            values, text[column].astype(int if values.dtype == bool else values.dtype), column
        )


def test_a_dataframe_gives_whole_vectors_and_follows_links(cortex):
    frame, arrays = cortex.agents("Segment"), cortex.arrays("Segment")
    thick = arrays["diameter"] > np.median(arrays["diameter"])
    for name in ("position", "heading", "spines"):
        np.testing.assert_array_equal(frame[thick][name], arrays[name][thick])
    np.testing.assert_array_equal(
        halosim.rows_of(frame.parent, frame), halosim.rows_of(arrays["parent"], arrays)
    )
    assert halosim.rows_of(frame["daughters"], frame).shape == (len(frame), 2)
    assert cortex.agents("Segment", sample=1e-30).columns.equals(frame.columns)
    with pytest.raises(KeyError):
        frame["colour"]


@pytest.mark.parametrize(
    ("read", "advice"),
    [
        (lambda run: run.agents(), "say which kind; the model has Segment, Signal, Soma"),
        (lambda run: run.agents("Axon"), "no kind 'Axon'; choose from"),
        (lambda run: run.agents("Soma", fields=["colour"]), "no field 'colour'; choose from"),
        (lambda run: run.agents("Soma", step=80), "40, 120"),
        (lambda run: run.agents("Soma", box=(0, 10)), "a low and a high corner"),
        (lambda run: run.agents("Soma", box=((0, 0, 0), (9, 9, 0))), "higher on all three axes"),
        (lambda run: run.agents("Soma", sample=2), "at most 1"),
        (lambda run: run.grid("scent"), "no grid 'scent'; the model has cue"),
    ],
)
def test_a_bad_question_gets_advice(cortex, read, advice):
    with pytest.raises(halosim.BadInput, match=advice):
        read(cortex)


@pytest.mark.parametrize(
    ("wrong", "advice"),
    [
        ({"model": "epidemics"}, "epidemic"),
        ({"model": None}, "a shipped model's name"),
        ({"seed": -1}, "^seed: must be a whole number .*'-1'$"),
        ({"save_every": -1}, "^save_every: must be"),
        ({"seed": None}, "seed"),
        ({"parameters": {"infektion": 0.1}}, "did you mean 'infection'"),
        ({"parameters": {"infection": 2}}, "from 0 to 1"),
        ({"parameters": {"infection": [0.1, 0.2]}}, "must be a number"),
        ({"infection": 0.1}, "go in parameters"),
        ({"node": 2}, "did you mean 'nodes'"),
        ({"first_state": {"Person": {}}}, "halosim.FirstState"),
        ({"first_state": halosim.FirstState({"Person": {"position": [[1, 2]]}})}, "needs 3"),
        (
            {"first_state": halosim.FirstState({"Person": {"position": [[1, 2, 3]], "health": ["ill"]}})},
            "must be a whole number",
        ),
        ({"first_state": halosim.FirstState({"Cow": {"position": [[1, 2, 3]]}})}, "has only: Person"),
        ({"first_state": halosim.FirstState({"Person": {"position": [[-1, 2, 3]]}})}, "^[^\n]*x is -1"),
    ],
    ids=str,
)
def test_a_bad_run_gets_advice_before_it_starts(wrong, advice, run_dir):
    with pytest.raises(halosim.BadInput, match=advice):
        halosim.start(**{"model": "epidemic", "seed": 1, "steps": 5, "dir": run_dir} | wrong)


def test_a_missing_command_gets_advice(monkeypatch):
    monkeypatch.setenv("HALO", "/nowhere/halo")
    with pytest.raises(halosim.HaloError, match="set it to"):
        halosim.reference("epidemic", seed=1, steps=1)


def test_a_rule_that_throws_fails_the_run(run_dir):
    with pytest.raises(halosim.RunFailed, match=r"step \d+: agent"):
        halosim.run(plugin_for_tests("faulty"), seed=1, steps=9, dir=run_dir, parameters={"fault": "throw"})


def test_a_warning_reaches_every_kind_of_client(cluster, run_dir):
    empty = Scenario(plugin_for_tests("hoarder"), 4)
    (expected,) = reference(empty).events("warning")
    watched = halo("submit", *empty.arguments(), "--cluster", cluster, "--watch", "--json")
    assert watched.events("warning") == [expected]

    job = {"seed": 1, "steps": 4}
    for action in (
        lambda: halosim.reference(empty.model, **job),
        lambda: halosim.run(empty.model, dir=run_dir, threads=1, **job),
        lambda: halosim.submit(empty.model, cluster=cluster, **job).wait(),
    ):
        with warnings.catch_warnings(record=True, action="always") as caught:
            action()
        texts = [str(warning.message) for warning in caught if warning.category is halosim.HaloWarning]
        assert texts == [expected["text"]]


def stop_and_resume(run):
    next(run.saved_steps())
    run.stop()
    status = run.wait().status()
    assert status.phase == "stopped"
    steps = status.saved.step + 10
    assert run.resume(steps=steps).wait().status().saved == halosim.reference("epidemic", seed=1, steps=steps)
    assert list(run.observables().index) == list(range(1, steps + 1))


def test_stop_and_resume_here(run_dir):
    with halosim.start("epidemic", dir=run_dir, threads=1, **ENDLESS) as run:
        stop_and_resume(run)
    assert not processes_using(run_dir)


def test_waiting_fails_if_somebody_gives_a_submitted_run_another_end(cluster):
    job = {"seed": 1, "steps": 10**9, "parameters": {"side": 48}, "save_every": 0}
    run = halosim.submit("spheres", cluster=cluster, **job)
    halosim.open_run(cluster).resume(steps=2).wait()
    with pytest.raises(halosim.RunFailed, match="another last step"):
        run.wait()


def test_a_run_must_be_named_if_another_was_submitted_again_beside_it(cluster):
    job = {"seed": 7, "steps": 2, "parameters": {"side": 12}}
    finished = halosim.submit("spheres", cluster=cluster, **job).wait()
    active = halosim.submit("epidemic", cluster=cluster, name="beside", **ENDLESS)
    try:
        assert halosim.submit("spheres", cluster=cluster, **job).number == finished.number
        with pytest.raises(halosim.BadInput, match="give a number"):
            halosim.open_run(cluster)
    finally:
        active.stop()


def test_the_same_words_from_another_cluster_are_no_repeat(cluster, tmp_path):
    def go_on_from(origin):
        words = ["--from", origin, "--from-step", 0, "--steps", 3, "--cluster", cluster, "--watch", "--json"]
        return halo("submit", *words).done["digest"]

    halosim.submit("spheres", cluster=cluster, seed=8, steps=2, parameters={"side": 12}, keep=[0]).wait()
    own = go_on_from(cluster)
    other = halosim.start("epidemic", dir=tmp_path / "other", keep=[0], **ENDLESS)
    try:
        wait_until(lambda: other.status().saved, "the first save")
        assert go_on_from(tmp_path / "other" / "cluster.toml") != own
    finally:
        other.stop()


def test_stop_and_resume_on_a_cluster(cluster):
    number = halosim.submit("epidemic", cluster=cluster, **ENDLESS).number
    run = halosim.open_run(cluster)
    assert run.number == number
    stop_and_resume(run)


def test_a_first_state_is_what_the_arrays_say(cluster, run_dir):
    """With no speed, diffusion or decay, cells that are far apart stay put and add 1 to their voxels."""
    cells = {"position": [[10, 30, 50], [700, 500, 300]], "type": [0, 1]}
    substance = np.random.default_rng(1).integers(0, 9, (40, 40, 40))
    job = {"seed": 1, "steps": 1, "parameters": {"speed": 0, "diffusion": 0, "decay": 0}}
    job["first_state"] = halosim.FirstState({"Cell": cells}, {"substance_0": substance})
    expected = substance.copy()
    expected[0, 1, 2] += 1
    for run in (
        halosim.run("clustering", dir=run_dir, **job),
        halosim.submit("clustering", cluster=cluster, **job),
    ):
        assert run.wait().status().saved == halosim.reference("clustering", **job)
        assert_same(run.arrays(), cells | {"id": [[0, 1], [0, 2]], "diameter": [10, 10]})
        np.testing.assert_array_equal(run.grid("substance_0"), expected)


def test_a_labelled_grid_is_taken_by_its_labels(tmp_path):
    job = {"seed": 1, "parameters": {"scale": 0.05}, "threads": 1}
    old = halosim.run("clustering", steps=20, dir=tmp_path / "old", **job)
    grid = old.grid("substance_0")
    assert ((grid.z < grid.z.mean()) * grid).dims == ("z", "x", "y")
    for name, given in ("turned", grid.transpose("z", "x", "y")), ("mirrored", grid[:, ::-1]):
        first_state = halosim.FirstState({"Cell": old.agents()}, {"substance_0": given})
        new = halosim.run("clustering", steps=0, first_state=first_state, dir=tmp_path / name, **job)
        np.testing.assert_array_equal(new.grid("substance_0"), grid)


@pytest.mark.parametrize("read", [halosim.Run.agents, halosim.Run.arrays], ids=["frames", "arrays"])
def test_what_was_read_can_be_given_back(read, cortex, tmp_path):
    agents = {kind: read(cortex, kind) for kind in ("Soma", "Segment", "Signal")}
    cortex.export(tmp_path / "state.h5", "hdf5")
    with h5py.File(tmp_path / "state.h5", "a") as file:
        del file["messages"]
    job = {"seed": 2, "steps": 3, "parameters": {"scale": 0.02}}
    from_arrays = halosim.reference(
        "cortex", first_state=halosim.FirstState(agents, {"cue": cortex.grid()}), **job
    )
    assert from_arrays == halosim.reference("cortex", first_state=tmp_path / "state.h5", **job)


def test_a_sweep_has_every_combination(cluster, run_dir):
    job = {"seeds": [3, 4], "steps": 30, "parameters": {"infection": np.array([0.1, 0.9]), "scale": 0.5}}
    frame = halosim.sweep("epidemic", dir=run_dir, at_once=2, **job)
    assert frame.infected.dims == ("infection", "scale", "seed", "step")
    for infection, seed in [(0.1, 3), (0.1, 4), (0.9, 3), (0.9, 4)]:
        states = reference(Scenario("epidemic", 30, f"infection={infection} scale=0.5", seed)).events("state")
        infected = frame.infected.sel(infection=infection, scale=0.5, seed=seed)
        assert list(infected.values) == joined(states, "observables")["infected"]
    assert halosim.open_run(run_dir / "infection=0.9,scale=0.5,seed=4").status().phase == "done"
    assert frame.equals(halosim.sweep("epidemic", cluster=cluster, **job))
    assert frame.equals(halosim.sweep("epidemic", dir=run_dir, **job))

    with pytest.raises(halosim.BadInput, match="with infection=7,seed=1: .*from 0 to 1"):
        halosim.sweep("epidemic", seeds=[1], steps=1, parameters={"infection": [0.5, 7]})


def test_parts_and_chunks_hold_each_agent_once(cortex):
    whole = cortex.arrays("Segment")
    chunks = [chunk for i in range(3) for chunk in cortex.agent_chunks("Segment", rows=100, part=(i, 3))]
    rows = np.concatenate([halosim.rows_of(chunk["id"], whole) for chunk in chunks])
    assert sorted(rows) == list(range(len(whole["id"])))
    np.testing.assert_array_equal(
        np.concatenate([chunk["position"] for chunk in chunks]), whole["position"][rows]
    )
    assert 0 < len(cortex.agents("Segment", part=(0, 3))) < len(rows)
    with pytest.raises(halosim.BadInput, match="from 0 to n - 1"):
        cortex.arrays("Segment", part=(3, 3))


def test_an_archive_reads_and_branches_like_its_run(cortex, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cortex.archive("step40", step=40)
    archive = halosim.open_run("step40")
    assert archive.status().kept_steps == [40]
    assert "intact" in archive.verify()
    assert archive.diff(cortex) == "" and "differ" in archive.diff(cortex, other_step=120)
    pd.testing.assert_frame_equal(archive.agents("Soma"), cortex.agents("Soma", step=40))

    where = {"threads": 1} if cortex.number is None else {"cluster": cortex.path}
    halfway = archive.branch(steps=80, **where)
    shutil.rmtree("step40")
    end = halfway.branch(steps=120)
    assert end.status().saved == cortex.status().saved
    pd.testing.assert_frame_equal(end.observables(), cortex.observables(), check_exact=True)
    if cortex.number is not None:
        halfway.forget()
        held = halosim.Cluster(cortex.path)
        assert {run.number for run in held.runs()} & {halfway.number, end.number} == {end.number}
        assert len(held.nodes().machine.unique()) == 3


@pytest.mark.parametrize("high", [[0, 0, 0], [2**63, 7, 5], [7, 0, 0]])
def test_agents_are_ordered_by_both_halves_of_their_ids(high):
    ids = [list(id) for id in zip(high, [1, 3, 2], strict=True)]
    assert halosim.arrays.sorted_by_id({"id": np.array(ids, np.uint64)})["id"].tolist() == sorted(ids)
