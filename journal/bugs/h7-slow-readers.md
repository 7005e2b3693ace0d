# H7: readers failed or never ended

The review of 1c83617 found the first cases.

**How it showed.** `archive` and `verify` of an active run said that no sound copy was left, if the coordinator restarted or the reader paused or computed
for 30 s. Over a slow link `watch` fetched one answer again and again. `watch --timeout` never ended once it had begun. A model that printed in its destructor
broke `--json`, and `halosim.run` never returned. `status` of a local run failed now and then at a resume.

| Cause | Fix |
| --- | --- |
| A hold was a lease of 30 s in the coordinator's memory, renewed from the reader's loop | The reader tells every node, on connections of their own, and a node keeps the save while that connection lasts (`checkpoint/hold.hpp`). The kernel keeps it alive for a paused process, and a thread makes it again if it breaks. Heartbeats carry the holds to the coordinator, whose orders then bind nodes that have restarted. A new coordinator orders no deletion until its members have gathered |
| A node was silent until its whole answer had come, with 5 s for the coordinator and 8 s for a holder | The network tells how much of a message has arrived, and a client waits while that grows |
| Two broken connections barred a holder for the rest of a read. A reader whose disk stalls breaks its own | A client waits 30 s for a holder that it cannot do without |
| A watch never gave up | It does if `--timeout` is given. Without, it still outlasts any outage |
| Text was the model's only inside a rule or `setup` | That of its destructors, and of the threads that `setup` starts, goes to standard error |
| A line that was not JSON ended Python's reading thread | It passes over what is not an event, since a model can still write to descriptor 1 |
| `halo resume` takes the folder's lock, and only then replaces its cluster file. `status` found no file, or called the old ports | `status` and `watch` wait for the file, and begin again if it changes |

**The failures in passing.** During 69 kills and resumes, 7 of 616 `status` failed, all for that last cause. None of 933 `verify` failed while the number of nodes stayed the same.
When resumes changed it, 210 of 1,094 said that a copy was missing. That is true after a session on one node, until the next has made second copies. In one, `resume` was moving
the file to another node's folder just then.

**Options that lost.** A hold in the record costs a commit for each reader, and a new coordinator could not call the reader to learn whether it lives.
A hold on the connection that reads does not last, since that breaks after 15 s in which its reader takes nothing in.

**Tests.** `tests/unit/cluster/slow_readers_test.cpp` and `test_slow_readers.py`.

**Cost.** A paused reader keeps one save on the disks for as long as it lives. A reader has a second connection to each node. `verify` takes 30 s longer to report a node
that has just died. The request `Pin` is gone from the protocol, and `Hold` and a heartbeat's `held_saves` are new.

**What no node can know.** A reader that is cut off from all nodes for 45 s, or is paused while all of them restart at once, is taken for dead.

**The attack.** Nine readers that were paused for 65 s, soon after their start and across a coordinator's restart, all finished. `halosim.reference` still failed on a model that writes to
descriptor 1, and now reads events as `halosim.run` does.
