"""A cell has two attachments, and advances both for one kind and then both for another; it lets go of the
second kind after one step, with exit 0.

Class: wrong answer
Promise: attachment.hpp: "For several kinds, call it once with each"
Cause: detail::TurnNotes remembers only the latest attachment.
"""

from _common import CONTROL, build, observe, verdict

share = observe(build("grips.cpp"), 200, use="plain" if CONTROL else "two_arms")["holding"][-1] / 1000
verdict(abs(share - 60 / 65) > 0.05, f"{share:.0%} of the cells hold on; right is about {60 / 65:.0%}")
