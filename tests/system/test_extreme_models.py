"""Models that keep every rule of the documents, and come near the edges of the engine. Each must run."""

from pathlib import Path

import pytest

from checks import check_equals_reference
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


def metered_model(folder):
    return write_model(
        folder,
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


@pytest.mark.parametrize("start", ["--from", "--import"])
def test_a_branch_that_shortens_the_longest_move_keeps_its_meters_on_any_nodes(start, run_dir, tmp_path):
    source = metered_model(tmp_path)
    run(Scenario(source, 5), tmp_path / "first")
    words = ["--from", tmp_path / "first", "--set=speed=0.5", "--steps=8", "--json"]
    if start == "--import":
        halo("export", tmp_path / "first", "--format", "csv", "--out", tmp_path / "first.csv")
        words[:2] = [source, "--seed=1", "--import", tmp_path / "first.csv", "--from-step=5"]
    plain = halo("reference", *words)
    spread = halo("run", *words, "--nodes=4", "--threads=1", "--dir", run_dir, code=None)
    expect(spread.code == plain.code, f"the reference: {plain.errors}; four nodes: {spread.errors}")
    assert spread.done["digest"] == plain.done["digest"]


def test_an_import_with_no_provenance_and_distant_meters_fares_the_same_on_any_nodes(run_dir, tmp_path):
    source = metered_model(tmp_path)
    run(Scenario(source, 5), tmp_path / "first")
    halo("export", tmp_path / "first", "--format", "csv", "--out", tmp_path / "first.csv")
    (tmp_path / "first.provenance.json").unlink()
    words = [source, "--seed=1", "--import", tmp_path / "first.csv", "--from-step=5", "--as-is"]
    words += ["--set=speed=0.5", "--steps=8", "--json"]
    plain = halo("reference", *words, code=None)
    spread = halo("run", *words, "--nodes=4", "--threads=1", "--dir", run_dir, code=None)
    assert spread.code == 0 or "meter" in spread.errors, spread.errors
    expect(spread.code == plain.code, f"the reference: {plain.errors}; four nodes: {spread.errors}")
    if plain.code == 0:
        assert spread.done["digest"] == plain.done["digest"]


@pytest.mark.parametrize(("column", "value", "code"), [("x", "1.5", 0), ("meter.place.x", "-7", 2)])
def test_an_edited_export_with_meters_fares_the_same_on_any_nodes(column, value, code, run_dir, tmp_path):
    source, file = metered_model(tmp_path), tmp_path / "first.csv"
    run(Scenario(source, 5, "speed=0.5"), tmp_path / "first")
    halo("export", tmp_path / "first", "--format", "csv", "--out", file)
    head, *rows = (line.split(",") for line in file.read_text().splitlines())
    for row in rows:
        row[head.index(column)] = value
    file.write_text("".join(",".join(row) + "\n" for row in [head, *rows]))
    words = [source, "--seed=1", "--import", file, "--from-step=5", "--set=speed=0.5", "--steps=8", "--json"]
    plain = halo("reference", *words, code=code)
    spread = halo("run", *words, "--nodes=4", "--threads=1", "--dir", run_dir, code=code)
    if code == 0:
        assert spread.done["digest"] == plain.done["digest"]
    else:
        assert "'meter.place' of agent" in spread.errors


def first_voxel(run_dir, folder):
    halo("export", run_dir, "--format", "csv", "--out", folder / "last.csv")
    return float((folder / "last.grids.csv").read_text().splitlines()[1].split(",")[-1])


def test_a_steady_chamber_with_very_weak_sinks_is_emptied(run_dir, tmp_path):
    """Left of the wall nothing is supplied, so the steady state there is 0, however slow the sinks."""
    source = write_model(
        tmp_path,
        members="halo::Substance drug;",
        setup="""world.size = {20, 20, 0};
            drug = world.substance({
                .name = "drug", .voxels = {20, 20, 1}, .diffusion = 1, .steady = true,
                .faces = {{halo::Face::x_high, halo::GridWall::fixed, 1.0}},
                .initial = [](halo::Vec3) { return 1.0; },
                .relative_diffusion = [](halo::Vec3 at) { return int(at.x) == 10 ? 0.0 : 1.0; }});""",
        populate="if (plot.contains({5.5, 5.5, 0})) plot.add(Cell{}, {5.5, 5.5, 0});",
        rule="self.consume(drug, 1e-12);",
    )
    expect_success(run(Scenario(source, 1), run_dir, code=None), "the solver found no answer")
    assert abs(first_voxel(run_dir, tmp_path)) <= 0.01


@pytest.mark.parametrize(
    ("length", "wall", "decay", "is_fixed", "answer"),
    [(20, 0.0, 1e-16, "true", 0.0), (2000, 2e-12, 0.0, "false", 0.5)],
    ids=["faint decay behind a fixed wall", "faint leak from a long chamber"],
)
def test_a_steady_chamber_is_within_the_tolerance_or_fails(
    length, wall, decay, is_fixed, answer, run_dir, tmp_path
):
    """The chamber starts at 1. The tolerance is 1% of the largest value, which is the 0.5 outside."""
    source = write_model(
        tmp_path,
        members="halo::Substance drug;",
        setup=f"""world.size = {{{length}, 4, 0}};
            world.longest_move = 0;
            constexpr int wall = {length} - 10;
            halo::SubstanceSettings settings{{
                .name = "drug", .voxels = {{{length}, 4, 1}}, .diffusion = 1,
                .decay = {decay}, .steady = true}};
            settings.faces = {{{{halo::Face::x_high, halo::GridWall::fixed, 0.5}}}};
            settings.initial = [](halo::Vec3 at) {{ return at.x < wall ? 1.0 : 0.3; }};
            settings.relative_diffusion = [](halo::Vec3 at) {{ return int(at.x) == wall ? {wall} : 1.0; }};
            if ({is_fixed}) {{
              settings.fixed = [](halo::Vec3 at) {{
                return int(at.x) == wall ? std::optional(0.5) : std::nullopt;
              }};
            }}
            drug = world.substance(settings);""",
        populate=scattered(1),
        rule="",
    )
    outcome = run(Scenario(source, 1), run_dir, code=None)
    if outcome.code != 0:
        assert "the solver found no answer" in outcome.errors
        return
    level = first_voxel(run_dir, tmp_path)
    expect(abs(level - answer) <= 0.005, f"the chamber is at {level}, and should be at {answer}")


def faint_leak(voxels: int, tmp_path: Path) -> Path:
    return write_model(
        tmp_path,
        members="halo::Substance drug;",
        setup=f"""drug = world.substance({{
                .name = "drug", .voxels = {voxels}, .diffusion = 1, .steady = true,
                .faces = {{{{halo::Face::x_high, halo::GridWall::fixed, 0.5}}}},
                .relative_diffusion = [](halo::Vec3 at) {{ return int(at.x) == 10 ? 1e-15 : 1.0; }}}});""",
    )


@pytest.mark.parametrize("voxels", [64, 130])
def test_a_faint_leak_is_solved_on_a_large_grid_too(voxels: int, run_dir: Path, tmp_path: Path) -> None:
    source = faint_leak(voxels, tmp_path)
    expect_success(run(Scenario(source, 1), run_dir, code=None), "too many voxels to be solved directly")
    assert abs(first_voxel(run_dir, tmp_path) - 0.5) <= 0.005


def test_a_direct_solution_keeps_to_the_memory_limit(run_dir: Path, tmp_path: Path) -> None:
    outcome = run(Scenario(faint_leak(110, tmp_path), 1), run_dir, "--memory-limit=1GiB", code=1)
    assert "needs more than its" in outcome.errors


def test_cortex_runs_with_a_first_layer_that_is_in_its_range():
    scenario = Scenario("cortex", 2, "scale=0.01 first_layer=100")
    expect_success(halo("reference", *scenario.arguments(), code=None), "outside its plot")


def test_a_huge_radius_widens_neither_moves_nor_the_world(tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        members="halo::Grid food;",
        setup='world.radius = 1e30; food = world.grid({.name = "food"});',
        rule="self.secrete(food, self.concentration(food) + self.neighbours().size());"
        "self.move_by({self.step() < 3 ? 1.0 : 5.0, 0, 0});",
    )
    scenario = Scenario(source, 3)
    check_equals_reference(scenario, run(scenario, tmp_path / "sound", "--nodes", 3))
    assert "longest_move" in run(Scenario(source, 4), tmp_path / "far", code=1).errors


def test_a_tiny_range_finds_agents_on_the_same_point(run_dir: Path, tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        members="halo::PairSum same; halo::Observable mates;",
        setup="""world.fixed_point_bits = 8; same = world.pair_sum({}); mates = world.sum("mates");
            world.add_term(same, [](const halo::Pair<Cell, Cell, float>&) { return 1.0F; }, 1e-30);""",
        populate="for (auto site : plot.lattice({.spacing = 2}))"
        "for (Cell one : {Cell{}, Cell{}}) plot.add(one, site.position);",
        rule="self.observe(mates, self.sum(same).number);",
    )
    assert run(Scenario(source, 1), run_dir).events("saved")[-1]["observables"] == {"mates": [2000]}


def test_a_point_on_a_far_wall_has_a_plot_unless_the_wall_is_periodic(tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        setup="world.walls = {halo::Wall::closed, halo::Wall::absorbing, halo::Wall::periodic};",
        populate="for (double x : {0, 20}) for (double y : {0, 20}) for (double z : {0, 20})"
        "if (plot.contains({x, y, z})) plot.add(Cell{}, {x, y, z});",
        rule="",
    )
    assert reference(Scenario(source, 1)).done["agents"] == 4
