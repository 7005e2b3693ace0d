# Damage to a later part of the history blocked an earlier step's archive

Found by an independent test of the operator's tools.

**How it showed.** Step 10 of a local run could not be archived, and a branch from it lost its past, though only rows of later steps were damaged.

**Cause.** Both read the whole history.

**Fix.** They stop at the log segment that reaches their step. A cluster still recomputes any lost part before it gives an archive.

**Test.** The case of the same name in `tests/cases`.

**Cost.** None.
