"""However a model's code fails, and in whichever of its functions, the message says where."""

import re

import pytest

from harness import Scenario, halo, run
from small_model import scattered, write_model

PLACE = r"\([\d.]+, [\d.]+, [\d.]+\)"
SITES = {
    "initial": rf"grid 'g': initial{PLACE}",
    "source": rf"grid 'g': source{PLACE}",
    "change": rf"step 3: the change of grid 'g' at {PLACE}",
    "fixed": rf"substance 's': fixed{PLACE}",
    "law": rf"step 1: in the voxel at {PLACE}, reaction 'r': law\(.*\)",
    "add": r"step 3: adding agents threw in plot \d+",
    "populate": r"step 0: populate threw in plot \d+",
}
THROWS_TEXT, THROWS_EXCEPTION, EXITS = range(3)


@pytest.fixture(scope="module")
def failing(tmp_path_factory):
    names = [*SITES, "rule"]
    members = """int where = 0, how = 0;
        void parameters(halo::Parameters& p) { p.add("where", where, {}, ""); p.add("how", how, {}, ""); }
        double fail(Site site) const {
          if (site != where) return 0;
          if (how == 0) throw "oops";
          if (how == 1) throw std::runtime_error("oops");
          std::exit(0);
        }"""
    setup = """using halo::Vec3;
        const auto g = world.grid({.name = "g", .voxels = 4,
                                   .initial = [this](Vec3) { return fail(in_initial); },
                                   .source = [this](Vec3) { return fail(in_source); }});
        world.change_grid(halo::at_step(2), g, {{}, world.size},
                          [this](double, Vec3) { return fail(in_change); });
        const auto s = world.substance({.name = "s", .voxels = 4, .diffusion = 1,
                                        .initial = [](Vec3) { return 1.0; },
                                        .fixed = [this](Vec3) {
                                          fail(in_fixed);
                                          return std::optional<double>();
                                        }});
        world.reaction({.name = "r", .reactants = {s},
                        .law = [this](std::span<const double>) { return fail(in_law); }});
        world.add_agents(halo::at_step(2), {{}, world.size}, [this](halo::Plot&) { fail(in_add); });"""
    source = write_model(
        tmp_path_factory.mktemp("model"),
        head=f"#include <cstdlib>\nenum Site {{ {', '.join('in_' + name for name in names)} }};",
        members=members,
        setup=setup,
        populate="fail(in_populate);" + scattered(200),
        rule="if (self.step() == 2) fail(in_rule);",
    )
    return lambda site, how: Scenario(source, 4, f"where={names.index(site)} how={how}")


def messages_of(scenario, run_dir):
    return run(scenario, run_dir, code=1).errors, halo("reference", *scenario.arguments(), code=1).errors


@pytest.mark.parametrize("site", SITES)
def test_what_is_no_exception_is_placed_like_one(site, failing, run_dir):
    for errors in messages_of(failing(site, THROWS_TEXT), run_dir):
        assert re.search(SITES[site] + ".*something that is not a std::exception", errors), errors


def test_a_law_that_throws_is_named_with_its_step_and_voxel(failing, run_dir):
    for errors in messages_of(failing("law", THROWS_EXCEPTION), run_dir):
        assert re.search(SITES["law"] + " threw: oops", errors), errors


@pytest.mark.parametrize(("site", "words"), [("rule", r"agent \w+ \(Cell\)"), ("change", "grid 'g'")])
def test_a_call_of_exit_is_named_as_that(site, words, failing, run_dir):
    for errors in messages_of(failing(site, EXITS), run_dir):
        assert re.search(rf"step 3: .*{words} at .* called exit", errors), errors
        assert "memory" not in errors
