"""A kind's field has a default that is worked out, `cell::Body{}.scaled(0.25)`; the model is refused with 100
lines of the compiler's errors about halo's own headers.

Class: broken promise
Promise: api.md: "A kind or a message is a plain struct"; "halo explains most mistakes itself", and this is
not among the few that it lists
"""

from _common import CONTROL, HERE, SCRATCH, Failed, observe, verdict

source = (HERE / "small_cell.cpp").read_text()
model = SCRATCH / "small_cell.cpp"
model.write_text(source.replace(".scaled(0.25)", "") if CONTROL else source)
try:
    volume = observe(model, 1)["volume"][-1]
except Failed as error:
    verdict(True, f"a sound model is refused: {str(error)[-300:]}")
verdict(abs(volume - (2494 if CONTROL else 623.5)) > 0.1, f"the volume is {volume:g}")
