"""Rules and terms on lanes give what they give for one agent, or fail by name."""

import re
from pathlib import Path

import pytest

from checks import check_equals_reference
from harness import ROOT, Scenario, halo, plugin_for_tests, reference, run

needs_lanes = pytest.mark.skipif(
    "avx2" not in Path("/proc/cpuinfo").read_text(), reason="this processor runs every rule singly"
)


def vines(steps, settings=""):
    return Scenario(plugin_for_tests("vines"), steps, settings)


def check_equals_plain_numbers(model, steps, simd, run_dir):
    scenario = Scenario(plugin_for_tests(model), steps)
    outcome = run(scenario, run_dir, "--simd", simd)
    check_equals_reference(scenario, outcome)
    check_equals_reference(Scenario(plugin_for_tests(model), steps, "is_plain=true"), outcome)


@pytest.mark.parametrize("simd", ["avx2", "avx512"])
def test_each_operation_gives_edge_values_what_plain_numbers_get(simd, run_dir):
    check_equals_plain_numbers("lane_operations", 1, simd, run_dir)


@needs_lanes
def test_those_operations_stay_on_the_lanes(run_dir):
    scenario = Scenario(plugin_for_tests("lane_operations"), 1, "marks_lanes=true")
    assert "on lanes than alone, in the field 'reals'" in run(scenario, run_dir, code=1).errors


@pytest.mark.parametrize("simd", ["avx2", "avx512"])
def test_random_rules_on_rows_of_awkward_sizes(simd, run_dir):
    check_equals_plain_numbers("tangles", 140, simd, run_dir)


@needs_lanes
def test_those_rules_stay_on_the_lanes(run_dir):
    scenario = Scenario(plugin_for_tests("tangles"), 200, "marked_bytes=3")
    errors = run(scenario, run_dir, "--threads", "1", code=1).errors
    assert "on lanes than alone, in the field 'words'" in errors


@pytest.mark.parametrize(
    ("bits", "options"),
    [
        (16, "--simd=avx512"),
        (0, "--simd=avx512 --nodes=2"),
        (26, "--simd=avx2 --threads 3 --block-agents=200"),
        (0, "--simd=avx2"),
        (16, "--simd=scalar"),
    ],
)
def test_links_draws_and_effects_under_masks(bits, options, run_dir):
    scenario = vines(80, f"bits={bits}")
    outcome = run(scenario, run_dir, *options.split())
    check_equals_reference(scenario, outcome)
    last = outcome.events("saved")[-1]["observables"]
    assert last["followed"][-1] > 1000
    assert last["broken"][-1] > 5


@pytest.mark.parametrize(
    "mistake", ["two_draws", "two_draws_in_a_helper", "two_draws_by_index", "rare_change_in_a_helper"]
)
def test_operands_with_effects_have_one_order(mistake, run_dir):
    scenario = vines(60, f"mistake={mistake}")
    check_equals_reference(scenario, run(scenario, run_dir))


def test_a_rule_that_lanes_would_run_otherwise_is_run_singly(run_dir):
    scenario = vines(60, "mistake=loop_until_skipped")
    check_equals_reference(scenario, run(scenario, run_dir))


@pytest.mark.parametrize(
    ("mistake", "place"),
    [("plain_variable", r"vines.cpp:\d+: "), ("plain_flag", ""), ("loop_until_entered", r"vines.cpp:\d+: ")],
)
def test_a_plain_variable_under_a_mask_is_refused_though_no_agent_would_get_there(mistake, place, run_dir):
    errors = run(vines(1, f"mistake={mistake}"), run_dir, code=2).errors
    assert re.search(place + "the rule of Leaf changes a plain variable", errors)


@needs_lanes
@pytest.mark.parametrize(
    ("mistake", "words"),
    [
        ("late_plain_variable", r"step 71: .*vines.cpp:\d+: the rule of Leaf changes a plain variable"),
        ("by_type", r"step 1: agent \w+ \(Leaf\) gets another result on lanes .* the field 'diary'"),
        ("rare_by_type", r"\(Leaf\) gets another result on lanes than alone, in what it observes"),
        ("rare_draw_by_type", r"\(Leaf\) gets another result on lanes .* the field 'diary'"),
        ("term_by_type", "the pair term of Leaf and Leaf gives another result on lanes"),
    ],
)
def test_any_other_difference_fails_the_run(mistake, words, run_dir):
    assert re.search(words, run(vines(80, f"mistake={mistake}"), run_dir, code=1).errors)


@pytest.mark.parametrize(("mistake", "words"), [("throws", "overripe"), ("long_link", "a link has broken")])
def test_a_rule_on_lanes_fails_in_the_step_that_the_reference_does(mistake, words, run_dir):
    scenario = vines(80, f"mistake={mistake}")
    failures = (run(scenario, run_dir, code=1), halo("reference", *scenario.arguments(), code=1))
    first, second = (re.search(rf"step (\d+): agent \w+ \(Leaf\) threw: {words}", f.errors) for f in failures)
    assert first[1] == second[1]


def test_clang_gives_lanes_the_same_bits(run_dir):
    source = Scenario(ROOT / "tests/models/vines.cpp", 30)
    built = run(source, run_dir, env={"HALO_CXX": "clang++"})
    assert built.done["digest"] == reference(vines(30)).done["digest"]


def test_cortex_gives_the_digest_of_its_released_source(run_dir):
    rewritten, released = (Scenario(name, 300, "scale=0.01") for name in ("cortex", "plain_cortex"))
    check_equals_reference(released, run(rewritten, run_dir))


def test_the_model_of_the_guide_runs(tmp_path, run_dir):
    source = tmp_path / "chains.cpp"
    source.write_text(re.search(r"```cpp\n(.*?)```", (ROOT / "docs/lanes.md").read_text(), re.DOTALL)[1])
    scenario = Scenario(source, 120)
    outcome = run(scenario, run_dir)
    check_equals_reference(scenario, outcome)
    assert outcome.done["agents"] > 1000
    assert outcome.events("warning") == []
    assert [
        line for line in outcome.errors.splitlines() if not line.startswith(("All nodes share", "Compiling"))
    ] == []


SPENDERS = """#include <halo/lanes.hpp>
struct Cell { float store = 0; double total = 0; HALO_PRIVATE(store, total) };
struct Spenders {
  void setup(halo::World& world) { world.size = {30, 30, 30}; }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(10000); left > 0; --left) {
      const Cell cell{static_cast<float>(plot.uniform(0, 9))};
      plot.add(cell, plot.random_position());
    }
  }
  void step(halo::lanes::Agents<Cell> auto& self) const {
    self->store += 1e-4F;
    const auto spend = [&] {
      const auto spent = halo::lanes::where(self->store > 9, 5.0F, 0.0F);
      self->store -= spent;
      return spent;
    };
    self->total += 2 * self->store + spend();
  }
};
HALO_MODEL(Spenders, Cell)
"""


def test_an_operand_that_changes_the_other_only_in_a_rare_state_gives_no_wrong_result(tmp_path, run_dir):
    source = tmp_path / "spenders.cpp"
    source.write_text(SPENDERS)
    scenario = Scenario(source, 50)
    check_equals_reference(scenario, run(scenario, run_dir, "--threads", "1"))


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_each_operator_and_call_takes_its_operands_in_one_order(compiler, run_dir):
    scenario, env = Scenario(ROOT / "tests/models/operand_orders.cpp", 4), {"HALO_CXX": compiler}
    expected = halo("reference", *scenario.arguments(), "--json", env=env)
    assert run(scenario, run_dir, env=env).done["digest"] == expected.done["digest"]


# Each has a type of its own, since a compiler complains of a template only once for each type.
MISTAKES = {
    "if (self->f > 0) self.die();": "use self.when",
    "float plain = self->f; self->d = plain;": "for a variable `auto`",
    "self->f = std::sqrt(static_cast<double>(self->d));": "for a cast lanes::convert",
    "self->b = self->b && self.chance(0.5);": "cannot stop early",
    "self->i = self->f;": "only through lanes::convert",
    "self->b = self->i;": "a number is not a condition",
    "self->next = self.id();": "a Link cannot be changed",
    "if (self->next) self.die();": "an id is not a condition",
    "self.give_birth(Dot{});": "give_birth is only for one agent: call it in self.rarely",
}
DOTS = """#include <halo/lanes.hpp>
struct Dot {{ float f; double d; int i; bool b; halo::Link<Dot> next; HALO_PRIVATE(f, d, i, b, next) }};
struct Dots {{
  void setup(halo::World& world) {{ world.size = {{1, 1, 1}}; }}
  void step(halo::lanes::Agents<Dot> auto& self) const {{
{}
  }}
}};
HALO_MODEL(Dots, Dot)
"""


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
@pytest.mark.parametrize("lines", [list(MISTAKES)[:5], list(MISTAKES)[5:]], ids=["numbers", "others"])
def test_what_has_no_meaning_on_lanes_does_not_compile(lines, compiler, tmp_path):
    source = tmp_path / "dots.cpp"
    source.write_text(DOTS.format("\n".join(lines)))
    errors = halo("describe", source, code=2, env={"HALO_CXX": compiler}).errors
    hints = errors.partition("The compiler says")[0]
    for number, line in enumerate(lines, 6):
        assert re.search(rf"dots.cpp:{number}: on lanes, .*{re.escape(MISTAKES[line])}", hints), line


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_a_bare_function_that_is_another_for_one_agent_does_not_compile(compiler, tmp_path):
    """There sqrt(a_float) is computed in double, and abs takes an int."""
    source = tmp_path / "dots.cpp"
    source.write_text(DOTS.format("self->b = sqrt(self->f) >= 1.2F;\nself->b = abs(self->d) > 4.2;"))
    errors = halo("describe", source, code=2, env={"HALO_CXX": compiler}).errors
    assert "dots.cpp:6" in errors and "dots.cpp:7" in errors
