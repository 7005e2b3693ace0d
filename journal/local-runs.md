# `halo run`: a real cluster on one machine

Most people will only ever try `halo run`, and most tests use it. So it has no engine of its own: it starts
`halo node` processes and is an ordinary client of them, even with one node.

The worry was start-up time, and running the single node inside the command's own process was the fallback.
It was not needed. `epidemic`, 1,000 steps, from command to exit, with a load average of about 40 on 32 cores:

| Nodes | Time | |
| --- | --- | --- |
| 1 | 0.35 s | no etcd |
| 4 | 1.07 s | 0.24 s from the first node's start to the first epoch, with etcd |

250 nodes ran 30 steps of `spheres` at side 60, with three saves, in 8.8 s (load average 80).
A separate process has a second use: a model that crashes takes down a node, and not the command that must
report it.

## Ports

Every node's address goes into the cluster file before any node starts, and a node that is restarted needs
the same one. The usual trick is to bind port 0, note the number, and close the socket. Picking 250 ports
that way gave a duplicate in 18 of 20 trials, with no other run involved.

Instead the command keeps each socket bound for the whole run, with `SO_REUSEADDR`, and never listens on it.
Linux then gives the port to nobody who asks for any port, but lets the node bind it by number. That gave
no duplicate in 20 trials, and also protects the port while its node is down.

## Leaving nothing behind

Clean-up code does not run after SIGKILL, so the kernel does it: each node asks to be killed when its parent
dies, and etcd asks the same of its node. That works on a stopped process too. On an ordinary exit the
command is also the reaper of orphans, so it returns only when etcd is gone as well.

Nodes are in process groups of their own. Otherwise Ctrl-C would reach them too, and nobody would be left
to save. They are ended with SIGKILL even after a successful run. A node must survive that anyway, and a
second, gentler path would be one more thing to get right.

## Restarting nodes

On a cluster, systemd or Slurm restarts a node. Here the command does, after a second. Without that, a run on
one node, or one that has lost most of its keepers, would wait for ever for processes that nobody will start.
For the same reason a paused node is killed and restarted, but only when the run has stood still for 45 s.
A node that fails by itself five times with no save in between ends the run.

## Resuming on fewer nodes

The folders of nodes that are no longer wanted hold pieces of the last save. They could be served by extra
nodes until drained. It is simpler to link the files into the remaining folders before any node starts: the
coordinator learns who holds what from the nodes' inventories, so it needs no telling. A file is dropped only
if a remaining folder has one with the same bytes, since the other copy may be the damaged one.
