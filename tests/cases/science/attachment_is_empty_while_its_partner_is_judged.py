"""A drug prevents new attachments, so `suits` is `other.id() == self->attachment.partner`; every cell lets go
at once, with exit 0.

Class: wrong answer (a regression)
Promise: attachment.hpp: "It lets go of one that no longer suits"
Cause: AttachmentModel::advance clears `partner` before it calls `suits`.
"""

from _common import CONTROL, build, observe, verdict

share = observe(build("grips.cpp"), 200, use="plain" if CONTROL else "keeps_partner")["holding"][-1] / 1000
verdict(abs(share - 60 / 65) > 0.05, f"{share:.0%} of the cells hold on; right is about {60 / 65:.0%}")
