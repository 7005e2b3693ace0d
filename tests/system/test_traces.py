"""Tracing a rule for lanes leaves nothing behind, and a rule that lanes cannot take is stepped singly."""

from pathlib import Path

import pytest

from checks import check_equals_reference
from harness import Scenario, halo, reference, run
from small_model import MAY_WRITE, scattered, write_model

FILLS_A_TABLE = (
    "std::call_once(once, [&] { table.assign(1, double(self.seed())); }); self->value += table[0];"
)
SOUND = [
    FILLS_A_TABLE,
    "static const bool is_on = self.seed() != 0; if (is_on) self->value += 1;",
    "static const halo::lanes::Each<decltype(self), double> x = 2;"
    "self.when(self.chance(0.5), [&] { self->value += x; });",
    "self->value += 5000 / static_cast<int>(self.read(population));",
    "uint64_t n = self.seed(); volatile int turns = 0; while (n < 99) n *= 3, turns = turns + 1;"
    "self->value += double(n);",
    "self->value += 5000 / (10 - self.step());",
    "if (self.step() < 9) for (int n = 0; n < 1000; ++n) self->value += self.normal();",
    "try { self.secrete(food, 1 / self->value); } catch (const std::exception&) {} self->value += 1;",
    "self->value += self.sum(touching).integer();",
    # No agent enters the body.
    "self.when(self->value < 0, [&] { self->value += table[3]; });",
    "self.when(self->value < 0, [] { std::exit(3); });",
    "self.when(self->value < 0, [] { std::abort(); });",
    # Only one of 2^20 sets of bodies shows that a plain variable changes, and a few agents enter that set.
    "const auto is_odd = self.chance(0.02); int entered = 0;"
    "for (int n = 0; n < 20; ++n) self.when(is_odd & (n % 3 == 0), [&] { entered |= 1 << n; });"
    "if (entered == 0x49249) self->value += 1;",
    "const auto is_odd = self.chance(0.02); std::vector<int> entered(1);"
    "for (int n = 0; n < 20; ++n) self.when(is_odd & (n % 3 == 0), [&] { entered[0] |= 1 << n; });"
    "if (entered[0] == 0x49249) self->value += 1;",
]
WRITES = "if (table.empty()) table.assign(1, double(self.seed())); self->value += table[0];"


def on_lanes(source: Path) -> Path:
    source.write_text(
        source.read_text().replace("halo::Self<Cell> self", "halo::lanes::Agents<Cell> auto& self")
    )
    return source


def build(folder: Path, rules: list[str], compiler: str, head: str = "") -> Path:
    source = write_model(
        folder,
        head="#include <halo/lanes.hpp>\n#include <mutex>\n" + head,
        fields="double value = 0; HALO_PRIVATE(value)",
        members="""int which = 0; mutable std::once_flag once; mutable std::vector<double> table;
            halo::Observable alive; halo::Reading population; halo::Grid food; halo::PairSum touching;
            void parameters(halo::Parameters& list) { list.add("which", which, {0, 99}, ""); }""",
        setup="""alive = world.count("alive"); population = world.reading(alive, 64, 200);
            food = world.grid({.name = "food"}); touching = world.pair_sum({});
            world.add_term(touching, [](const halo::Pair<Cell>&) { return 1; });""",
        rule="self.observe(alive);"
        + "".join(f"\nif (which == {n}) {{ {code} }}" for n, code in enumerate(rules)),
    )
    halo("compile", on_lanes(source), "--out", folder / "traced.so", env={"HALO_CXX": compiler})
    return folder / "traced.so"


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_a_rule_on_lanes_means_what_it_does_for_one_agent(compiler: str, tmp_path: Path) -> None:
    plugin = build(tmp_path, [*SOUND, WRITES], compiler)
    for number in range(len(SOUND)):
        scenario = Scenario(plugin, 3, f"which={number}")
        check_equals_reference(scenario, run(scenario, tmp_path / str(number)))
    failed = run(Scenario(plugin, 1, f"which={len(SOUND)}"), tmp_path / "writes", code=1)
    assert "changed what all agents share" in failed.errors


def test_a_link_breaks_though_its_limit_is_beyond_floats(tmp_path: Path, run_dir: Path) -> None:
    source = write_model(
        tmp_path,
        head="#include <halo/lanes.hpp>",
        fields="int seen = 0; halo::Link<Cell> tie; HALO_PRIVATE(seen, tie)",
        setup="world.size = {4e20, 0, 0}; world.radius = 4e20; world.longest_link<Cell>(1e20);",
        populate="const halo::Id first = plot.add(Cell{}, {}); plot.add(Cell{.tie = first}, {2e20, 0, 0});",
        rule="self.follow(self->tie, [&](const auto&) { ++self->seen; }, [](halo::Self<Cell>) {});",
    )
    scenario = Scenario(on_lanes(source), 2)
    check_equals_reference(scenario, run(scenario, run_dir))


def test_nor_does_a_trace_fill_the_tables_of_a_model_that_may_write(tmp_path: Path, run_dir: Path) -> None:
    scenario = Scenario(build(tmp_path, [FILLS_A_TABLE], "g++", MAY_WRITE), 2)
    check_equals_reference(scenario, run(scenario, run_dir))


@pytest.mark.parametrize("width", ["sizeof self->x", "bytes_of(self->x)", "alignof(decltype(self->x))"])
def test_a_rule_that_can_tell_one_lane_from_16_is_stepped_singly(
    width: str, run_dir: Path, tmp_path: Path
) -> None:
    """The few agents for which it matters would escape a sample."""
    source = write_model(
        tmp_path,
        head="#include <halo/lanes.hpp>\ntemplate <class T> int bytes_of(const T&) { return sizeof(T); }",
        fields="double x = 0; HALO_PRIVATE(x)",
        populate=scattered(20_000),
        rule=f"self->x = halo::lanes::where(self.position().x > 19.998, double({width}), self->x);",
    )
    scenario = Scenario(on_lanes(source), 1)
    assert run(scenario, run_dir).done["digest"] == reference(scenario).done["digest"]
