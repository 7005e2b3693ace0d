"""Models that keep every rule of the documents, and come near the edges of the engine. Each must run."""

import pytest

from harness import Scenario, halo, reference, run
from known_bugs import expect
from small_model import scattered, write_model


def expect_success(outcome, known_error):
    """A failure for any other reason is not the known one."""
    expect(outcome.code == 0 or known_error not in outcome.errors, outcome.errors)
    assert outcome.code == 0, outcome.errors


def test_a_substance_may_decay_to_nothing(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        members="halo::Substance drug;",
        setup="""world.size = {33, 33, 0};
            drug = world.substance({
                .name = "drug", .voxels = {33, 33, 1}, .diffusion = 1e4, .decay = 0.5,
                .walls = {halo::GridWall::no_flux, halo::GridWall::fixed, halo::GridWall::no_flux},
                .initial = [](halo::Vec3) { return 1.0; },
                .relative_diffusion = [](halo::Vec3 at) {
                  return int(at.x) % 9 == 4 || int(at.y) % 9 == 4 ? 0.0 : 1.0;
                }});""",
        populate=scattered(5),
        rule="self.consume(drug, 10); self.move_by(self.random_heading());",
    )
    expect_success(run(Scenario(source, 1300), run_dir, code=None), "the solver found no answer")


def test_a_term_is_given_only_pairs_that_exist(run_dir, tmp_path):
    """On a lattice none has a distance of 0, by which this term would divide."""
    source = write_model(
        tmp_path,
        fields="int32_t charge = 6; int64_t field = 0; HALO_VISIBLE(charge) HALO_PRIVATE(field)",
        members="halo::PairSum field;",
        setup="""world.radius = 2;
            field = world.pair_sum({.largest_term = 8});
            world.add_term(field, [](const halo::Pair<Cell>& pair) {
              return pair.other.charge / static_cast<int>(halo::dot(pair.offset, pair.offset));
            });""",
        populate="for (const auto site : plot.lattice({.spacing = 1})) plot.add(Cell{}, site.position);",
        rule="self->field = self.sum(field).integer();",
    )
    scenario = Scenario(source, 3)
    right = reference(scenario).done["digest"]
    outcome = run(scenario, run_dir, code=None)
    expect_success(outcome, "crashed")
    assert outcome.done["digest"] == right


def test_the_direction_of_a_faint_gradient_has_a_length_of_one(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        members="halo::Grid signal;",
        setup="""world.size = {1000, 100, 100};
            signal = world.grid({.name = "signal", .voxels = {100, 10, 10}, .diffusion = 1,
                                 .source = [](halo::Vec3 at) { return at.x < 10 ? 1.0 : 0.0; }});""",
        populate=scattered(1000),
        rule="self.move_by(halo::unit(self.gradient(signal)));",
    )
    expect_success(run(Scenario(source, 200), run_dir, code=None), "moved or gave birth")


@pytest.mark.parametrize("start", ["--from", "--import"])
def test_a_branch_that_shortens_the_longest_move_keeps_its_meters_on_any_nodes(start, run_dir, tmp_path):
    source = write_model(
        tmp_path,
        fields="double eaten = 0; halo::Meter meter; HALO_PRIVATE(eaten, meter)",
        members="""double speed = 20;
            halo::Substance food;
            void parameters(halo::Parameters& all) { all.add("speed", speed, {0, 30}, "of a cell"); }""",
        setup="""world.size = {64, 64, 0};
            world.longest_move = speed;
            food = world.substance({.name = "food", .voxels = {64, 64, 1}, .diffusion = 10,
                                    .initial = [](halo::Vec3) { return 1.0; }, .metered = true});""",
        rule="""self->eaten += self.consume(food, 1, self->meter);
            self.move_by(speed * self.random_heading());""",
    )
    run(Scenario(source, 5), tmp_path / "first")
    words = ["--from", tmp_path / "first", "--set=speed=0.5", "--steps=8", "--json"]
    if start == "--import":
        halo("export", tmp_path / "first", "--format", "csv", "--out", tmp_path / "first.csv")
        words[:2] = [source, "--seed=1", "--import", tmp_path / "first.csv", "--from-step=5"]
    plain = halo("reference", *words)
    spread = halo("run", *words, "--nodes=4", "--threads=1", "--dir", run_dir, code=None)
    expect(spread.code == plain.code, f"the reference: {plain.errors}; four nodes: {spread.errors}")
    assert spread.done["digest"] == plain.done["digest"]


def test_cortex_runs_with_a_first_layer_that_is_in_its_range():
    scenario = Scenario("cortex", 2, "scale=0.01 first_layer=100")
    expect_success(halo("reference", *scenario.arguments(), code=None), "outside its plot")
