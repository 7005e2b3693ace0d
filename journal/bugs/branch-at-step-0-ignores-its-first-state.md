# A branch from step 0 ignored a parameter of the first state

**Found by** an independent test of the archives.

**How it showed.** An arm with 300 cells ran with its origin's 100, with exit code 0. The refusal at a later step had advised that very branch.

**Cause.** Step 0 was taken to have no past, but `populate` has acted by then.

**Fix.** Both settings make their first agents and voxels, which are summed and not held. A change that alters those, and is not seen to act in the branch, is refused. A trial of steps would not do: where that cannot be made halo would have to ask, and step 0 is where it sends the user.

**Test.** `tests/cases/archives/branch_at_step_0_ignores_its_first_state.py`, and `tests/system/test_treatments.py`.

**Cost.** The client calls `populate` twice for each changed parameter. Beyond 2^26 agents or voxels it tries only evenly spaced parts. An edit passes unless the origin's plug-in is at hand, since to name a model with `--from` asks for that state.
