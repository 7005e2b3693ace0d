"""A cell has six attachments, as a PhysiCell cell may have many, and advances all for one kind and then for
another. Its fourth and fifth let go long before their `lifetime`, with exit 0. With two arms it is right.

Class: wrong answer
Promise: P187; attachment.hpp: `lifetime` is "the mean time until it lets go"
Cause: TurnNotes in include/halo/self.hpp has four notes, and AttachmentModel::advance overwrites the last.
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("grips.cpp")
try:
    seen = observe(model, 300, use="two_arms" if CONTROL else "six_arms")
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
share = sum(seen["holding"][100:]) / 200 / 1000
verdict(abs(share - 60 / 65) > 0.1, f"an arm holds on for {share:.0%} of the time; right is {60 / 65:.0%}")
