# A rule's `_exit` got advice about memory

The manual admitted it, and a review of the promises counted it as a bug.

**How it showed.** A model that had declared outside calls ended its node, and the run failed as for a kill.

**Cause.** Nothing could tell the two apart.

**The fix.** In a rule, `_exit`, `_Exit` and `quick_exit` are `exit`, which is named with its agent.

**Two limits of `setup` remain.** One that gets its node killed ends that node, as any kill does. Trying every `setup` in a process of its own would double its time, and a smaller process may be spared. One that sleeps is given ten times `--rule-timeout`, since it cannot be told from one that waits for its threads or for swap. Neither change was built.

**Test.** `test_impure_setup.py`, which also shows the first limit.

**Cost.** None is known.
