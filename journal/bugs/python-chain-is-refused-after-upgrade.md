# A chain of jobs of a model in Python was refused after an upgrade

Found by an independent test of this release's fixes, before their release.

**How it showed.** The `halo job results dish.py` that 0.4.0 had run exited with 2: "Dish.cpp differs". `halo resume --model dish.py` was refused too.

**Cause.** A model in Python is compared by its translation, and this release translates some Python otherwise.

**Fix.** A translation by 0.4.0 is the same model as today's if both are of one class, and of just the same Python files.

**What stays.** 0.4.0 did not record modules of constants or data files. A model that reads those still counts as another if its translation differs, since nothing shows that they are unchanged. A later release that changes translations needs the same rule for this one's.

**Test.** `retranslation_test.cpp`, and the case `operator/python_chain_is_refused_after_upgrade`.
