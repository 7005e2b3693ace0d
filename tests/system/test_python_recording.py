"""What a run has recorded, as Python reads and draws it."""

import numpy as np
import pandas as pd
import pytest
from PIL import Image

import halosim
from halosim.raster import THINNEST, rasterise
from harness import HALO, plugin_for_tests

FILMS = [{"every": 10}, {"name": "bees", "every": 2, "kinds": "Bee", "fields": []}]


@pytest.fixture(scope="module", autouse=True)
def built_command():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HALO", str(HALO))
        yield


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    options = {"nodes": 2, "threads": 1, "save_every": 7, "keep": [30], "frames": FILMS, "lineage": True}
    return halosim.run(
        plugin_for_tests("sprouts"), seed=1, steps=60, dir=tmp_path_factory.mktemp("run"), **options
    )


def test_a_recorded_frame_has_the_agents_of_that_step(run):
    assert [frame.step for frame in run.frames()] == list(range(0, 61, 10))
    assert [frame.step for frame in run.frames(recorded=False)] == [30, 60]
    (frame,) = run.frames([30])
    assert (frame.size, frame.periodic) == ((20, 20, 20), (False, True, False))
    for kind in ("Sprout", "Bee"):
        np.testing.assert_equal(frame.agents[kind], run.arrays(kind, step=30))


def test_frames_with_no_agent_are_given_too(run):
    bees = [frame.agents["Bee"] for frame in run.frames(recorded="bees")]
    assert len(bees) == 31 and list(bees[0]) == ["id", "position"]
    assert [len(each["id"]) > 0 for each in bees[:4]] == [False, False, False, True]


@pytest.mark.parametrize("name", ["visits", "births", "frames"])
def test_a_table_is_the_csv_file(run, name, tmp_path):
    run.export(tmp_path / "table.csv", "csv", table=name)
    table = pd.DataFrame(run.table(name)).astype({"kind": str})
    table = table.astype(
        {column: "UInt8" for column in table.select_dtypes("boolean")}
    )  # as the file has a bool
    pd.testing.assert_frame_equal(table, pd.read_csv(tmp_path / "table.csv"), check_dtype=False)
    assert len(run.table(name, first_step=20, last_step=30)) == table.step.between(20, 30).sum() > 0
    with pytest.warns(halosim.HaloWarning, match="no rows after step 60"):
        assert list(run.table(name, first_step=100).columns) == list(table.columns)


def test_the_lineage_knows_what_the_agents_know_of_themselves(run):
    lineage = run.lineage()
    living = run.agents("Sprout").set_index("id").generation
    assert living.max() > 2
    assert (lineage.generation.reindex(living.index, fill_value=0) == living).all()
    assert lineage.died.reindex(living.index).isna().all()
    assert (lineage.born.count(), lineage.died.count()) == tuple(
        run.observables()[["births", "deaths"]].sum()
    )
    children = lineage.dropna(subset="parent")
    assert (lineage.founder[children.parent].to_numpy() == children.founder).all()
    assert (lineage.generation[lineage.founder] == 0).all()
    lives = halosim.draw_lineage(lineage).collections[1:]
    assert sum(len(lines.get_segments()) for lines in lives) == lineage.founder.value_counts().max()


def test_a_film_has_a_picture_of_each_frame(run, tmp_path):
    run.animation(tmp_path / "film.gif", color="generation")
    assert Image.open(tmp_path / "film.gif").n_frames == 7
    assert run.picture(step=20).get_title() == "step 20"


def test_each_pixel_shows_the_last_capsule_that_covers_it():
    random = np.random.default_rng(1)
    starts = random.uniform(-10, 70, (150, 2))
    ends = starts + random.normal(0, 6, (150, 2)) * (random.random((150, 1)) < 0.6)
    radii = random.uniform(0, 4, 150)
    centres = np.stack(np.meshgrid(np.arange(60), np.arange(40)), axis=2) + 0.5
    wanted = np.zeros((40, 60), int)
    for number, (start, end, radius) in enumerate(
        zip(starts, ends, np.maximum(radii, THINNEST), strict=True)
    ):
        share = np.clip((centres - start) @ (end - start) / max((end - start) @ (end - start), 1e-9), 0, 1)
        distances = np.linalg.norm(centres - start - share[..., None] * (end - start), axis=2)
        wanted = np.where(distances <= radius, 2 * number + 2 + (distances > radius - 0.5), wanted)
    assert (rasterise((40, 60), starts, ends, radii, np.full(150, 0.5)) == wanted).all()


def test_what_was_not_recorded_is_named(run):
    with pytest.raises(halosim.BadInput, match="only buds, visits"):
        run.table("spikes")
    with pytest.raises(halosim.BadInput, match="step 15 has no recorded frame"):
        list(run.frames([10, 15]))
    with pytest.raises(halosim.BadInput, match="it has frames, bees"):
        run.animation(recorded="wasps")
