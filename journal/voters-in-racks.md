# Voters in racks

**The problem.** Copies of shards went to different racks, but voters were chosen by machine alone, the cluster file's keepers first. Those are often neighbours.
In a stress test twelve nodes named four racks, and the keepers' rack was lost. Every shard was left, and the run waited for an operator.

**The design.** Each rack gets a seat before any gets a second. Among equals a sitting voter stays, so the seats move once. They move by the joint consensus that already
moves them between machines, and only while every new voter is prompt. The register's protocol and its quorums are unchanged, and so is Spin's model.

Choosing was the smaller part. The leader writes to seven machines at most, and the first seven to come could all be in one rack. It now takes a further one if that would get a seat.
A voter names its five latest followers as spares, and now forgets first those that share a rack.

| Option | |
| --- | --- |
| Fewer voters, so that no rack ever has half | With racks of ten, one and one machines that is three voters, which survive the large rack but not any two machines. We kept five |
| Spread etcd's members too | A rack's loss may take most of them. etcd is then bootstrapped anew in seconds, with no operator, so that was left |
| Treat nodes with no rack as one rack | Clusters that name none would then differ from before. Each now counts as a rack of its own |

With two racks, one always has most seats.
