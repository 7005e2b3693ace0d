# A weak spare hid a fit one

An independent test of the record found it. The first spare by name had half of the threads, so a drained node got no heir, and both spares then joined.

**Cause.** Only as many spares were offered as places were empty, by name, before anyone had asked whether they fit.

**Fix.** Spares are ranked by how little they fall short of the working nodes. If none that is offered is fit for the region, a hand-over or a replay takes any other that waits. A replay that finds only machines with too little memory now says so, and no longer that none has come.

**Tests.** `Heirs.ASpareThatIsTooWeakHidesNoOtherAndStaysASpare`, `Heirs.ANewcomerThatIsTooWeakHidesNoSpare`, and [the case](../../tests/cases/record/unfit_spare_hides_a_fit_one.py).

**Cost.** If an heir fails and stays, the next spare is tried, so the run may end with a node more.
