"""Writes a model of one kind, of which a test gives only the parts that matter to it."""

TEMPLATE = """
#include <halo/halo.hpp>
{head}
struct Cell {{
  {fields}
}};
struct Cells {{
  {members}
  void setup(halo::World& world) {{
    world.size = {{20, 20, 20}};
    world.longest_move = 1;
    {setup}
  }}
  void populate(halo::Plot& plot) const {{ {populate} }}
  void step([[maybe_unused]] halo::Self<Cell> self) const {{ {rule} }}
}};
HALO_MODEL(Cells, Cell)
"""
MAY_WRITE = 'extern "C" [[gnu::visibility("default")]] void halo_shared_writes_change_no_result() {}\n'


def scattered(count):
    return f"for (auto n = plot.share({count}); n > 0; --n) plot.add(Cell{{}}, plot.random_position());"


def write_model(folder, **parts):
    """By default 200 cells without fields wander in a cube."""
    defaults = dict.fromkeys(("head", "fields", "members", "setup"), "")
    defaults |= {"populate": scattered(200), "rule": "self.move_by(self.jitter(0.5));"}
    folder.mkdir(parents=True, exist_ok=True)
    source = folder / "cells.cpp"
    source.write_text(TEMPLATE.format(**defaults | parts))
    return source
