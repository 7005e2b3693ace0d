# A stop succeeded though the run had failed

An independent test of clients found it. The command was out of touch while the coordinator changed and the run failed. It then said `stopped`, with nothing saved.

**Cause.** Only the coordinator that had taken the stop knew that the run had been active then.

**Fix.** The request carries the step that this coordinator named, so the next can tell, and refuses.

**Test.** [The case](../../tests/cases/cluster/stop_succeeds_though_run_has_failed.py). **Cost.** None.
