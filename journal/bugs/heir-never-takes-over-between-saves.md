# A drain never ended, since its heir never took over

An independent test of the core found it, on as many machines as copies, with a spare, and a save every few steps.

**Cause.** An heir cannot take over while its node is to save the global values. That task went to the first node that was not going, and a node does not count as going while the others are too few without it. So every save named the leaver, and there was no moment between two saves.

**Fix.** The task goes to a node with no heir. If all have one, it goes to the node whose heir was chosen last, so the others take over first.

**Tests.** `Heirs.TheNodeThatSavesTheGlobalValuesHandsOverBetweenSavesThatNeverPause`, and [the case](../../tests/cases/record/heir_never_takes_over_between_saves.py). **Cost.** None.
