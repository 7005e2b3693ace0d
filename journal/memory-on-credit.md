# Memory on credit, and a dry step

**The problem.** Two bugs were open. A node looked at its memory only between steps, so one step's messages could take it far past its limit, and the guesses of what
migrants would need refused runs that fitted ([H13](bugs/h13-memory-in-transit.md)). And a step that took most agents to one place failed the run, though the cluster had room (H1).

**The plan was wrong.** It was to send frames on credit, as a stream processor does. But all of a step's migrants and messages must exist at its end, since no block merges them
before all have come. A receiver that withholds credit only leaves them with the sender, and in H1 it would never have room again. So the credit is for memory, and not for frames.

## H13

| Option | |
| --- | --- |
| Count what a step will need from what earlier ones did | As it was: four fields in each block. 520,000 migrants were refused 600 MiB, and 700,000 senders of messages passed it |
| Look at the resident memory between jobs | Built on the branch `memory-guard`. It needs a margin for the jobs under way. Four were tried, and 1.25 million migrants still took 902 MiB of 900 |
| Count the allocator's bytes | Not built. Holes, spare capacity, the model's datasets and libraries all differ from what the kernel charges |
| `RLIMIT_DATA` | It counts reserved addresses, and fails on any thread, in any library |
| **Each thread allocates on a credit of 2 MiB, and looks at the resident memory to renew it** | The margin is the credit itself. The guesses are deleted |

Peaks in MiB with a limit of 600, on two threads:

| | Before | Now |
| --- | --- | --- |
| 650,000 migrants of 300 bytes in each step | Refused | Ends well: 561, 579 |
| The same in every other step | Refused | Ends well: 574, 584 |
| 180,000 agents that send 14 messages each, with far moves | Refused | Ends well: 513, 507 |
| 260,000 of them | Refused | Refused: 582 |
| 700,000, with near moves | Refused, past the limit | Refused: 575 |
| 650,000 that have three children each | Not run | Refused: 581 |

A model's code might catch the exception, or be `noexcept`. So inside it a thread may overdraw, and settles after each page of 256 agents. One rule that sends without end is the watchdog's.
Before it refuses, a thread gives the system all the allocator's holes, so that only live bytes fail a step.

## H1

| Option | |
| --- | --- |
| Go on while the process fits its limit, whatever the budget | It passes the old test, whose limit of 16 MiB is not enforced, and nothing larger |
| Save the migrants undelivered, and restore that as an import | Messages that follow a far move, and deposits, would need a second way of delivery |
| **Take the step once more, dry, and change the layout in that very step** | What a step makes is already addressed by the layout of the state that it makes |

In a dry step the outbox puts migrants and messages on a map, and drops them. So it fits wherever the state before it does, and a run that cannot fit is told exactly what it needs.
The state that it makes is wrong, and the stepper reports and captures none of it.

900,000 cells of 600 bytes, on four nodes of 700 MiB, go to a corner in step 3. The run takes 14 s on a busy machine, and the fullest node peaks at 672 MiB.

**A wrong guess.** A node at first blamed the step after its last report. With 3.6 million cells the other nodes' migrants filled it before it had reported even the first state, and the run failed.
It cannot know the step, since several are under way. So the epoch with the new layout pauses after that one step, and each try gets farther. Those cells, 46% of four budgets of 2,000 MiB nodes,
now pass in six epochs with a peak of 1,964 MiB. So do 1.5 million, which are 76% on nodes of 700.

**Left.** That step holds the old state and the new one together, so large nodes that are well over half full may lack the room for it. The run then says so. The solver's rounds and the loading of a first state take no credit; they keep their own counts.

## What fits 4 GiB

One run each. A node's limit there is 3,686 MiB.

| | Limit, MiB | Peak |
| --- | ---: | ---: |
| 2 million agents of 256 visible bytes that all change, on each of two nodes | 3,500 | 2,130 |
| 8 million of `cortex` on 8 threads, with four thirds of the room | 4,830 | 3,067 |
