"""A rule on lanes draws the wind of a run from `self.seed()` with a xorshift generator; a run with the seed 1
never starts, since halo first runs the rule with the seed 0, for which that loop has no end.

Class: hang
Promise: P1, P35, P93; lanes.md: what is the same for all agents stays plain, and a plain loop on it is fine
Cause: trace_first_steps in src/lanes/kind_on_lanes.cpp traces with a Batch whose seed is 0.
"""

import time

from _lib import CONTROL, bug, colony, ok, run, sound_reference

source = colony(
    "self.move_by(0.1 * wind(self.seed()%s));" % (" | 1" if CONTROL else ""),
    before="""inline halo::Vec3 wind(uint64_t state) {
  const auto next = [&] {
    state ^= state << 13, state ^= state >> 7, state ^= state << 17;
    return double(state) * 0x1p-63 - 1;
  };
  halo::Vec3 in_ball;
  do in_ball = {next(), next(), next()};
  while (halo::length(in_ball) > 1);
  return in_ball;
}""",
    self="halo::lanes::Agents<Cell> auto& self",
)
began = time.monotonic()
wanted = sound_reference(source, 2)
got = run(source, 2, "--rule-timeout", 5, timeout=30 + 2 * (time.monotonic() - began))
(ok if got.code == 0 and got.digest == wanted.digest else bug)(f"the run gave {got}; the reference {wanted}")
