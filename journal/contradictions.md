# Where the pages contradicted each other

An independent reading of 0.2.0 listed 36 places where a page contradicted the brief, a promise or another page. It numbered them Y1 to Y36.
Each has one of four ends. A promise's words changed only where keeping them was impossible, or would have broken another promise or a documented use.

## The product was wrong

| | Now |
| --- | --- |
| Y1: steps were confirmed in memory | Only with `--allow-memory`. One machine or one shared file system has no second place, and the event says so |
| Y3: recurring faults failed a sound run | A cluster waits, and tries again |
| Y18: a run was lost with its metadata file | It is rebuilt from its other files |
| Y11: a kept step waited for an idle cluster | It is recomputed beside an active run, when a client asks |
| Y30: a plug-in with no plain build was vouched for | `check` and `verify --sample` refuse it, which P66 says |

## A page was wrong

Y7, Y9, Y13, Y24, Y25 and Y35 were out of date, and are rewritten. In Y13 the promise was the milder, and P52 now asks for the token always.

## What no system can keep

| | Why | Stated in |
| --- | --- | --- |
| Y2: a rollback behind the last saved step | With both copies away there is nothing else to go on from, but to wait for good. The step is recomputed to the same bits | P11, P17 |
| Y3, Y20: four nodes die in one step, and none is restarted | A rule that kills nodes looks the same, and a dead node names no agent | P74, faults.md |
| Y6: the same bits for any model | Whether native code reads what it should not is undecidable | P9 |
| Y15: two histories | A `recover` beside a partition [looks like one beside dead machines](bugs/l4-recover-beside-living-machines.md) | P24, P32 |
| Y16, Y17: older metadata answers, and a repeated `submit` then makes a second run | See below | P24, P53 |
| Y19: a run is stopped when two sides meet | Only one can be active (P26) | P27, P56 |
| Y22, Y33: history, rows and kept steps take room | They are results, of which the user asks for more with each step. P41 is about the rest | limits.md |
| Y23: a drain with a deadline restores | A hand-over takes steps, and the machine may go before they end | P62 |
| Y32: three copies on two machines | | P13 |
| Two running machines of three, and a first start | [A1](bugs/a1-two-of-three.md) and [A2](bugs/a2-first-start.md) | P31 |
| A run that an early release forgot returns | That release [kept no list](migration.md) | P53 |
| A flood that fills the link | Nothing on the machine sees what the link drops. For a full queue in the kernel, [a remedy is untried](bugs/s2-floods.md#what-is-not-mended) | P49 |

P13 promises one sound copy, as it always has. Its sentence on copies that are all damaged only says how much more is done.

**Old disks.** Take five voters after a power cut, with one away. If all four disks are current, P34 requires the cluster to go on.
But the absent voter and two others may have confirmed something, and those two may since have been put back from copies. The four disks then hold the same bytes as in the first case.
To wait for every voter would give up P34, and would not end it: the old disks may name an older set of voters, all present. The same goes for [keepers with no trace of their cluster](bugs/wiped-keepers-found-a-second-cluster.md), which are at a first start, bit for bit.
Any node or client that knows better ends the stale answers.

## A promise said more than was meant

A review notes that P30 and P67 could be kept as they stood. That would break what the manual of 0.2.0 offers, which weighed more.

| | Why the words changed, and not the product |
| --- | --- |
| Y14, P30: other exit codes | Job scripts rely on 0 at a time limit, and the systemd unit on 3. The manual of 0.2.0 has both |
| Y19, P27: a job stops its run | P48 requires that at its time limit. A lack of memory fails a run, and does not stop it |
| Y26, P46: earlier formats and other models | P69 and P76 require the first to be read, and branches the second |
| Y28, Y29, P67: `0.0 - n`, and loose pragmas under CMake | These models get the right bits. To refuse them would break programs, and gain nothing |
| Y34, P6: a job with more `--steps` | That is how the manual extends a chain. It is the user's word, as `resume --steps` is |

## No contradiction

Y12's five minutes are for a node that is present, where P17 speaks of absent ones. In Y21 an operator has removed a drained node's folder, which is no fault.
In Y4, P43 speaks of the main job. A model whose step is shorter than a message's trip is slower on more machines in any system, so the advice to use fewer stays.
In Y10 each archive has its own job's observables, and the earlier ones as its past. In Y31 a job that names no model is given no source, and one that names an edited source is refused.
Y5, Y8 and Y36 are figures: 1,000 real machines were never run, the saves' share has not been measured on real machines with the present stepper, and known-issues.md lists the slower models.
