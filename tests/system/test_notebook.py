"""The loop of a user in a notebook: write a model, run it, look, and run it again."""

import base64
import os
import re
import signal
import subprocess
import sys

import matplotlib
import matplotlib.pyplot as plt
import nbclient
import nbformat
import numpy as np
import pandas as pd
import pytest
from PIL import Image

import halosim
from harness import HALO, ROOT, processes_using, wait_until
from small_model import write_model

matplotlib.use("agg")

MODEL = """struct Dot {
  float diameter = 2;
  int age = 0;
  HALO_PRIVATE(diameter, age)
};
struct Dots {
  int agents = 50;
  int last = 1000;
  halo::Observable ages;
  void parameters(halo::Parameters& parameters) {
    parameters.add("agents", agents, {1, 1000}, "how many");
    parameters.add("last", last, {1, 1000}, "the step that ends the run");
  }
  void setup(halo::World& world) {
    world.size = {16, 16, 0};
    ages = world.histogram("ages", 0, 8, 4);
    world.end_run(halo::at_step(last));
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(agents); n > 0; --n) plot.add(Dot{}, plot.random_position());
  }
  void step(halo::Self<Dot> self) const {
    self.move_by(self.jitter(0.5));
    self.observe(ages, self->age++);
    if (self.step() == 2 && self.position().x < 2) printf("near the wall\\n");
  }
};
HALO_MODEL(Dots, Dot)
"""


@pytest.fixture(autouse=True)
def at_home(run_dir, monkeypatch):
    run_dir.mkdir()
    monkeypatch.chdir(run_dir)
    monkeypatch.setenv("HALO", str(HALO))
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "python"))
    yield
    plt.close("all")


def execute(*cells):
    """Runs them in a real kernel, and returns each one's outputs."""
    notebook = nbformat.v4.new_notebook(cells=list(map(nbformat.v4.new_code_cell, cells)))
    client = nbclient.NotebookClient(notebook, allow_errors=True, timeout=600, startup_timeout=300)
    client.km = client.create_kernel_manager()
    client.km.kernel_spec.argv[0] = sys.executable
    return [cell.outputs for cell in client.execute().cells]


def text_of(outputs):
    return "".join(output.get("text", "") + "\n".join(output.get("traceback", [])) for output in outputs)


def shown(outputs, kind):
    return [output.data[kind] for output in outputs if kind in output.get("data", {})]


def test_a_session_in_jupyter():
    again = "run = halosim.run(dots, seed=1, steps=6, nodes=2, threads=1, keep_every=2)"
    _, compiled, first, second, table, picture, film, mistake, stale, _, crash = execute(
        "import halosim",
        f"%%halo dots\n{MODEL}",
        again,
        again,
        "import pandas as pd; pd.DataFrame(run.agents())",
        "run.picture(color='x')",
        "run.animation()",
        f"%%halo dots\n{MODEL.replace('self->age++', 'self.age++')}",
        again,
        f"%%halo\n{MODEL.replace('self.move_by(self.jitter(0.5))', 'if (self.step() == 1) abort()')}",
        "halosim.run(Dots, seed=1, steps=6, threads=1)",
    )
    assert "parameter agents = 50" in text_of(compiled)
    printed = re.findall(r"\[step 3, agent \w{32} \(Dot\)\] near the wall", text_of(first))
    assert printed
    assert "6/6" in text_of(first)
    assert "Reusing" not in text_of(first)
    assert re.search(r"Reusing the finished run in runs/Dots-\w{8};", text_of(second))
    assert all(text_of(second).count(line) == 1 for line in printed)
    assert "<th>diameter</th>" in shown(table, "text/html")[0]
    (png,) = shown(picture, "image/png")
    assert base64.b64decode(png).startswith(b"\x89PNG")
    assert len(re.findall(r"frames\[\d+\] = ", shown(film, "text/html")[0])) == 3
    assert not shown(film, "image/png")
    # Lines are counted as in the cell, and no traceback comes before the advice.
    assert text_of(mistake).splitlines()[:2] == [
        "BadInput: Dots.cpp is refused, because it does not compile:",
        "Dots.cpp:25: write self->age, not self.age. An agent's fields come after an arrow, and halo's "
        "functions after a dot.",
    ]
    assert "does not compile" in text_of(stale)
    assert re.search(r"step 2: agent \w+ \(Dot\) .* crashed \(Aborted\) at Dots.cpp:24", text_of(crash))


def test_another_run_is_overwritten_only_when_asked():
    job = {"model": "epidemic", "steps": 5, "dir": "mine", "threads": 1}
    first = halosim.run(seed=1, **job).status()
    assert halosim.run(seed=1, **job).reused
    with pytest.raises(halosim.BadInput, match="another seed. .*overwrite=True"):
        halosim.run(seed=2, **job)
    assert halosim.open_run("mine").status() == first
    second = halosim.run(seed=2, overwrite=True, **job)
    assert not second.reused
    assert second.status().saved == halosim.reference("epidemic", seed=2, steps=5)


def test_a_first_state_and_a_header_are_part_of_what_makes_a_run_the_same(run_dir):
    def run(x):
        cells = pd.DataFrame({"x": [x, 5.0], "y": 3.0, "age": [7, 8]})
        source = '#include "speed.hpp"\n' + MODEL.replace("0.5", "speed")
        return halosim.run(source, seed=1, steps=1, threads=1, first_state=halosim.FirstState({"Dot": cells}))

    (run_dir / "speed.hpp").write_text("constexpr double speed = 0;")
    first = run(4)
    assert first.agents()[["x", "y", "z", "age"]].to_numpy().tolist() == [[4, 3, 0, 8], [5, 3, 0, 9]]
    made = first.path.stat().st_mtime
    wait_until(
        lambda: (run_dir / "tick").touch() or (run_dir / "tick").stat().st_mtime > made + 1, "a second"
    )
    assert run(4).reused  # although an HDF5 file can hold the time
    assert not run(6).reused
    (run_dir / "speed.hpp").write_text("constexpr double speed = 0.5;")
    assert not run(4).reused


def test_an_interrupted_cell_goes_on_when_it_is_run_again(run_dir):
    job = {"model": "epidemic", "seed": 1, "steps": 10**9, "threads": 1, "save_every": 10**8}
    script = f"import halosim; halosim.run(progress=True, **{job})"
    with subprocess.Popen(
        [sys.executable, "-c", script], stderr=subprocess.PIPE, start_new_session=True
    ) as cell:
        bar = b""
        while not re.search(rb" [1-9]\d*/1000000000", bar):
            assert (more := cell.stderr.read1())
            bar += more
        os.killpg(cell.pid, signal.SIGINT)  # as Jupyter does
        assert b"KeyboardInterrupt" in cell.communicate()[1]
    assert not processes_using(run_dir)
    (folder,) = (run_dir / "runs").iterdir()
    stopped = halosim.open_run(folder).status().saved

    with halosim.start(**job) as again:
        assert (again.path, next(again.saved_steps())) == (folder, stopped)
        watcher = halosim.start(**job)
        assert watcher.path == folder
        wait_until(lambda: int(watcher._record()["step"]) > stopped.step, "a later step")
        watcher.stop()
        assert again.wait().status().saved.step > stopped.step


def test_a_run_that_somebody_stops_is_not_returned_as_finished(run_dir, monkeypatch):
    wait = halosim.Run.wait

    def stop_and_wait(run, progress):
        halosim.open_run(run.path).stop()
        return wait(run, progress)

    monkeypatch.setattr(halosim.Run, "wait", stop_and_wait)
    with pytest.raises(halosim.RunFailed, match="before its last step"):
        halosim.run("epidemic", seed=1, steps=10**9, threads=1, dir=run_dir / "run")


def test_a_run_whose_source_was_edited_is_resumed_only_if_asked(run_dir):
    source = write_model(run_dir / "model")
    right = halosim.reference(source, seed=1, steps=2)
    run = halosim.run(source, seed=1, steps=1, threads=1)
    write_model(run_dir / "model", rule="self.die();")
    with pytest.raises(halosim.BadInput, match="stored_model=True"):
        run.resume(steps=2)
    assert run.resume(steps=2, stored_model=True).wait().status().saved == right


def test_a_sweep_is_of_one_model_although_its_file_is_edited_meanwhile(run_dir, monkeypatch):
    source = run_dir / "dots.cpp"
    source.write_text(f"#include <halo/halo.hpp>\n{MODEL}")
    parse = halosim.series.Series.parse

    def edit_and_read(text):
        source.write_text(source.read_text().replace("int agents = 50;", "int agents = 70;"))
        return parse(text)

    monkeypatch.setattr(halosim.series.Series, "parse", edit_and_read)
    runs = halosim.sweep(source, seeds=[1, 2], steps=1, at_once=1)
    assert "int agents = 70;" in source.read_text()
    assert runs.agents.values.ravel().tolist() == [50, 50]


def test_a_sweep_has_bins_and_runs_that_end_early(capsys):
    runs = halosim.sweep(
        MODEL, seeds=[1], steps=5, parameters={"agents": [200, 30], "last": [3, 1000]}, at_once=2
    )
    assert dict(runs.ages.sizes) == {"agents_parameter": 2, "last": 2, "seed": 1, "step": 5, "ages_bin": 4}
    assert runs.agents.sel(last=1000, seed=1, step=5).values.tolist() == [200, 30]
    assert runs.ages.sel(agents_parameter=30, last=1000, seed=1, step=3).values.tolist() == [0, 30, 0, 0]
    assert np.isnan(runs.agents.sel(last=3, step=5)).all()
    assert 0 < capsys.readouterr().out.count("near the wall") <= 20


def colour_at(axes, x, y):
    axes.figure.canvas.draw()
    pixels = np.asarray(axes.figure.canvas.buffer_rgba())
    column, row = axes.transData.transform((x, y))
    return tuple(pixels[len(pixels) - 1 - int(row), int(column), :3])


WHITE, BLUE, ORANGE = (255, 255, 255), (31, 119, 180), (255, 127, 14)
CELLS = {
    "id": [[0, 1], [0, 2]],
    "position": [[20, 10, 20], [26, 90, 20]],
    "diameter": [10, 10],
    "type": [0, 1],
}
TWIGS = {"id": [[0, 3], [0, 4]], "position": [[20, 10, 80], [96, 10, 80]], "parent": [[0, 1], [0, 3]]}


def frame(step=0, **agents):
    kinds = {kind: {name: np.array(rows) for name, rows in fields.items()} for kind, fields in agents.items()}
    ramp = np.broadcast_to(np.arange(4.0)[:, None, None], (4, 2, 5))
    return halosim.Frame(step, (100, 100, 100), kinds, {"ramp": ramp}, periodic=(True, False, False))


def test_cells_have_their_size_and_hide_those_behind():
    axes = halosim.picture(frame(Cell=CELLS), color="type")
    assert colour_at(axes, 24, 20) == BLUE  # y points away from the eye
    assert colour_at(axes, 20, 24.5) == BLUE
    assert colour_at(axes, 15.3, 24.7) == WHITE
    assert colour_at(axes, 29, 20) not in (WHITE, BLUE, ORANGE)  # paler, since it is far
    assert colour_at(halosim.picture(frame(Cell=CELLS), color="type", cut=5, at=90), 24, 20) == BLUE
    assert colour_at(halosim.picture(frame(Cell=CELLS), color="type", view="zx"), 20, 24) == ORANGE


def test_neurites_are_lines_that_take_the_short_way_round_a_periodic_wall():
    axes = halosim.picture(frame(Cell=CELLS, Twig=TWIGS), diameter=2, grid="ramp")
    assert colour_at(axes, 20, 50) == colour_at(axes, 98, 80) == ORANGE
    assert colour_at(axes, 60, 80) == colour_at(axes, 60, 10) != colour_at(axes, 40, 80)
    assert colour_at(axes, 5, 50) == WHITE
    assert colour_at(halosim.picture(frame(Cell=CELLS, Twig=TWIGS), diameter=2, lines=False), 20, 50) == WHITE


def test_an_animation_takes_frames_from_anywhere():
    frames = (frame(step, Dot={"position": [[step, 0, step]]}) for step in range(4))
    assert len(halosim.animation(frames, "dots.gif")) == Image.open("dots.gif").n_frames == 4
    table = halosim.Frame(0, (9, 9, 0), {"Dot": pd.DataFrame({"x": [1, 8], "y": [1, 8], "speed": [0.5, 2]})})
    assert halosim.picture(table, color="speed").figure.axes[1].get_ylabel() == "speed"
    assert halosim.picture(halosim.Frame(3, (9, 9, 9), {})).get_title() == "step 3"


def test_a_large_state_is_drawn_as_a_slice_and_bad_options_get_advice(monkeypatch):
    run = halosim.run("epidemic", seed=1, steps=2, threads=1)
    assert len(run.picture().collections[0].get_paths()) == 2010
    monkeypatch.setattr(halosim.shapes, "MOST_AGENTS", 201)
    axes = run.picture()
    assert axes.get_title() == "step 2, y from 45 to 55"
    assert len(axes.collections[0].get_paths()) == run.agents().y.between(45, 55).sum()
    for wrong, advice in [
        ({"colour": "health"}, "no option 'colour'; it has color"),
        ({"color": "helth"}, "choose from health, x"),
        ({"kinds": ["Cow"]}, "choose from Person"),
        ({"view": "xx"}, "two of x, y and z"),
        ({"grid": "air"}, "no grid 'air'"),
    ]:
        with pytest.raises(halosim.BadInput, match=advice):
            run.picture(**wrong)
    with pytest.raises(halosim.BadInput, match="keep_every"):
        run.animation()


def test_a_sweep_keeps_numbered_observables_apart_and_bins_in_place(tmp_path):
    model = write_model(
        tmp_path,
        members="int bins = 3; halo::Observable two, three, near, ages;"
        'void parameters(halo::Parameters& all) { all.add("bins", bins, {1, 9}, "of ages"); }',
        setup='two = world.sum("layer.2"); three = world.sum("layer.3"); near = world.sum("within_0.5");'
        'ages = world.histogram("ages", 0, 9, bins);',
        rule="self.observe(two, 2); self.observe(three, 3); self.observe(near, 1); self.observe(ages, 1);",
    )
    runs = halosim.sweep(model, seeds=[1], steps=1, parameters={"bins": [1, 3]}, at_once=1).sel(
        seed=1, step=1
    )
    np.testing.assert_array_equal(runs.ages, [[200, np.nan, np.nan], [200, 0, 0]])
    assert [runs[name].sel(bins=3) for name in ("layer.2", "layer.3", "within_0.5")] == [400, 600, 200]


@pytest.mark.parametrize("index", ["id", ["x", "id"]], ids=["id", "with_an_axis"])
def test_a_first_state_has_the_ids_and_positions_of_its_frames_index(tmp_path, index):
    job = {"model": write_model(tmp_path), "steps": 0, "threads": 1}
    agents = halosim.run(seed=1, **job).agents()
    first_state = halosim.FirstState({"Cell": agents.set_index(index)})
    assert halosim.run(seed=2, first_state=first_state, **job).agents().equals(agents)


@pytest.mark.parametrize("origin", ["run", "started", "reused", "opened"])
def test_a_run_that_was_overwritten_does_not_answer_with_the_new_ones_results(origin):
    job = {"model": "epidemic", "steps": 5, "dir": "mine", "threads": 1}
    if origin == "started":
        with halosim.start(seed=1, **job) as first:
            list(first.saved_steps())
    else:
        first = halosim.run(seed=1, **job)
    if origin in ("reused", "opened"):
        first = halosim.run(seed=1, **job) if origin == "reused" else halosim.open_run("mine")
    second = halosim.run(seed=2, overwrite=True, **job)
    for ask in (first.observables, first.agents, first.status, lambda: first.resume(steps=9)):
        with pytest.raises(halosim.BadInput, match="not run|no such run"):
            ask()
    assert second.status().saved == halosim.reference("epidemic", seed=2, steps=5)


def test_the_cortex_study():
    notebook = nbformat.read(ROOT / "python" / "cortex_study.ipynb", as_version=4)
    outputs = execute(*(cell.source for cell in notebook.cells if cell.cell_type == "code"))
    text = "".join(map(text_of, outputs))
    assert not any(output.output_type == "error" for cell in outputs for output in cell), text
    assert float(re.search(r"correlate by ([\d.]+)", text)[1]) > 0.8
    assert str(shown(outputs[1], "text/html")).count("data:image/png") == 41
    assert all(shown(outputs[cell], "image/png") for cell in (2, 4))


def test_the_tumour_study():
    notebook = nbformat.read(ROOT / "python" / "tumour_study.ipynb", as_version=4)
    outputs = execute(*(cell.source for cell in notebook.cells if cell.cell_type == "code"))
    text = "".join(map(text_of, outputs))
    assert not any(output.output_type == "error" for cell in outputs for output in cell), text
    assert 0.03 < float(re.search(r"The best rate is ([\d.]+)", text)[1]) < 0.07
    cells = {arm: float(count) for arm, count in re.findall(r"^(none|steady|pulses) +([\d.]+)", text, re.M)}
    assert cells["none"] > 2 * max(cells["steady"], cells["pulses"])
    assert all(shown(cell, "image/png") for cell in outputs[-2:])
