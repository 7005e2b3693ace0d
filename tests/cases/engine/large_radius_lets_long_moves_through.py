"""A model sets a huge radius so that all agents see each other; moves of 50 times `longest_move` then pass,
with exit code 0.

Class: broken promise
Promise: P42, P8; docs/semantics.md allows only "2^-20 of the limit, 2^-44 of the world's longest side, and
  one fixed-point unit"
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

radius = "100" if CONTROL else "1e15"
got = run(colony("self.move_by({5, 0, 0});", setup=f"world.radius = {radius}; world.longest_move = 0.1;"), 2)
if got.code is None or " error: " in got.error:
    no_case(got)
if got.code == 0:
    bug(f"cells moved 5 where longest_move is 0.1, and the run gave {got}")
ok(f"the run is stopped: {got}")
