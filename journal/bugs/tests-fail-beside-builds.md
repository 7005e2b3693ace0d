# Two ways in which sound code failed its tests

**Found by** a study of why full runs of the tests fail.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The leak sanitizer reported 32 bytes of `pthread_getattr_np`, and a suppression hid only some forms of that | With just two frames for each allocation it takes a thread that is starting for a leak. A program with none of halo's code shows the same | Three frames, and no suppression |
| `test_busy_node_on_one_core…` starved in a full run | Linux shares the cores out by sessions, and the tests' nodes were in that of the builds. They waited 22 s for each second that they ran | Each node of a test has a session of its own |

Two seeds come near the 600 s of processor time that a schedule has under the address sanitizer. Beside a load of 60, 100970000004 took 328 s, and 976000002 took 410, of which 191 were the kernel's.
The first spent much in comparing a node's files with its last inventory, which is now one pass; the gain was not timed. The second regrows buffers of agent messages by an eighth, and is unchanged. So is the limit.

The simulator could report no leak at all: it noted no frames, and its schedules ended with `_Exit`. It now notes three, and looks for leaks after each schedule.
