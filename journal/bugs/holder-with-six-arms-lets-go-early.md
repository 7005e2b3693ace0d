# A holder with six arms let go early

**How it showed.** Six attachments were advanced for one kind, and then for another. The fourth and fifth held 27% of the time in place of 92%. An independent test of the clients and libraries found it.

**The cause.** A rule had room for four notes of partners that were not found, and overwrote the last.

**The fix.** The notes are lists of any length.

**The test.** `holder_with_six_arms_lets_go_early.py`.

**What it cost.** An allocation in each step in which a partner is of a later kind.
