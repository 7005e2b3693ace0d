# A branch misses an earlier ending, if it changes what is counted (open)

**Found by** an independent test of the mended proofs of branches. 0.4.0 has it too.

**How it showed.** A run ends once enough cells are ripe. A branch at step 50 lowered the age of ripeness from 80 to 20, was not asked, and ended at step 53. That model ends at step 22.

**Cause.** From reading: `refuse_past_triggers` sees only a condition's own terms. If no rule reads the clock, `acts_soon` lets the parameter pass, and the past is not computed.

**Not yet mended.** It was found too late, and no fix has been tried. One to try: compute the past, or ask, whenever a model has an ending and a branch changes a parameter that rules read.

**Test.** `operator/branch_misses_an_ending_by_what_is_counted`, which is expected to fail.
