"""What `setup` stores stays where it is, is read-only, and means what its C++ says."""

from pathlib import Path

import pytest

from harness import Scenario, halo, run
from small_model import write_model

CHANGED = "changed what all agents share"
PAIR = "const halo::Pair<Cell>&"

# Each case is a part of `setup`, and a rule that sets `value`. One model has all, and is compiled once.
GIVE_SIX = [
    (
        'food = world.grid({.name = "food", .initial = [&](halo::Vec3) { return world.size.x - 14; }});',
        "value = self.concentration(food);",
    ),
    (f"world.add_term(sum, [&]({PAIR}) {{ return 6 * world.radius; }});", "value = mean(self);"),
    (
        f"world.add_term(sum, [six = std::make_shared<int>(6)]({PAIR}) {{ return *six; }});",
        "value = mean(self);",
    ),
    (
        f"world.add_term(sum, [six = 6 * world.radius]({PAIR}) {{ static double x = six; return x; }});",
        "value = mean(self);",
    ),
    (f"world.add_term(sum, []({PAIR}) {{ return 1; }}, 0);", "value = 6 + self.sum(sum).number;"),
    ("", "value = 5 + listed->list.size();"),
    ("", "static double t[4]; static const bool filled = (t[1] = halo::exp(0) * 6); value = t[filled];"),
    ("", "static const auto& t = std::vector{6.0}; static const std::list l{t[0]}; value = l.back();"),
    ("", "value = 6 + regrown(1 + self.pick(40));"),
]
FAIL = [
    ("world.add_term(sum, Counting{});", "value = mean(self);", CHANGED),
    (
        "world.extent<Cell>([](auto&) { return 1; });"
        "world.add_term(sum, Counting{}, halo::in_contact_within(1));",
        "value = mean(self);",
        CHANGED,
    ),
    (
        f"world.add_term(sum, [&]({PAIR}) {{ return ++world.plot_side > 0; }});",
        "value = mean(self);",
        CHANGED,
    ),
    ("pooled.resize(9);", "value = ++pooled[3];", CHANGED),
    ("copied = strdup(world.kinds[0].name.c_str());", "value = ++copied[1];", CHANGED),
    ("", "static const int index = ++counter; value = index;", CHANGED),
    ("", "static const int index = names.emplace_back(names.size()); value = index;", CHANGED),
    ("", "static const double drawn = generator(); value = drawn;", CHANGED),
    ("pooled.resize(9);", "static const int index = ++pooled[3]; value = index;", CHANGED),
    (
        f"double local = world.radius; world.add_term(sum, [&]({PAIR}) {{ return local; }});",
        "value = mean(self);",
        "used a local variable of setup",
    ),
]


@pytest.fixture(scope="module", params=["g++", "clang++"])
def plugin(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    def chosen(part: int) -> str:
        return "".join(f"\nif (which == {n}) {{ {case[part]} }}" for n, case in enumerate([*GIVE_SIX, *FAIL]))

    folder = tmp_path_factory.mktemp("state")
    source = write_model(
        folder,
        head="""#include <list>
            #include <memory_resource>
            #include <random>
            int counter = 0;
            std::vector<int> names;
            std::mt19937 generator(7);
            struct Counting {
              mutable int calls = 0;
              int operator()(const halo::Pair<struct Cell>&) const { return ++calls % 2; }
            };
            int regrown(size_t count) {
              auto* block = static_cast<volatile char*>(std::malloc(count));
              block = static_cast<char*>(std::realloc(const_cast<char*>(block), 9 * count));
              int total = 0;
              for (size_t i = 0; i < 9 * count; ++i) { total += block[i]; block[i] = 1; }
              std::free(const_cast<char*>(block));
              return total;
            }""",
        fields="float size = 1; HALO_VISIBLE(size)",
        members="""int which = 0; halo::Grid food; halo::PairSum sum; halo::Observable wrong;
            mutable std::pmr::vector<int> pooled; char* copied = nullptr; halo::Parameters* listed = nullptr;
            void parameters(int) {}
            void parameters(halo::Parameters& list) { list.add("which", which, {0, 99}, ""); listed = &list; }
            void populate(halo::Plot&, int) const {}
            double mean(halo::Self<Cell> self) const {
              const halo::Sum terms = self.sum(sum);
              return terms.count == 0 ? 6 : terms.number / terms.count;
            }""",
        setup='wrong = world.count("wrong"); sum = world.pair_sum({.largest_term = 8});' + chosen(0),
        rule="double value = 0;" + chosen(1) + "\nif (value != 6) self.observe(wrong);",
    )
    halo("compile", source, "--out", folder / "state.so", env={"HALO_CXX": request.param})
    return folder / "state.so"


def test_what_setup_stores_can_be_read_and_not_changed(plugin: Path, tmp_path: Path) -> None:
    for number, case in enumerate(GIVE_SIX):
        scenario = Scenario(plugin, 1, f"which={number}")
        alone = halo("reference", *scenario.arguments(), "--json")
        assert alone.events("state")[-1]["observables"] == {"wrong": [0]}, case
        assert alone.done["agents"] == 200
        if case[0]:
            ran = run(scenario, tmp_path / str(number))
            assert ran.events("saved")[-1]["observables"] == {"wrong": [0]}, case
    for number, (setup, rule, words) in enumerate(FAIL, len(GIVE_SIX)):
        failed = halo("reference", *Scenario(plugin, 1, f"which={number}").arguments(), code=1)
        assert words in failed.errors, (setup, rule)


def test_a_trigger_cannot_repeat_twice(tmp_path: Path) -> None:
    source = write_model(tmp_path, setup="world.end_run(halo::at_step(0).every(10, 5).after(1).every(70));")
    assert "a second every()" in halo("describe", source, code=2).errors


def test_contact_within_zero_is_refused(tmp_path: Path) -> None:
    term = f"world.add_term(world.pair_sum({{}}), []({PAIR}) {{ return 1; }}, halo::in_contact_within(0));"
    assert "a range above 0" in halo("describe", write_model(tmp_path, setup=term), code=2).errors
