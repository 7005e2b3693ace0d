# A fading injection was lost between advances

**How it showed.** The tissue got 11 times the dose, or 10^-4 of it. An independent test of the solver and the libraries found it.

**The cause.** An advance read the curve at one step, and held that for `every` steps.

**The fix.** A curve begins at the next advance, as a constant does, and each advance holds the mean of its next `every` steps. So each step of the curve counts once.

| Not chosen | |
| --- | --- |
| Fail if a falling curve's value is off its mean by a factor of two | It refused sound holds, and was undone |
| The mean of the steps that have passed | An infusion would begin diluted, and a curve that is replaced would lose its end |
| The mean of the steps to come, from the present one | What came between the firing and the advance would still be lost |

**The test.** `fading_injection_is_lost_between_advances.py`, and the last two `Holds` in `readings_test.cpp`.

**What it cost.** A curve is called once for each step, and not for each advance, also when a branch's past is checked. Bits change for curves with `every` above 1.
