"""A model embeds a table with the assembler's `.incbin`; after the table is edited, halo runs the old
numbers from its cache, with exit code 0.

Promise: P9, and docs/compiling.md: a model is compiled again when "a file that it includes" changes.
Inline assembly is "kept", and C++20 has no other way to embed a binary file.
"""

import struct

from _lib import CONTROL, FOLDER, bug, model, no_case, ok, run

table = FOLDER / ("rates.inc" if CONTROL else "rates.bin")
EMBED = (
    f'const double rates[] = {{\n#include "{table}"\n}};'
    if CONTROL
    else rf"""
asm(".pushsection .rodata\n.balign 8\nrates:\n.incbin \"{table}\"\n.popsection");
extern "C" [[gnu::visibility("hidden")]] const double rates[];"""
)
source = model(
    """#include <halo/halo.hpp>
%s
struct Cell { double size = 0; HALO_PRIVATE(size) };
struct Growth {
  halo::Observable size;
  void setup(halo::World& world) { world.size = {10, 10, 10}; size = world.max("size"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(10); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const { self.observe(size, self->size += rates[0]); }
};
HALO_MODEL(Growth, Cell)
"""
    % EMBED
)


def with_rate(rate):
    table.write_bytes(f"{rate}\n".encode() if CONTROL else struct.pack("<d", rate))
    return run(source, 1, timeout=85)


before = with_rate(1.0)
if before.code == 2 and " error: " not in before.error and not CONTROL:
    ok(f"it is refused: {before}")
if before.code != 0 or before.last("size") != 1:
    no_case(f"the first run gave {before}")
after = with_rate(2.0)
if after.code != 0:
    no_case(f"the second run gave {after}")
(ok if after.last("size") == 2 else bug)(
    f"after the table's rate has gone from 1 to 2, cells grow by {after.last('size'):g}"
)
