# An imported large cell body failed obscurely

**How it showed.** The error spoke of a pair sum's `largest_term`. An independent test of the imports found it.

**The cause.** As [for other large cell bodies](large-somata-do-not-push.md).

**The fix.** The term is bounded, and the errors of both the cell body and its segments name `largest_soma`.

**The test.** `test_library_rates.py`, without an import.

**What it cost.** None.
