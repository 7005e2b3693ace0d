"""What docs/api.md promises a model's author: its example, the compiler's complaints, and `halo check`."""

import re

import pytest

from checks import check_equals_reference
from harness import ROOT, Scenario, halo, plugin_for_tests, processes_using, reference, run

KIND_TEMPLATE = """
#include <halo/halo.hpp>
struct Secret {{ int word = 0; HALO_PRIVATE(word) }};
struct Forgetful {{ int age = 0, size = 0; HALO_PRIVATE(age) }};
struct Dot {{ {fields} }};
struct Dots {{
  void setup(halo::World& world) {{ world.size = {{8, 8, 8}}; }}
  void step(halo::Self<Dot> self) const {{ {rule} }}
}};
HALO_MODEL(Dots, Dot)
"""


@pytest.mark.parametrize(
    ("fields", "rule", "complaint"),
    [
        ("int age = 0; int size = 0; HALO_PRIVATE(age)", "", "list every field once"),
        ("int age = 0; HALO_VISIBLE(age) HALO_PRIVATE(age)", "", "list every field once"),
        ("int ages[3]; HALO_PRIVATE(ages)", "", "std::array instead of a C array"),
        ("std::vector<int> ages; HALO_PRIVATE(ages)", "", "must be a plain struct"),
        ("int* age = nullptr; HALO_PRIVATE(age)", "", "a field must be a number"),
        ("Secret part; HALO_VISIBLE(part)", "", "needs a HALO_VISIBLE of its own"),
        ("Forgetful part; HALO_PRIVATE(part)", "", "list every field once"),
        ("int age = 0; HALO_PRIVATE(age)", "self->age = self.neighbours()[0]->age;", "no member named"),
        ("int age = 0; HALO_VISIBLE(age)", "self.neighbours()[0]->age = 1;", "read-only|const-qualified"),
    ],
)
def test_a_kind_that_breaks_the_rules_does_not_compile(fields, rule, complaint, tmp_path):
    source = tmp_path / "dots.cpp"
    source.write_text(KIND_TEMPLATE.format(fields=fields, rule=rule))
    assert re.search(complaint, halo("describe", source, code=2).errors)


def test_the_example_in_the_guide_lives_and_passes_the_check(tmp_path):
    source = tmp_path / "pond.cpp"
    source.write_text(re.search(r"```cpp\n(.*?)```", (ROOT / "docs/api.md").read_text(), re.DOTALL)[1])
    (state,) = halo("reference", source, "--seed", 1, "--steps", 100, "--json").events("state")
    assert sum(row["births"] for row in state["ledger"]) > 0
    assert sum(row["deaths"] for row in state["ledger"]) > 0
    assert halo("check", source).output.count("equals the reference") == 5


def test_check_finds_the_step_in_which_a_static_variable_matters(tmp_path):
    checked = halo("check", plugin_for_tests("impure"), "--steps", 5, code=1, env={"TMPDIR": str(tmp_path)})
    assert "first differs from the reference in step 3" in checked.output
    assert "static" in checked.errors
    assert not list(tmp_path.iterdir())
    assert not processes_using(tmp_path)


def test_check_asks_for_a_smaller_case():
    assert "--set" in halo("check", "spheres", code=2).errors


@pytest.mark.parametrize("start", ["lattice", "places", "numbered"])
def test_each_way_to_populate_makes_every_agent_once(start, run_dir):
    scenario = Scenario(plugin_for_tests("settlers"), 3, f"start={start}", seed=77)
    check_equals_reference(scenario, run(scenario, run_dir, "--nodes=3", "--block-agents=100"))
    (state,) = reference(scenario).events("state")
    assert [row["agents"] for row in state["ledger"]] == [1728, 2 * 1728, 2 * 1728]
    first = {name: series[0] for name, series in state["observables"].items()}
    assert first["total"] == sum(number**2 for number in range(1728))
    assert first["seed"] == 77
    if start == "lattice":
        assert first["fewest"] == first["most"] == 6, "the radius includes the lattice's spacing"


@pytest.mark.parametrize(
    ("density", "options"),
    [
        pytest.param(6, "--nodes=3 --simd=avx512 --block-agents=400", marks=pytest.mark.smoke),
        (25, "--simd=avx512"),
        (0.5, "--simd=avx512 --threads 2 --block-agents=50"),
        (6, "--nodes=2 --simd=avx2"),
        (6, "--simd=scalar --block-agents=400"),
    ],
)
def test_questions_that_need_no_order_have_the_references_answers(density, options, run_dir):
    scenario = Scenario(plugin_for_tests("curious"), 6, f"density={density}")
    check_equals_reference(scenario, run(scenario, run_dir, *options.split()))


def test_clang_spares_the_sort_without_changing_an_answer(run_dir):
    done = run(Scenario(ROOT / "tests/models/curious.cpp", 6), run_dir, env={"HALO_CXX": "clang++"}).done
    assert done["digest"] == reference(Scenario(plugin_for_tests("curious"), 6)).done["digest"]
