# A fading injection was lost between advances

**How it showed.** The tissue got 11 times the dose, or 10^-4 of it. An independent test of the solver and the libraries found it.

**The cause.** An advance reads the curve once, and only a value of exactly 0 counted as lost.

**Not mended.** Failing the run if a falling curve's value is off its mean by a factor of two did mend the case. But it refused two holds that `ACurveThatNoAdvanceSeesFailsTheRun` requires to run, and was undone. Using the mean would change what a hold is documented to do.

**The test.** `fading_injection_is_lost_between_advances.py` is expected to fail.
