"""A rule advances an attachment ten times, by a tenth of its step; only the first call can let go, so
attachments last ten times their `lifetime`, with exit 0.

Class: wrong answer (a regression)
Promise: attachment.hpp: "Lets `minutes` pass"; `lifetime` is "the mean time until it lets go"
Cause: AttachmentModel::advance takes any further call with the same address to be for another kind.
"""

from _common import CONTROL, build, observe, verdict

share = observe(build("grips.cpp"), 200, use="plain" if CONTROL else "sub_steps")["holding"][-1] / 1000
verdict(abs(share - 60 / 65) > 0.05, f"{share:.0%} of the cells hold on; right is about {60 / 65:.0%}")
