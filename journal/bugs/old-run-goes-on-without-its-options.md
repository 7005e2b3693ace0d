# An old run went on without its compiler's options

**Found by** reading the manual, which admitted it.

**How it showed.** A run of 0.1.0 that was built with `-include`, or from a source that has been edited since, went on as another model after a general warning.

**Cause.** Nothing recorded the options. See [unrecorded-options](../unrecorded-options.md).

**Fix.** `resume` and `migrate` compute the first saved step again with the reference. If its digest differs, or it is too large or has no state to start from, the user must state the options in `HALO_CXX`. An option that acts only after that step still passes, and `--from` makes no such trial, since it may be meant as a branch.

**Test.** `tests/system/test_upgraded_steps.py`.

**Cost.** A few seconds, once. Users of large runs, and of models whose results have changed, give `HALO_CXX=g++` once.
