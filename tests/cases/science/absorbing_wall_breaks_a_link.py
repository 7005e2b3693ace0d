"""In a world with absorbing walls, the run fails with "a link has broken" when the first growth cone reaches
one.

Class: broken promise
Promise: neurites.md: `Links` are "springs that cannot break"; "no force can break it"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("retraction.cpp")
observe(model, 300, height=60)
if not CONTROL:
    try:
        observe(model, 1, height=60, absorbing=True)
    except Failed as error:
        verdict(False, f"refused at the start: {error}")
    try:
        observe(model, 300, height=60, absorbing=True)
    except Failed as error:
        verdict("wall" not in str(error), str(error))
verdict(False, "the run ends")
