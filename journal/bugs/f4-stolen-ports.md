# F4: local runs took each other's ports

The project's own tests found it, and the review of 1c83617 traced its cause.

**How it showed.** Any test of `halo run` could fail beside others, with a node that "cannot listen" on its own port: 8 of 334 runs where ports
were few.

**Cause.** A node offered two free ports for an etcd member, and let them go at once. The offer could stand for hours. Meanwhile the kernel gave
the ports to another run, from whose node etcd then took them.

**Fix.** The node holds the ports of its latest offer with `ReservedPort`, as `halo run` does for its nodes.

**Test.** `RealKeepers.ThePortsThatAreOfferedForEtcdAreGivenToNobodyElse`.

**Cost.** Two sockets for each node.
