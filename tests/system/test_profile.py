"""halo profile, on a model whose costs and counts are known from its text."""

import json
from collections import Counter

import pytest

import halosim
from harness import HALO, Scenario, halo, reference, start_run

MODEL = """\
#include <halo/lanes.hpp>
#include <vector>

struct Idler { float level = 1; HALO_PRIVATE(level) };
struct Worker { double level = 1; HALO_PRIVATE(level) };

struct Known {
  int rounds = 20000;
  bool vector = false;
  void parameters(halo::Parameters& p) {
    p.add("rounds", rounds, {1, 1e6}, "of work");
    p.add("vector", vector, "allocate");
  }
  void setup(halo::World& world) { world.size = {30, 30, 30}, world.longest_move = 1; }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(400); n > 0; --n) plot.add(Worker{}, plot.random_position());
    for (auto n = plot.share(3000); n > 0; --n) plot.add(Idler{1}, plot.random_position());
    for (auto n = plot.share(500); n > 0; --n) plot.add(Idler{-1}, plot.random_position());
  }
#line 21 "known.cpp"  // a relative name, as in a translation from Python
  void step(halo::Self<Worker>& self) const {
    for (int i = 0; i < rounds; ++i) self->level = 1 + 1 / self->level;  // the dear line
  }
  void step(halo::lanes::Agents<Idler> auto& self) const {
    const std::vector<float> rates(vector ? 1 : 0, 1);
    self.when(self->level > 0, [&] { self->level *= vector ? rates[0] : 1.0F; });  // the first body
    self.rarely(self->level < 0, [](halo::Self<Idler>& one) { one->level -= 1; });
  }
};
HALO_MODEL(Known, Idler, Worker)
"""
OFF_LANES = "the rule of Idler cannot run on lanes, since it allocates memory"


def line_of(text):
    return f"known.cpp:{next(n for n, line in enumerate(MODEL.splitlines(), 1) if text in line)}"


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    path = tmp_path_factory.mktemp("profile") / "known.cpp"
    path.write_text(MODEL)
    return path


@pytest.fixture(autouse=True)
def program(monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))


def profile(*arguments):
    return json.loads(halo("profile", *arguments, "--json").output)


def check_dearest_place(told):
    work = [row for row in told["rows"] if row["part"] != "waiting"]
    dearest = max(work, key=lambda row: row["seconds"])
    assert (dearest["part"], dearest["subject"]) == ("rule", "Worker")
    assert dearest["place"] == line_of("the dear line")
    assert sum(row["seconds"] for row in told["rows"]) >= 0.99 * told["seconds"] * told["threads"]


@pytest.mark.parametrize("threads", [1, 3])
def test_it_names_the_dear_line_and_counts_every_update(model, threads):
    told = profile(model, "--steps=20", f"--threads={threads}")
    check_dearest_place(told)
    counts = {(row["kind"], row["reason"]): row["count"] for row in told["updates"]}
    assert (counts["Worker", ""], counts["Idler", ""]) == (20 * 400, 20 * 3500)
    assert counts["Idler", "they reached `rarely`"] == 20 * 500


def test_the_text_has_the_parts_the_places_and_the_lanes(model):
    text = halo("profile", model, "--steps=20", "--threads=1").output
    assert f"{line_of('the dear line')} (rule: Worker)" in text
    assert "14.3%  left the lanes, since they reached `rarely`" in text


def test_a_substance_and_a_pair_sum_are_named():
    parts = Counter()
    for row in (
        profile("spheroid", "--steps=200", "--threads=2")["rows"] + profile("spheres", "--steps=40")["rows"]
    ):
        parts[row["part"], row["subject"]] += row["seconds"]
    assert parts["solving", "oxygen"] > 0 and parts["pair sum", "1 (Sphere)"] > 0


def test_a_rule_that_cannot_run_on_lanes_says_so_once_and_why(model, run_dir):
    case = [model, "--set=vector=true", "--set=rounds=1"]
    for command in (
        ["describe"],
        ["check", "--other-compiler=g++"],
        ["run", "--seed=1", "--steps=2", "--nodes=2", "--dir", run_dir],
    ):
        errors = halo(*command, *case).errors
        assert errors.count(OFF_LANES) == 1 and line_of("the first body") in errors
    assert "lanes" not in halo("describe", model).errors
    reasons = {row["reason"]: row["count"] for row in profile(*case, "--steps=2")["updates"]}
    assert [count for reason, count in reasons.items() if "allocates memory" in reason] == [2 * 3500]


def test_a_run_that_is_going_on_is_sampled_and_keeps_its_bits(model, run_dir):
    with start_run(Scenario(model, 10**7, "rounds=5000"), run_dir, "--nodes=3", "--save-every=5") as running:
        running.wait_for("saved")
        told = profile("--cluster", run_dir, "--seconds=2")
        assert halosim.open_run(run_dir).profile(seconds=1).threads == 3
        halo("stop", "--cluster", run_dir)
        running.finish(code=1)
    check_dearest_place(told)
    assert told["nodes"] == 3 and not running.events("recovery")
    last = running.events("saved")[-1]
    assert reference(Scenario(model, last["step"], "rounds=5000")).events()[-1]["digest"] == last["digest"]


def test_it_says_so_if_it_can_take_no_samples():
    outcome = halo("profile", "spheres", "--steps=1", prefix=["prlimit", "--sigpending=0"], code=1)
    assert "ulimit -i" in outcome.errors


def test_python_gives_tables(model):
    told = halosim.profile(model, steps=20, threads=1)
    assert told.parts().query("part != 'waiting'").iloc[0]["subject"] == "Worker"
    assert told.rows["share"].sum() == pytest.approx(1)


@pytest.mark.parametrize(
    ("words", "advice"),
    [
        ([], "name a model"),
        (["spheres"], "--steps is required"),
        (["--cluster=x", "--steps=3"], "leave out --steps"),
    ],
)
def test_unclear_requests_are_refused(words, advice):
    assert advice in halo("profile", *words, code=2).errors
