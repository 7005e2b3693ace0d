"""A `steady` substance that a reaction makes from a steady one does not go to its steady state: it creeps
there over hundreds of advances.

Class: wrong answer
Promise: substances.md: `steady`: "Each advance goes to the steady state for the present rates"; "A steady
  state has no error from the step."
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("steady_chain.cpp")
run = observe(model, 11, reacts=False)
try:
    run = run if CONTROL else observe(model, 11)
except Failed as error:
    verdict(False, f"refused: {error}")
verdict(
    abs(run["level"][-1] - 100) > 10,
    f"after 10 advances the steady substance is at {run['level'][-1]:.4g}; its steady state is 100",
)
