# A slow last archive was thrown away

Found by an independent test of the mended batch jobs.

**How it showed.** One sync took 21 s. The cancelled job called the write hung, discarded it when it was done, and was killed. The fix for hung archives had caused this.

**Cause.** Files do not grow during a sync.

**Fix.** Whichever attempt finishes first counts.

**Test.** The case of the same name in `tests/cases`.

**Cost.** None.
