# Frame of small step is a slice

An independent test of Python found it. A run grows to over 300,000 agents; `frames()` and `picture()` of an early kept step, which has 2,000, then give only a slice of those.

**Cause.** The slice was sized once, for the latest step.

**Fix.** Each step's count comes from the ledger.

**Test.** `clients/frame_of_small_step_is_a_slice`. **Cost.** One reading of the observables.
