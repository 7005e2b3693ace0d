"""Mistakes that would give a wrong answer in silence: each must be an error or a warning."""

import re

import pytest

from checks import check_equals_reference
from harness import ROOT, Scenario, halo, plugin_for_tests, reference, run

TEMPLATE = """
#include <halo/halo.hpp>
#include "gain.hpp"
struct Dot {{
  double value = 0.5;
  HALO_VISIBLE(value)
}};
struct Dots {{
  void setup(halo::World& world) {{ world.size = {{8, 8, 8}}; }}
  void {populate}(halo::Plot& plot) const {{ plot.add(Dot{{}}, plot.random_position()); }}
  void step(halo::Self<Dot> self) const {{ {rule} }}
}};
HALO_MODEL(Dots, Dot)
"""


def write_model(folder, rule="self->value += gain;", populate="populate"):
    (folder / "gain.hpp").write_text("constexpr double gain = 1;")
    (folder / "dots.cpp").write_text(TEMPLATE.format(rule=rule, populate=populate))
    return Scenario(folder / "dots.cpp", 4)


def warnings_of(outcome):
    """Each warning is an event, and is on standard error too."""
    texts = [event["text"] for event in outcome.events("warning")]
    assert outcome.errors.count("Warning: ") == len(texts)
    return texts


@pytest.mark.parametrize("document", ["docs/cpp.md", "share/halo/starter.cpp"])
def test_the_models_that_users_copy_agree_between_compilers_and_draw_no_warning(document, tmp_path):
    text = (ROOT / document).read_text()
    block = re.search(r"```cpp outbreak.cpp\n(.*?)```", text, re.DOTALL)
    source = tmp_path / "model.cpp"
    source.write_text(block[1] if block else text)
    arguments = ["reference", source, "--seed=1", "--steps=30", "--json"]
    first, second = (halo(*arguments, env={"HALO_CXX": compiler}) for compiler in ("g++", "clang++"))
    assert first.done["digest"] == second.done["digest"]
    assert first.errors == second.errors == ""


def test_check_finds_a_model_that_compilers_differ_on(tmp_path):
    rule = "if (self.step() == 2) self->value = __GNUC__;"
    checked = halo("check", write_model(tmp_path, rule).model, "--steps=4", code=1)
    assert checked.output.count("equals the reference") == 4
    assert re.search(r"built with \S+ +first differs from the reference in step 3", checked.output)
    assert "depend on the compiler" in checked.errors


def test_an_edited_model_is_never_taken_for_the_one_that_ran(tmp_path, run_dir):
    scenario = write_model(tmp_path)
    run(scenario, run_dir)
    assert "halo resume" in run(scenario, run_dir, code=2).errors
    assert warnings_of(halo("resume", run_dir, "--steps=5", "--json")) == []
    refused = run(Scenario(scenario.model, 4, seed=2), run_dir, code=2).errors
    assert "another seed" in refused
    assert "halo resume" not in refused

    (tmp_path / "gain.hpp").write_text("constexpr double gain = 2;")
    refused = run(scenario, run_dir, code=2).errors
    assert "another model" in refused
    assert "halo resume" not in refused
    assert re.search(
        r"gain.hpp changed .* --stored-model", halo("resume", run_dir, "--steps=6", code=2).errors
    )


def test_nobody_is_advised_to_resume_a_run_that_will_fail_again(run_dir):
    scenario = Scenario(plugin_for_tests("faulty"), 20, "fault=throw")
    run(scenario, run_dir, code=1)
    for refused in (run(scenario, run_dir, code=2), halo("drain", "node0", "--cluster", run_dir, code=None)):
        assert "the walker tripped" in refused.errors
        assert "halo resume" not in refused.errors
    (warning,) = warnings_of(halo("resume", run_dir, "--json", code=1))
    assert "has failed before" in warning


@pytest.mark.parametrize(
    ("slip", "words"),
    [
        ("index", "neighbour 0 of a list of 0"),
        ("first", "neighbour 0 of a list of 0"),
        ("find", "not found"),
        ("message", "message that is not there"),
        ("pick", "pick(0)"),
        ("large_term", "largest_term"),
        ("nan_term", "NaN"),
        ("throwing_term", "threw"),
    ],
)
def test_asking_for_what_is_not_there_names_the_agent_and_the_step(slip, words, run_dir):
    scenario = Scenario(plugin_for_tests("careless"), 10, f"slip={slip}")
    expected = halo("reference", *scenario.arguments(), code=1).errors
    complaint = re.search(r"step 7: agent [0-9a-f]{32} \(Walker\) threw: (.*)", expected)
    assert words in complaint[1]
    nodes = 3 if slip in ("index", "large_term") else 1
    failed = run(scenario, run_dir, "--nodes", nodes, "--block-agents=200", code=1)
    assert complaint[0] in failed.errors
    assert not failed.events("recovery")


@pytest.mark.parametrize("slip", ["large_term", "throwing_term"])
def test_a_bad_term_that_no_rule_reads_is_no_error(slip, run_dir):
    scenario = Scenario(plugin_for_tests("careless"), 10, f"slip={slip} reads_sum=false")
    check_equals_reference(scenario, run(scenario, run_dir, "--nodes=2", "--block-agents=200"))


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_the_compilers_warnings_are_shown_every_time(compiler, tmp_path):
    scenario = write_model(tmp_path, "double speed; self.move_by({speed * gain, 0, 0});")
    for _ in range(2):  # the second time, the plug-in comes from the cache
        outcome = halo(
            "reference", scenario.model, "--seed=1", "--steps=0", "--json", env={"HALO_CXX": compiler}
        )
        (warning,) = warnings_of(outcome)
        assert re.search(r"dots.cpp:11:.*speed.*uninitialized", warning)


def test_a_first_state_with_no_agents_is_warned_of(tmp_path, run_dir):
    scenario = write_model(tmp_path, populate="popluate")
    no_steps = Scenario(scenario.model, 0)
    for outcome in (reference(scenario, 1), reference(no_steps), run(scenario, run_dir, "--save-every=1")):
        (warning,) = warnings_of(outcome)
        assert "no agents" in warning
