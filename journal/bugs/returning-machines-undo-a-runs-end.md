# Returning machines undid a run's end

**Found by** an independent test of the operator's tools.

**How it showed.** After `halo cluster recover`, `resume --steps N` ended a run early, and the client was told that it was done. Machines that had come further returned, and the run stepped on towards the withdrawn last step.

**Cause.** The merge takes the further history, and then the later command. It dropped a last step that was behind that history, and only a stop counted as an ending.

**Fix.** A later command that has ended as asked, or whose last step is already passed, stops the run. A step at which it was done is kept. If the run had not yet reached that step, the step is not computed.

**Test.** `MetadataMerge.ARunThatWentOnPastALaterCommandsLastStepIsStopped`, and the long case `archives/returning_machines_undo_a_runs_end`.

**Cost.** None.
