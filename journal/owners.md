# Whose a run is

**The problem.** A lab shares one cluster and one key. `halo stop` means the latest run, whoever began it, and `--forget-earlier` deleted everybody's results without a word.
`halo status` showed neither `--name` nor a user, so nobody could even look first.

| Question | Options | Chosen |
| --- | --- | --- |
| Who checks | The client reads the status first; or the coordinator refuses the request itself | The coordinator. A submission may wait minutes for nodes, and a colleague's run can begin and end meanwhile. A status also waits for things that a stop does not, and the client cannot tell that a repeated submission will delete nothing |
| Who the user is | `$USER`; the number; the name in the system's list | The name, and the number only where one side has no name, as in a container. Services often lack `$USER`, and a laptop numbers its users otherwise than a cluster |
| Whether the owner is part of the run's identity | | No. An equal submission from a colleague still gives the same run, which stays the first user's |
| Which commands | `stop` and `--forget-earlier` only; or all that end or delete | Also `forget`, `run --overwrite` and `resume --steps`: an earlier end cuts a run short, and a later one replaces its result |

A refusal carries the runs in question. After a yes the client repeats its request with those ids, so the yes covers no other run.
A submission that has begun to store its files is only refused, since its import may be used up.

This is no protection from someone who has the keys. It adds about 200 lines, and deletes none. Nothing was timed: a request that is not refused takes no further round trip.
