"""In a flat world, growth cones steer out of the plane, so with nothing in their way they grow a sixth
slower than their `speed`.

Class: wrong answer
Promise: neurites.md: a cone "keeps its heading, wavers", and takes longer only "at a wall or in a crowd";
  api.md: "A side of 0 makes it flat"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("retraction.cpp")
run = observe(model, 400)
try:
    run = run if CONTROL else observe(model, 400, height=0)
except Failed as error:
    verdict(False, f"refused: {error}")
speed = (run["length"][399] - run["length"][99]) / 300
verdict(speed < 0.46, f"cones with a speed of 0.5 grow by {speed:.3g} a step")
