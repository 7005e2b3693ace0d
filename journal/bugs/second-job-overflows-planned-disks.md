# The second job of a chain overflowed the disks that `halo plan` gave

Found by an independent test of the operator's tools.

**How it showed.** The first job saved three times, and the second not at all.

**Cause.** The plan left out the three copies of an imported first state.

**Fix.** It counts them.

**Test.** The case of the same name in `tests/cases`.

**Cost.** The planned disk is three quarters larger.
