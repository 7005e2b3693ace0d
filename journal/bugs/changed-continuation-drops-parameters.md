# Changed continuation drops parameters

An independent test of the imports found it. A run had `--set growth=0`; its export is imported with `--from-step` to add a grid, as archives.md says, or with one cell taken out, and goes on with the default growth, with no word of that.

**Cause.** The exported run's parameters were asked for only if the digest was right.

**Fix.** They are asked for whenever the run goes on from the export's step.

**Test.** `imports/changed_continuation_drops_parameters`. **Cost.** None.
