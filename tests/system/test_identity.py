"""Every way in agrees on what the same run is: each part of an identity is changed, and is respelt."""

import dataclasses
import os
import random
import shutil
import subprocess

import pytest

import halosim
from harness import HALO, halo
from networks import needs_root
from small_model import write_model

PARTS = {
    "head": "enum class Health : uint8_t { well, ill };",
    "fields": "Health health = Health::ill; HALO_PRIVATE(health)",
    "members": """double speed = 0.25, line = 10; bool still = false; halo::Observable beyond;
        void parameters(halo::Parameters& list) {
          list.add("speed", speed, {0, 0.5}, ""); list.add("line", line, {0, 20}, "");
          list.add("still", still, ""); }""",
    "setup": 'beyond = world.count("beyond"); world.end_run(halo::at_step(5));',
    "rule": """if (self.position().x > line) self.observe(beyond);
        if (!still) self.move_by(self.jitter(speed));""",
}


@dataclasses.dataclass(frozen=True)
class Request:
    """A run from step 2 of an origin. By default it continues the first origin."""

    model: str = "first/cells.cpp"
    settings: tuple = ("speed=0.5", "line=10")
    seed: int | None = 1
    origin: str = "origin"
    step: int = 2
    frames: str = "every=2"

    @property
    def changes_the_past(self):
        return self.model.startswith("edited/")

    def words(self, files, step=None):
        words = [files / self.model, "--from", files / self.origin, "--from-step", step or self.step]
        words += [f"--set={setting}" for setting in self.settings] + ["--frames", self.frames]
        words += ["--from-here"] * self.changes_the_past
        return words + ([] if self.seed is None else ["--seed", self.seed])


def requests(seed):
    """Each with the part in which it differs from the default, or with None; in a random order."""
    draw = random.Random(seed)
    speed = draw.choice(["0.50", "5e-1", "+.5"])
    found = [
        (None, Request(model="elsewhere/copy.cpp")),
        (None, Request(settings=(f"speed={speed}", draw.choice(["still=off", "still=0", "line=1e1"])))),
        (None, Request(seed=None)),
        (None, Request(origin="twin")),
        (None, Request(frames="name=frames,sample=1.0,every=2")),
        (None, Request(model="elsewhere/built.so")),
        ("code", Request(model="edited/cells.cpp")),
        ("code", Request(model="elsewhere/with_macro.so")),
        ("values", Request(settings=(f"speed={draw.uniform(0.1, 0.4)}", "line=10"))),
        ("seed", Request(seed=draw.randrange(2, 1000))),
        ("first state", Request(step=1)),
        ("past", Request(origin="other_past")),
        ("recording", Request(frames=f"every={draw.choice([1, 3])}")),
    ]
    draw.shuffle(found)
    return found


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("identity")
    source = write_model(folder / "first", **PARTS)
    write_model(folder / "edited", **PARTS | {"rule": PARTS["rule"].replace("(speed)", "(speed / 2)")})
    write_model(folder / "faster", **PARTS | {"members": PARTS["members"].replace("0.25", "0.4")})
    (folder / "elsewhere").mkdir()
    shutil.copy(source, folder / "elsewhere/copy.cpp")
    halo("compile", source, "--out", folder / "elsewhere/built.so")
    compiler = os.environ.get("HALO_CXX", "g++")
    halo(
        "compile", source, "--out", folder / "elsewhere/with_macro.so", env={"HALO_CXX": f"{compiler} -DX=1"}
    )
    for name, line in {"origin": "10", "twin": "10.0", "other_past": "3"}.items():
        settings = ["--set=speed=0.5", f"--set=line={line}", "--keep=1,2", "--threads=1"]
        halo("run", source, "--seed=1", "--steps=9", *settings, "--dir", folder / name)
    return folder


def test_a_folder_is_reused_for_the_same_run_only(files, run_dir):
    def run(request, code):
        halo("run", *request.words(files), "--steps=4", "--threads=1", "--dir", run_dir, "--reuse", code=code)

    run(Request(), 0)
    for part, request in requests(seed=1):
        run(request, 2 if part else 0)


def test_python_returns_an_earlier_run_only_if_it_is_the_same(files, run_dir, monkeypatch):
    def folder_of(request):
        frames = dict(item.split("=") for item in request.frames.split(","))
        return (
            halosim.open_run(files / request.origin)
            .branch(
                model=files / request.model,
                seed=request.seed,
                step=request.step,
                from_here=request.changes_the_past,
                steps=4,
                frames=frames,
                threads=1,
                parameters=dict(setting.split("=") for setting in request.settings),
            )
            .path
        )

    run_dir.mkdir(exist_ok=True)
    monkeypatch.chdir(run_dir)
    monkeypatch.setenv("HALO", str(HALO))
    first = folder_of(Request())
    for part, request in requests(seed=2):
        assert (folder_of(request) == first) == (part is None), request


def test_a_cluster_answers_with_an_earlier_run_only_if_it_is_the_same(files, make_cluster):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()

    def number_of(request):
        told = cluster.ask("submit", *request.words(files), "--steps=4", "--watch", "--json")
        return told.events("submitted")[0]["run"]

    first = number_of(Request())
    for part, request in requests(seed=3):
        assert (number_of(request) == first) == (part is None), request


@needs_root
def test_a_job_goes_on_with_the_same_run_only(files, queue):
    queue.run(None, *Request().words(files), "--steps=4")
    for part, request in requests(seed=4):
        queue.run(None, *request.words(files), "--steps=4", code=2 if part else 0)


def test_resume_takes_only_the_runs_own_model(files, run_dir):
    halo("run", *Request().words(files), "--steps=4", "--threads=1", "--dir", run_dir)
    for part, request in requests(seed=6):
        if request.model != Request().model:
            halo("resume", run_dir, "--threads=1", "--model", files / request.model, code=2 if part else 0)


def test_only_a_branch_goes_past_the_ending_of_its_origin(files):
    for part, request in requests(seed=5):
        end = halo("reference", *request.words(files, step=6), "--steps=9", "--json").done["step"]
        assert end == (9 if part in ("code", "values", "seed", "past") else 6), request


@pytest.mark.parametrize(
    ("names", "code"),
    [("well, ill, immune", 0), ("well, exposed, ill", 2), ("well, ill = 3", 2), ("fit, ill", 2)],
)
def test_a_branch_gives_no_value_of_an_enum_another_meaning(names, code, files, tmp_path):
    source = write_model(tmp_path, **PARTS | {"head": PARTS["head"].replace("well, ill", names)})
    errors = halo("reference", source, "--from", files / "origin", "--steps=7", code=code).errors
    assert ("values of 'health'" in errors) == (code != 0)


@pytest.mark.skipif(not shutil.which("clang++"), reason="it needs both compilers")
def test_going_on_with_another_compiler_needs_the_users_word(files):
    words, env = ["reference", *Request().words(files), "--steps=4"], {"HALO_CXX": "clang++"}
    assert "--other-compiler" in halo(*words, env=env, code=2).errors
    halo(*words, "--other-compiler", env=env)


@needs_root
def test_a_job_that_is_requeued_before_its_first_archive_begins_its_own_run_again(queue):
    source, agents = write_model(queue.folder / "model", **PARTS), queue.folder / "agents.csv"
    config, again = queue.folder / "settings.toml", {"SLURM_JOB_ID": "1", "SLURM_RESTART_COUNT": "1"}
    config.write_text("speed = 0.5\n")
    agents.write_text("x,y,z\n1,2,3\n")
    words = (source, "--seed=1", "--steps=4", "--config", config, "--import", agents)
    queue.run(None, *words)
    right = queue.held_by("latest")
    (queue.results / "latest").unlink()
    shutil.rmtree(queue.results / "step-4")
    source.unlink()
    config.write_text("speed = 0.1\n")

    agents.write_text("x,y,z\n3,2,1\n")
    assert "another first state" in queue.run(None, *words, code=2, **again).errors
    agents.write_text("x,y,z\n1,2,3\n")
    queue.run(None, *words, **again)
    assert queue.held_by("latest") == right


def check_that_a_changed_default_is_asked_for(origin, files):
    words = ["reference", files / "faster/cells.cpp", "--from", origin, "--steps=5"]
    assert "--set speed=VALUE" in halo(*words, code=2).errors
    halo(*words, "--set=speed=0.25")


def both_spellings(files):
    words = [files / "first/cells.cpp", "--seed=1", "--steps=2"]
    return [words, [*words, "--set=speed=0.25"]]


@pytest.mark.parametrize("order", [1, -1])
def test_a_default_that_only_one_command_gave_is_not_guessed_for_a_branch(order, files, tmp_path):
    for words in both_spellings(files)[::order]:
        halo("run", *words, "--threads=1", "--dir", tmp_path / "run", "--reuse")
    halo("archive", tmp_path / "run", "--out", tmp_path / "archive")
    halo("run", "--from", tmp_path / "run", "--steps=3", "--threads=1", "--dir", tmp_path / "further")
    for origin in ("run", "archive", "further"):
        check_that_a_changed_default_is_asked_for(tmp_path / origin, files)
    halo("run", *both_spellings(files)[0], "--threads=1", "--dir", tmp_path / "run", "--overwrite")
    halo("reference", files / "faster/cells.cpp", "--from", tmp_path / "run", "--steps=5")


def test_a_cluster_notes_a_default_that_only_one_command_gave(files, make_cluster, tmp_path):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    for words in both_spellings(files):
        cluster.ask("submit", *words, "--watch")
    cluster.ask("archive", "--out", tmp_path / "archive")
    check_that_a_changed_default_is_asked_for(tmp_path / "archive", files)


@needs_root
def test_a_chain_of_jobs_notes_a_default_that_only_one_job_gave(files, queue):
    first, second = both_spellings(files)
    queue.run(None, *first)
    queue.run(None, *("--steps=3" if word == "--steps=2" else word for word in second))
    check_that_a_changed_default_is_asked_for(queue.results / "latest", files)


def test_a_plugin_that_links_other_code_is_another_model(tmp_path):
    source = write_model(tmp_path, head="double rate();", rule="self.move_by(self.jitter(rate()));")
    for name, rate in {"first": 0.1, "copy": 0.1, "second": 0.2}.items():
        (tmp_path / f"{name}.cpp").write_text(f"double rate() {{ return {rate}; }}")
        subprocess.run(["g++", "-fPIC", "-c", f"{name}.cpp"], cwd=tmp_path, check=True)
        env = {"HALO_CXX": f"g++ -Wl,{tmp_path / name}.o"}
        halo("compile", source, "--out", tmp_path / f"{name}.so", env=env)
    halo("run", tmp_path / "first.so", "--seed=1", "--steps=2", "--threads=1", "--dir", tmp_path / "run")
    resume = ["resume", tmp_path / "run", "--steps=3", "--threads=1", "--model"]
    assert "linked with other code" in halo(*resume, tmp_path / "second.so", code=2).errors
    halo(*resume, tmp_path / "copy.so")
