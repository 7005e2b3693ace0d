# H34: Between two epochs a drain does not look at memory

**How it showed.** A drain was waiting because the other nodes lacked the memory. Another node restarted, the drain exited with 0, and the run waited for machines. An independent tester of the drains found it, from a lead of the tester of the core.
A run that has not had its first epoch fails instead, as any does that is given to too small a cluster. No saved step is lost.

**The cause.** Only a running epoch keeps a leaving node. Every launch leaves such nodes out.

**It is open.** A launch that lacks memory could take those leavers back that have not been told that they are drained. That has not been tried: they must then step without being given copies.

**The test.** `Resizing.ADrainThatWaitsForMemoryGoesOnWaitingAfterARollback` is expected to fail.
