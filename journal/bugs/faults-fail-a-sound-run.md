# Eleven unexplained faults with no save between them failed a sound run

A review of the documents found it: faults.md described it, against P35.

**Fix.** On a cluster the run stays active, says why it waits, and is tried again after 30 s, then 60, and so on up to five minutes. So it goes on by itself once the machines are mended.
A recomputing is still put off, since a reader waits for it. `halo run` still ends: no other machine can come, and its user is there.

**Tests.** Four of `LastingFaults` required the failure. They now require the wait and its reason within the same limits, and that the run then finishes with no `resume`.

**Cost.** A model whose impurity causes such faults holds its cluster until someone stops it.
