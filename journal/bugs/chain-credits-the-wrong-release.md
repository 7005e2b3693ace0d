# A chain of jobs credited its steps to the wrong release

Found by an independent test of upgrades.

**How it showed.** 0.2.0 began a chain, and 0.3.0 and 0.4.0 continued it. `describe` said that 0.3.0 had made it from step 0.

**Cause.** Before 0.4.0 no job recorded an ancestry. The one that was made up for it had the first job's step, and the last job's release.

**Fix.** Steps before the chain's last change of plug-in are "of an unknown release". So are those before a later job of 0.2.0, which recorded no such change. The same correction is made when an ancestry is shown, since 0.4.0 has stored wrong ones.

**Test.** `released_ancestry_test.cpp`, and the case `operator/chain_credits_wrong_release`.
