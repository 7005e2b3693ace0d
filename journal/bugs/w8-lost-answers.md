# W8: a command whose answer was lost acted twice

The review of 1c83617 found the first cases.

**How it showed.** One `halo stop` stopped its run and, when its link returned, the next run too. One `halo resume` undid a later stop.

**The cause.** A client repeats a request until it is answered. "The latest run" was looked up anew each time, and what had been done for whom was only in one
coordinator's memory, for as long as the connection lasted.

**The fix.** The client first asks for an *order*, which names the run and has a random id. That changes nothing. The commit that stops or resumes the run lists the id,
so any coordinator answers a repeat without acting. A run lists 32 ids, and counts those before. An order carries the count at its birth, so one that may have
dropped out of the list is refused. `src/cluster/orders.hpp` has the protocol. The coordinator's own memory of resumes is gone.

**What lost.** A condition on the run's version needs no list, but cannot tell one's own change from that of another user who resumed to another step.

**Tests.** `LostAnswer` in the unit tests, with the same coordinator and with another.

**The cost.** One more round trip for a stop or a resume, and at most 256 bytes for each run in the record. The protocol has changed: a client of an earlier version
cannot stop or resume a run, and is told so.

**The attack** was by reading only: merged histories, requests that change nothing, and a repair during a stop. It found nothing.
