"""An enzyme lies where under a millionth of a prodrug's level arrives, and is too fast for the sub-step; it
makes 17 times more drug than it takes prodrug, with exit 0.

Class: wrong answer (a regression: the run used to fail, and ask for sub-steps)
Promise: P8; substances.md: "Mass is conserved to rounding"
Cause: SubstanceRule::is_harmless lets a reactant be emptied, but the products get the reaction's whole yield.
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("distant_enzyme.cpp")
right = observe(model, 100, sub_steps=60)["made"][-1]
try:
    made = observe(model, 100, sub_steps=40 if CONTROL else 0)["made"][-1]
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
verdict(not 0.5 < made / right < 2, f"{made:.3g} of the drug is made; short sub-steps give {right:.3g}")
