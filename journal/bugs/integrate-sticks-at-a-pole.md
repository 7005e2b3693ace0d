# `integrate` stuck beside a pole

**How it showed.** A saturated switch stayed on after its drive had turned, and was off by 0.27. An independent test of the solver's fixes found it.

**The cause.** An implicit sub-step damps both its move and its estimate of the error by the Jacobian at its start. It never saw that the balance which held a stiff variable had gone.

**The fix.** At the sub-step's end, the rates are taken at twice the distance at which that Jacobian puts the balance. If they do not point back, the sub-step is shortened.

**The test.** `integrate_sticks_at_a_pole.py` in `tests/cases/science`.

**What it cost.** One or two more calls of the rates in an implicit sub-step: 5% more for Robertson's reactions.
