# Positions: one type in memory, and fixed point as a rule about values

**The problem.** Binary64 is what modellers expect. Fixed point halves the halo. Two types in memory would
double every kernel and make the choice a compile-time one, while `spheres` makes it with a parameter.

**The choice.** Positions are always doubles in memory. With `fixed_point_bits` they are rounded, at the end
of each move, to multiples of 2^-bits, and the world must fit 32 bits of those. Such a double converts to
`uint32` and back exactly, so ghosts travel and wait as three `uint32`. Offsets are exact in both modes. A
pair term says for itself whether it wants them as float or double.

| `spheres`, side 60, both pinned to one core at once | ns of CPU an update |
| --- | --- |
| `precision=compact` (fixed point, float terms) | 58.6 |
| `precision=double` | 60.6 |

We expected binary64 to cost a third more. It does not, because the search looks at neither: it tests
three-byte codes (see [search.md](search.md)). The price of the single type is 12 bytes an agent.

**The model names the bits**, where the engine could have used all 32. Each extra bit is three more bits a
ghost in every halo, as noise does not compress: at side 120, all 32 bits would be 5 more than 2^-20, or
about 1.9 bytes on top of 6.

**Walls.** The engine never shifts a ghost by a period, since that rounds, and rounds differently on
different layouts. An offset is always the difference of two true positions, then brought to the nearest
image. Each agent is thus a neighbour at most once, even where a side is under two radii.

**Details that would have broken the bits.** Negating an offset of 0 gives -0, which `atan2` can see, so
the engine subtracts from zero instead. `-tiny + side` can round to `side`, which is outside a periodic
world and becomes 0. An agent may stand on a closed far wall, so the root box reaches a little past it.
