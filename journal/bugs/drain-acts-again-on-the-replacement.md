# A drain acted again, on the replacement

An independent test of clients found it. The command was out of touch while its node was drained, wiped and started anew.

**Cause.** It asked again by name alone.

**The first fix was half of one.** Once the drain had begun, the answer named the node's data folder, and so did later requests. But the coordinator holds an answer for a second. A command that lost touch within that second never learnt the folder.
The case then failed once in CI, after many passes.

**Fix.** The coordinator does nothing until a request names the folder, and answers the first at once with only that. So whatever a drain has done, its command knows to which folder.

**Test.** [The case](../../tests/cases/cluster/drain_acts_again_on_the_replacement.py), and `ADrainWhoseAnswersAreLostDrainsOneFolderOnly`, which has no race. **Cost.** One round trip for each drain.
