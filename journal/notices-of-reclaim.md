# A cloud's notice becomes a drain

**The problem.** `halo drain --within` could use a notice, but users had to write the script that reads one. Without it a node learns of its end from SIGTERM, if at all, and assumes 25 s where a cloud may have given 120.

| Option | |
| --- | --- |
| The node asks by itself | It would need HTTP and the wall clock beside protocols that the simulator runs, and would have to guess the cloud or try addresses unasked |
| A shell script with `curl` | Three formats of JSON and dates in shell, and two more tools on each machine |
| The service sends SIGTERM | A signal carries no deadline, and systemd would restart the node into service |
| **A command of its own, which drains** | Chosen. It is a client like any other, in about 230 lines |

A drain outlives a restart. So only notices after which the machine is gone count, and not Azure's reboots and freezes. A spot machine that is stopped and started again needs its file `drained` removed.

The forms come from the clouds' documents and from public programs that read them. **They have been tried only against our own imitation,** which shares any misreading of ours.
