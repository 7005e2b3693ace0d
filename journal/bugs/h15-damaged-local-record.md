# H15: One wrong bit in a local run's record made it unreadable

**How it showed.** With one bit changed in `nodes/0/keeper/state`, every command on a run of one node failed. With that file deleted, all worked. An independent tester of the operator's tools found it.

**The cause.** A damaged record with no other copy was an error, from before there were entries.

**The fix.** It is made anew from the entries. If there are none it stays an error, as does a file that cannot be read.

**The test.** The two tests of damaged records in `test_consistent_answers.py`.

**What it cost.** Nothing.
