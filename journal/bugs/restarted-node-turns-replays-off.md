# One restarted node turned replays off

An independent test of the core found it. Five checkpoints after a node had been killed and restarted, another was lost with a spare there, and all rolled back, for a reason that no page gave.

**Cause.** A node that is killed soon after a recovery reports a death, and any death forbade a replay. Only an announced step excuses deaths, and a run with `--save-every` may have none for hours.

**Fix.** Only a death in a step beyond the stored state forbids it, since the model has got past the others. The page on faults now lists that reason.

**Tests.** `LostRegions.AreReplayedUnlessANodeHasDiedInAStepThatIsNotStoredYet`, and [the case](../../tests/cases/record/restarted_node_turns_replays_off.py). **Cost.** None.
