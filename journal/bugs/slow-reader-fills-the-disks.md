# A slow reader filled the disks

An independent test of clients found it. While an export waited for its pipe, no later save of the run was deleted, until the disks were full.

**Cause.** Our fix that lets a reader find nodes which join later asked for the run's catalogue every 2 s. Each catalogue holds the latest save for as long as its connection lasts.

**Fix.** It asks for the cluster's status, which lists the nodes and holds nothing.

**Test.** The case. **Cost.** None.
