"""What a model's author sees of a mistake: halo's hints, what the model prints, and the line of a crash."""

import re

import pytest

from harness import ROOT, Scenario, halo, reference, run
from small_model import write_model

CHATTY = ROOT / "tests" / "models" / "chatty.cpp"
TEMPLATE = """#include <halo/halo.hpp>
struct Dot {{
  double v = 0.5;  // not a field: comment;
  std::array<int, 2> secret{{}};
  double twice() const {{ return 2 * v; }}
  {field}
  HALO_VISIBLE(v)
  HALO_PRIVATE(secret)
}};
struct Dots {{
  void setup(halo::World& world) {{ world.add_term(world.pair_sum({{}}), {term}); }}
  void step(halo::Self<Dot> self) const {{ {rule} }}
}};
HALO_MODEL(Dots, Dot)
"""
SOUND = {"field": "", "rule": "", "term": "[](const halo::Pair<Dot>& p) { return p.distance; }"}
MISTAKES = {
    "dot": ({"rule": "self.v += 1;"}, "12: write self->v, not self.v."),
    "neighbour": ({"rule": "for (auto o : self.neighbours()) self->v += o.v;"}, "12: write o->v, not o.v."),
    "arrow": (
        {"rule": "self->position();"},
        "12: if position is one of halo's functions, write self.position(",
    ),
    "private": ({"rule": "self.neighbours()[0]->secret;"}, "12: others can read 'secret' only if"),
    "unlisted": ({"field": "float age = 0, mass{1};"}, "2: Dot does not list 'age', 'mass'. Put"),
    "auto": ({"term": "[](auto& p) { return p.distance; }"}, "11: a pair term must be a lambda of one"),
    "copy": ({"term": "[](halo::Pair<Dot> p) { return p.distance; }"}, "11: a pair term must be a lambda of"),
    "struct": ({"term": "[](const halo::Pair<Dot>& p) { return p.other; }"}, "11: a pair term must return a"),
    "void": ({"term": "[](const halo::Pair<Dot>&) {}"}, "11: a pair term must return a"),
    "mixed": (
        {"term": "[](const halo::Pair<Dot>& p) { if (p.distance > 1) return 0; return p.offset; }"},
        "11: each `return` of a lambda",
    ),
}
COMPILERS = ["g++", pytest.param("clang++", marks=pytest.mark.long)]


def errors_of(mistake, compiler, folder):
    source = folder / "dots.cpp"
    source.write_text(TEMPLATE.format(**SOUND | mistake))
    return halo(
        "describe", source, env={"HALO_CXX": compiler, "LC_ALL": "C.UTF-8"}, code=2
    ).errors.splitlines()


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("name", MISTAKES)
def test_the_hint_comes_before_the_compilers_words(name, compiler, tmp_path):
    mistake, hint = MISTAKES[name]
    lines = errors_of(mistake, compiler, tmp_path)
    assert lines[1].startswith(f"{tmp_path}/dots.cpp:{hint}")
    assert lines[2:4] == ["", "The compiler says:"]
    assert any("error: " in line for line in lines[4:])
    assert len(lines) < 40


def test_a_misspelt_function_gets_no_false_hint(tmp_path):
    assert "The compiler says:" not in errors_of({"rule": "self.mve_by({});"}, "g++", tmp_path)


def printed(outcome):
    return [(event["step"], event["source"], event["text"]) for event in outcome.events("print")]


def line_of(marker):
    (number,) = (n for n, line in enumerate(CHATTY.read_text().splitlines(), 1) if line.endswith(marker))
    return f"{CHATTY}:{number}"


@pytest.mark.smoke
def test_what_is_printed_comes_with_its_agent_and_step(run_dir):
    scenario = Scenario(CHATTY, 3, "talk=one")
    outcome = run(scenario, run_dir, "--nodes", 3, "--threads", 2)
    lines = printed(outcome)
    agent = lines[-1][1]
    assert re.fullmatch(r"agent [0-9a-f]{32} \(Walker\)", agent)
    assert agent.split()[1] in lines[-1][2]
    expected = [(0, "setup", "setting up"), (0, "plot 0", "adding the speaker")]
    for step in (1, 2, 3):
        words = [f"age {step}, in two parts", "again", "again", "by cout", "by cerr", "x" * 500 + " [...]"]
        expected += [(step, agent, text) for text in (*words, f"{agent.split()[1]} has no newline")]
    assert sorted(lines, key=lambda line: line[0]) == expected
    assert printed(reference(scenario)) == expected
    assert outcome.events()[-1]["event"] == "done"
    assert outcome.done["digest"] == reference(Scenario(CHATTY, 3)).done["digest"]

    for_people = halo("reference", *scenario.arguments())
    assert f"[step 2, {agent}] by cout\n" in for_people.errors
    assert "cout" not in for_people.output


def test_printing_is_bounded_on_the_screen_and_in_the_logs(run_dir):
    lines = printed(run(Scenario(CHATTY, 200, "talk=all"), run_dir, "--nodes", 2, "--threads", 2))
    steps = [step for step, source, _ in lines if source.startswith("agent")]
    assert len(steps) == 1000
    assert max(map(steps.count, steps)) == 20
    assert [text for _, source, text in lines if source == "halo"] == [
        "only 20 lines of a step are shown; let fewer agents print",
        "only the first 1000 lines are shown",
    ]
    for log in (run_dir / "logs").iterdir():
        assert log.read_text().count("[step ") == 1002


def test_steps_that_are_computed_again_print_once(run_dir):
    """The crash is tried twice, each time from step 0. What was printed just before it is not lost."""
    outcome = run(
        Scenario(CHATTY, 9, "talk=one crash=null"), run_dir, "--nodes", 2, "--save-every", 0, code=1
    )
    assert sum(log.read_text().count("age 4,") for log in (run_dir / "logs").iterdir()) == 2
    assert [step for step, _, text in printed(outcome) if text.startswith("age")] == [1, 2, 3, 4, 5]


def test_each_run_on_a_cluster_prints_in_the_nodes_logs(make_cluster):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    for scenario in (Scenario(CHATTY, 60, "talk=all"), Scenario(CHATTY, 2, "talk=one")):
        cluster.submit(scenario)
        cluster.watch().finish()
    logs = "".join(log.read_text() for log in cluster.folder.rglob("*.log"))
    assert re.search(r"^\[step 2, agent \w+ \(Walker\)\] age 2, in two parts$", logs, re.MULTILINE)


CRASHES = {
    "null": ("Segmentation fault", ["// reads null", "// calls for null"]),
    "divide": ("Floating point exception", ["// divides"]),
    "library": ("Segmentation fault", ["// crashes in libc"]),
    "abort": ("Aborted", ["// aborts"]),
    "recursion": ("Segmentation fault", None),
    "smash": ("Segmentation fault", ["// has smashed"]),
}


def check_names_the_line(crash, errors):
    cause, markers = CRASHES[crash]
    place = ".*" if crash == "smash" else "1, 2, 3"  # the reference keeps the position on the stack
    assert re.search(rf"step 5: agent \w+ \(Walker\) at \({place}\) crashed \({cause}\)", errors), errors
    if markers:
        assert f"({cause}) at {', called from '.join(map(line_of, markers))}" in errors
        assert "include/halo" not in errors
    elif crash == "recursion":
        assert line_of("// recurses") in errors


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("crash", CRASHES)
def test_a_crash_names_the_models_line(crash, compiler, run_dir):
    scenario, env = Scenario(CHATTY, 9, f"crash={crash}"), {"HALO_CXX": compiler}
    check_names_the_line(crash, run(scenario, run_dir, "--threads", 2, env=env, code=1).errors)
    alone = halo("reference", *scenario.arguments(), env=env, code=None, prefix=("prlimit", "--core=0"))
    assert alone.code == 1
    check_names_the_line(crash, alone.errors)


def test_a_crash_in_setup_names_its_line():
    outcome = halo("describe", CHATTY, "--set=crash=setup", code=1, prefix=("prlimit", "--core=0"))
    assert f"setup crashed (Segmentation fault) at {line_of('// crashes in setup')}" in outcome.errors


OTHER_CRASHES = {
    "global": ("a destructor", {"head": "struct Audit { ~Audit() { __builtin_trap(); } } audit;"}),
    "model": ("a destructor", {"members": "~Cells() { __builtin_trap(); }"}),
    "thread of setup": (
        "a thread",
        {"head": "#include <thread>", "setup": "std::thread(std::abort).join();"},
    ),
    "thread of rule": ("a thread", {"head": "#include <thread>", "rule": "std::thread(std::abort).join();"}),
}


@pytest.mark.parametrize("where", OTHER_CRASHES)
def test_a_crash_in_another_part_of_a_model_is_an_error_too(where, tmp_path):
    part, code = OTHER_CRASHES[where]
    words = Scenario(write_model(tmp_path, **code), 1).arguments()
    assert (
        f"{part} of the model crashed"
        in halo("reference", *words, code=1, prefix=("prlimit", "--core=0")).errors
    )


def test_a_rule_that_does_not_return_names_its_line(run_dir):
    errors = run(Scenario(CHATTY, 9, "crash=loop"), run_dir, "--rule-timeout", 1, code=1).errors
    assert f"it was at {line_of('// loops')}" in errors


def test_line_tables_do_not_make_two_builds_of_a_source_differ(tmp_path):
    """Or else a finished run would not be known for the same."""
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        halo("compile", CHATTY, "--out", "model.so", cwd=tmp_path / name, env={"HALO_CACHE": "cache"})
    assert (tmp_path / "a/model.so").read_bytes() == (tmp_path / "b/model.so").read_bytes()


@pytest.mark.parametrize("part", ["setup", "rule"])
def test_a_model_that_ends_the_process_is_no_success(part, run_dir, tmp_path):
    scenario = Scenario(write_model(tmp_path, head="#include <cstdlib>", **{part: "std::exit(0);"}), 1)
    assert "the model called exit" in halo("reference", *scenario.arguments(), code=1).errors
    run(scenario, run_dir, code=1)


@pytest.mark.parametrize("call", ["_exit", "_Exit"])
def test_a_model_that_could_end_the_process_unseen_is_refused(call, tmp_path):
    source = write_model(tmp_path, head="#include <cstdlib>\n#include <unistd.h>", rule=f"{call}(0);")
    assert f"it uses {call}, which" in halo("reference", *Scenario(source, 1).arguments(), code=2).errors
