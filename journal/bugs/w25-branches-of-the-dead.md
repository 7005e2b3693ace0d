# W25: An SWC export leaves out the branches of a dead parent

**How it showed.** The export of a whole step had 2 of 9 agents after a segment had died, and none after the founder had. An independent tester of the clients found it.

**The cause.** Only an agent with an empty `parent` was a root.

**The fix.** If the export has every agent, one whose parent is not among them is a root too. It keeps its type, since a severed neurite is no soma. An agent that is its own parent counts as having none.
With a box or a choice of kinds, a dead parent cannot be told from one that was not chosen without reading the whole state, so its branch is left out, as the documents say.

**The test.** `test_swc_has_the_branches_...` in `test_exports_of_any_model.py`.

**What it cost.** One more sort of the agents.
