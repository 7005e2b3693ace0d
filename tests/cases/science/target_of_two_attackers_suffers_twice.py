"""T cells and natural killers have an AttackModel each, and their target calls `suffer` with each. Every hit
then counts twice, with exit 0. With `suffer` in ten sub-steps, every hit counts ten times.

Class: wrong answer
Promise: P187; attack.hpp: `damage_rate` is "for each attacker"; P8: messages once
Cause: AttackModel::suffer in include/halo/cell/attack.hpp adds all the step's hits in each call. `swallow`
  had the same mistake, and now notes that it has been called.
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("attackers.cpp")
try:
    uses = ["once"] if CONTROL else ["with_each_model", "sub_steps"]
    damages = {use: observe(model, 11, use=use)["damage"][-1] for use in uses}
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
verdict(any(damage != 30 for damage in damages.values()), f"the damage is {damages}; right is 30")
