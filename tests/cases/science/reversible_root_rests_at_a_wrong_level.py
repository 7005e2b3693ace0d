"""A drug binds by a law with a root, and comes off again. It rests at nearly eight times its balance, with
exit 0. The run used to fail as unstable, and to name the sub-steps that it needs.

Class: wrong answer
Promise: P185; substances.md: a root may empty a voxel "unless that is supplied somewhere"
Cause: Solver::settle_overdrafts in src/solver/solver_step.cpp asks `is_supplied` of the net of the reactions,
  which Equations::react has already cut. So a reaction's supply is not seen in an overdrawn voxel. The voxel
  is emptied in each sub-step, and keeps what has come off meanwhile.
"""

from _common import CONTROL, Failed, build, observe, verdict

BALANCE = 0.01407  # sqrt(drug) = 0.1 * (1.2 - drug)
model = build("sorption.cpp")
try:
    level = observe(model, 20, sub_steps=100 if CONTROL else 0)["level"][-1]
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
verdict(abs(level / BALANCE - 1) > 0.1, f"the drug rests at {level:.4f}; right is {BALANCE:.4f}")
