"""A kind or a message works, with every field in the digest, or is refused with the reason."""

import pytest

from checks import check_equals_reference
from harness import Scenario, halo, reference, run
from test_user_models import digest_of, write_model

INHERITED = "in place of a base use a part"
BASE = "struct Base { float size = 1; double energy = 0; HALO_VISIBLE(size) HALO_PRIVATE(energy) };"
UNFIT = {
    "base": (BASE + "struct Odd : Base { int age = 0; HALO_PRIVATE(age) };", INHERITED),
    "base of a part": (
        BASE + "struct Part : Base { int age; HALO_PRIVATE(age) }; struct Odd { Part p; HALO_FIELDS(p) };",
        INHERITED,
    ),
    "unnamed union": ("struct Odd { union { float a; double b; }; HALO_FIELDS(a) };", "is in a union"),
    "union of one size": ("struct Odd { union { float a; int b; }; HALO_FIELDS(a) };", "is in a union"),
    "base with a field in padding": (
        "struct Q { double d = 0; char c = 0; HALO_FIELDS(d, c) };"
        "struct B { [[no_unique_address]] Q q; char extra; }; struct Odd : B { HALO_FIELDS(q) };",
        INHERITED,
    ),
    "union": ("union Odd { float a; double b; HALO_FIELDS(a) };", "must be a plain struct"),
    "union in an unnamed struct": (
        "struct Odd { struct { union { float a; int b; }; }; HALO_FIELDS(a) };",
        INHERITED,
    ),
    "union in a struct with no list": (
        "struct B { union { float a; int b; }; }; struct Odd { B b; HALO_FIELDS(b.a) };",
        INHERITED,
    ),
    "a piece of one field in place of another": (
        "struct Odd { halo::Vec3 a; double b; HALO_FIELDS(a, a.y) };",
        "'a.y' is listed twice",
    ),
    "unlisted, with a constructor": (
        "struct B { int n = 0; B() = default; B(auto) {} }; struct Odd { int a; B b; HALO_FIELDS(a) };",
        "list every field once",
    ),
    "empty array": ("struct Odd { std::array<int, 0> a; HALO_FIELDS(a) };", "at least one item"),
    "bit-field": ("struct Odd { uint8_t a : 3, b : 5; HALO_FIELDS(a, b) };", "'a' is a bit-field"),
    "static": ("struct Odd { int a; static inline int b; HALO_FIELDS(b) };", "'b' is a bit-field, a ref"),
    "twice": ("struct Odd { double a, b; HALO_FIELDS(a, a) };", "'a' is listed twice"),
}


@pytest.mark.parametrize("case", UNFIT)
def test_a_struct_of_which_the_engine_would_miss_a_part_is_refused(case, tmp_path):
    """Kinds and messages are read by the same code."""
    head, reason = UNFIT[case]
    source = write_model(tmp_path, head=head, setup="world.message<Odd>();")
    assert reason in halo("describe", source, code=2).errors


def test_a_base_whose_every_field_is_listed_works(tmp_path):
    def digest_with(energy):
        head = "struct Base { double energy; }; struct Odd : Base { int age; HALO_FIELDS(energy, age) };"
        rule = f"""
            if (self.step() == 0) self.give_birth(Dot{{}});
            for (const auto other : self.neighbours()) self.send(other, Odd{{{{{energy}}}, 0}});"""
        return digest_of(write_model(tmp_path, rule, head, "world.message<Odd>();"))

    assert digest_with(1) != digest_with(2)


INFECTION = """
#include <halo/halo.hpp>
struct Cell {{ uint32_t load = 0; HALO_PRIVATE(load) }};
struct Virus {{ uint32_t strain = 7; HALO_FIELDS(strain) }};
{entry}
struct Infection {{
  void setup(halo::World& world) {{
    world.size = {{10, 10, 10}};
    {declaration}
  }}
  void populate(halo::Plot& plot) const {{
    for (int n = 0; n < 300; ++n) plot.add(Cell{{}}, plot.random_position());
    for (int n = 0; n < 100; ++n) plot.add(Virus{{}}, plot.random_position());
  }}
  void step(halo::Self<Cell> self) const {{
    for (const auto entry : self.messages<Entry>()) self->load += entry->strain;
  }}
  void step(halo::Self<Virus> self) const {{
    if (const auto cell = self.neighbours<Cell>().nearest()) {{
      self.send(*cell, Entry{{self->strain}});
      self.die();
    }}
    self.move_by(self.jitter(0.5));
  }}
}};
HALO_MODEL(Infection, Cell, Virus)
"""


def infection(source, entry="using Entry = Virus;", declaration="world.message<Entry>();"):
    source.write_text(INFECTION.format(entry=entry, declaration=declaration))
    return Scenario(source, 3)


def test_a_struct_may_be_both_a_kind_and_a_message(tmp_path, run_dir):
    apart = infection(tmp_path / "apart.cpp", "struct Entry { uint32_t strain; HALO_FIELDS(strain) };")
    both = infection(tmp_path / "both.cpp")
    assert reference(both).done["digest"] == reference(apart).done["digest"]
    check_equals_reference(both, run(both, run_dir, "--nodes", 2))


def test_sending_a_kind_that_is_not_declared_as_a_message_fails(tmp_path):
    scenario = infection(tmp_path / "undeclared.cpp", declaration="")
    assert "world.message<...>()" in halo("reference", *scenario.arguments(), code=1).errors
