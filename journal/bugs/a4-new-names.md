# A4: a node that restarted under a new name escaped probation

The documents of 1c83617 admitted it, and the review of that commit listed it as a bug.

**How it showed.** A container that was restarted every 10 s, each time with a new name, got work each time, and cost a rollback each time.

**The cause.** Failures were counted by name.

**The fix.** Its address, machine and data folder may all be new too, so nothing that it says identifies it. The roster goes by order instead: a node with an
unknown name, which comes after another was last heard, has that one as its *forerunner* and takes over its failures. If the other returns, the tie ends.

The first attempt let a node at a new address in before the silence of its forerunner was noticed, and cost a rollback now and then. So a new node
also waits until every node with failures has been heard since it came, which takes a second.

An attack with two such nodes, each replaced every 5 s, cost 29 rollbacks in five minutes: a node came and went before a crew was chosen, and so never took
over the failures that it should have passed on. A node now knows its forerunner's forerunners too.

**Tests.** `LastingTroubles.SoAreTwoThatDoItInTurn`, `LastingTroubles.ANodeThatKeepsComingBackAsAnotherIsLeftOut`, at the same address and at new ones, and `test_lasting_troubles.py`.

**Cost.** A sound machine that replaces one which had failed twice serves that one's term, from 20 s, unless the run needs it.
