"""A field's default may be any expression, such as a call of the library or a look into a table."""

from pathlib import Path

import pytest

from small_model import write_model
from test_initialisation import observed_by_both
from test_traces import on_lanes

HEAD = """#include <halo/cell.hpp>
    #include <halo/lanes.hpp>
    std::vector<double> sizes;
    namespace {
    struct Part {
      bool is_on = halo::exp(0.0) == 1;
      double size = sizes.at(1);
      halo::Id friend_of;
      HALO_VISIBLE(is_on) HALO_PRIVATE(size, friend_of)
    };
    struct Word {
      char letter = char(sizes.at(0));
      float loudness = halo::exp2(2.0);
      HALO_FIELDS(letter, loudness)
    };
    }"""


@pytest.mark.parametrize(("compiler", "lanes"), [("g++", True), ("clang++", False)])
def test_in_a_kind_a_part_and_a_message(compiler: str, lanes: bool, run_dir: Path, tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        head=HEAD,
        fields="""halo::cell::Body body = halo::cell::Body{}.scaled(0.5); char tag = Word{}.letter;
            std::array<Part, 2> parts;
            HALO_VISIBLE(body, parts) HALO_PRIVATE(tag)""",
        members="halo::Observable total;",
        setup='sizes = {3, 20}; world.message<Word>(); total = world.max("total");',
        rule="self.observe(total, self->body.fluid + self->parts[1].size + self->tag);",
    )
    observed = observed_by_both(on_lanes(source) if lanes else source, run_dir, compiler)
    assert observed["total"] == [1870.5 / 2 + 20 + 3]
