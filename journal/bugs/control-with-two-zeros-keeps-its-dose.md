# A control with two zeros kept its dose

**Found by** an independent test of the archives.

**How it showed.** Both factors of a past dose were set to 0, and the arm had the dose, with exit code 0.

**Cause.** Each parameter was set back by itself, and the other's 0 hid it.

**Fix.** Idle parameters are also set back one after another.

**Test.** `tests/cases/archives/control_with_two_zeros_keeps_its_dose.py`.

**Cost.** One more trial for each idle parameter after the first.
