# A static from a constant in an `if`, or from a plain number, was refused

A review found that the first form had been dropped from a test.

**How it showed.** `if (const double b = 2 * sigma; b > 0) { static const double x = b; }` failed the run, and so did `double b = 2 * sigma; static const double x = b;`.

**Cause.** Only `const` declarations that were whole statements were followed.

**The fix.** So are those in the head of an `if` or a `switch`. A number that the static uses counts while it has its first value, which every caller checks. One that only another variable uses does not, since it may have been changed and put back.

**Test.** `test_initialisation.py`, with three unsound forms beside them.

**Cost.** One comparison for each such number.

**What is left.** An argument that is always the same is still refused. To leave it to [the trial](static-that-halo-does-not-compile.md) would trade a proof for a sample.
