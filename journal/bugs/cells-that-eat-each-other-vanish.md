# Cells that ate each other vanished

**How it showed.** 2.3% of the volume of 1,000 pairs was lost. An independent test of the solver and the libraries found it.

**The cause.** A prey sent its body to a biter that gave itself up in the same step.

**The fix.** A biter sends a `Bite` to itself, and is not eaten in the step in which that arrives. If it has so escaped, it pauses by chance, or two that always bite would never end. A new field would have changed what runs store.

**The test.** `test_library_rates.py`.

**What it cost.** One more message for a step with bites. A cell that bites often is eaten less often, by its chance of biting in a step.
