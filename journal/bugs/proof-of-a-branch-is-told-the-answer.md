# A branch's proof was told the answer

Found by an independent test of branches.

**How it showed.** Branches with other thresholds for a therapy that had begun all ended with their control's digest. After an import, a new first concentration of a drug gave 200 cells for 30.
A branch whose new value put the ending before its first step went on to `--steps`. None was asked about.

**Cause.** The trial that was to prove a change harmless was given the steps in which the origin had met its conditions. It began with a stored first state, whose grids the origin's values had filled. It ignored endings.

**Fix.** A trial now meets its conditions by itself, and must meet the same ones in the same steps. It starts from a state that the origin was given only if the old and the new values make the same first state: the same grids after the import of a file, and the same agents too after `--from`.

We first thought that this would do. But a trial is made only for a past of up to 50 million updates, and beyond that a parameter passed if it belonged to a declared treatment, as every threshold does.
To ask about every threshold there would refuse the commonest arm, which begins before its therapy. The origin's ledger has all that a condition reads, so `past_triggers.cpp` plays the new conditions over it, at any size.
An ending follows from the conditions' steps, and needs no trial either.

**Also found by reading.** A run from step 0 of another had the same hole for the parameters of `populate`. A comparison of first states that crashed counted as "the same".

**Found by an independent test of the fix.** With a longer lag, a condition can be due after the branch by a value from before it, which the state has not kept. halo asks if such a value satisfies any comparison of an unmet condition.

**Test.** `test_unaided_proofs.py`, and the cases `operator/branch_ignores_new_threshold`, `branch_misses_earlier_ending` and `branch_of_import_ignores_first_concentration`.

**Cost.** Some harmless branches are asked: a new first concentration after an import whose file had all the grids, and a changed condition where the origin lacks its early observables.
