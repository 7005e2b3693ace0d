# H13: letters and migrants took a node past its memory limit

**How it showed.** An independent tester of the core ran 510,000 agents that each send 14 letters in a step, with `--memory-limit 1200MiB`. The node took 1,786 MiB, or 2,501 with no `longest_move`,
and the run ended with exit code 0. Agents that all leave their blocks in each step took 2,603 MiB in the same way. At the default limit the kernel would have killed the node.

**Cause.** Only a block's settled state was counted. Each block also kept the room of what had come for its last two states, and its letters after it had read them.
In a step that may have far moves the node holds a copy of every letter, to send it after its recipient.

**Fix.** A block frees those tables when it has used them, unless they are small, and the room of its agents if most have left. What a step still needs beyond the state's own room
counts as the block's memory, so the balancer and the checks between steps see it. The first quarter does not, since the budget leaves a margin for buffers. Neither does a hand-over.

| Limit 1,200 MiB, single runs | Before | Now |
| --- | --- | --- |
| Letters, with `longest_move` | 1,783 MiB | 727 MiB |
| Letters, without | 2,488 MiB | About 1,350 MiB, and the run ends at step 1 and says what it needs |
| 1.6 million migrants of 256 bytes | 2,603 MiB | 1,603 MiB, and likewise |

**An attempt that failed.** To leave hand-overs out, migrants first counted only if as many had come in the step before. An epoch's first step then always passed, and its second never did.
So a run that was too large crept on by one step for each rollback, and overran the limit each time.

**An attack** by another tester found runs that failed at 55% of their limit, for far moves that came in one step only. Such a burst now counts from its second time in an epoch, or if it is the epoch's first step.
Agents that move far in every step still count in full: 520,000 of 300 bytes are refused 600 MiB, in which they used to finish with a peak of 581.

**Tests.** `test_memory_in_transit.py`. Three of its cases failed before.

**Cost.** A model with 14 letters for each agent steps in 1.35 times the time, since its tables grow anew in each step. `spheres`, `cortex` and `jumpers` showed no change beyond the noise of
three short runs on a loaded machine. A run that overran its limit unnoticed now ends, and must be resumed with more memory.

**Still open.** Memory is looked at between steps, so the step that first outgrows it runs to its end. `test_a_node_keeps_within_its_limit_in_a_step_that_sends_far_too_many_letters` is expected to fail.
Ending a step halfway has not been tried.

A further tester showed that a burst which fits still fails the run if it is the first step after a restore, or comes twice. To let the first pass is the attempt that failed above, and to count no migrants
brings back a node at twice its limit, which is worse. A second test is expected to fail for this.

## Ending a step halfway: tried, and not merged

On the branch `memory-guard` a node reads its resident memory between the jobs of a step, more often as less is spare, and gives the step up near its limit.
So migrants need not be guessed at: a step that fitted has fitted, and the counts of bursts are deleted. 650,000 agents that all move far in each step were refused 600 MiB, and there finish with a peak of 550 to 580.

The margin for the jobs under way took four tries. With a limit of 600 MiB, runs that fit peak at 543 to 578, and a block's messages can add 30 at once.

| Margin | Peak of the run with far too many messages | |
| --- | --- | --- |
| 7% of the limit | 582 | Would refuse runs that fit |
| Four times the growth since the last look | 562, 591 | |
| Twice the recent growth | 598, 568, 587 | Too near |
| Twice the most growth in a job | 569, 558, 580 | Came within 1 MiB of refusing a run |

The last was 3% of the limit, or room for the messages of the jobs under way. That run then peaked at 537 to 543 in four runs, and both tests that are expected to fail passed.
But 1.25 million migrants peaked at 891 to 902 of 900 MiB, and 520,000 that fit came to 583 of 600, where a step is given up. So migrants need a margin of their own, or less room in transit.
Credit for bytes in transit would not have helped: all of a step's messages must exist at its end.
