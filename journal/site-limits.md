# Limits that sites set

| Found | Cause | Now |
| --- | --- | --- |
| On a machine with 126 GiB, a run that fits `ulimit -v` of 4 GiB failed with 127 GiB | The arenas mapped as much as the machine has. Under the small limit that was refused, and malloc served. Under the large one it left 1 GiB for all else | The arenas get only what the limit allows beyond the memory |
| `memory.high` was ignored | Only the limit that kills was read. Beyond this one the kernel throttles | The least of them counts |
| The processor quota of version 1 was ignored | Its two files were not read, nor was a hierarchy named `cpu,cpuacct` found | Both are |
| `halo doctor` passed a name with only an IPv6 address | It asked for any family, and nodes for IPv4 | It asks as they do, and says to write the address |

Half of the limit for the arenas would be simpler, but columns are mapped apart from them, so a run could then use only half of its allowance.
The price of the choice is that under a limit near the memory, arrays of middling size get no huge pages, as was always so under a lower one. That was not timed.

Names with only an IPv6 address still do not work. That needs listening on both families, for the node and for etcd, and was not built.
