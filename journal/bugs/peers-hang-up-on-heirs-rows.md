# Peers hung up on an heir's rows

Two independent tests found it in 0.4.0. A node of a run that records frames was drained, with a spare there and no fault. The run rolled back as the heir took over.

**Cause.** At a take-over, every node closed its connection for copies to the heir, in case that was from an earlier life. The heir was streaming its rows over those.

**Fix.** The nodes hang up when the heir is first listed, which is before it begins. Its rows also [stay on its own disk](heirs-rows-go-to-leavers.md).

**Tests.** `Heirs.KeepTheirRowsOnTheirOwnDisksAndCostNoRollback`, and [the case](../../tests/cases/record/take_over_cuts_the_heirs_rows_off.py).

**Cost.** None.
