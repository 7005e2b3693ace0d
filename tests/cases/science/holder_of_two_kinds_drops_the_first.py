"""A cell may hold a tumour cell or a bacterium, so it calls `advance` once with each kind, as it is told.
It never keeps a partner of the first kind for even one step, with exit 0. The second kind works.

Class: wrong answer
Promise: P187; attachment.hpp: "For several kinds, call it once with each", and `lifetime`
Cause: AttachmentModel::advance in include/halo/cell/attachment.hpp. The second call does not find the partner
  among its own kind, and takes it for gone. Nothing notes that the first call has just kept or chosen it.
"""

from _common import CONTROL, build, observe, verdict

seen = observe(build("grips.cpp"), 300, use="plain" if CONTROL else "two_kinds")
share = sum(seen["holding"][100:]) / 200 / 1000
verdict(abs(share - 60 / 65) > 0.1, f"cells hold on for {share:.0%} of the time; right is {60 / 65:.0%}")
