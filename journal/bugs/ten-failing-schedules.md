# Ten of 20,000 simulated schedules failed in 0.2.0

An independent check found them. Four stopped failing when other fixes shifted their schedules, which mends nothing. So each was traced on the release itself, and each cause has a test of its own, which fails without the fix.

| Seed | Showed as | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 850920230 | A `resume` was refused just after a `stop` | The coordinator still held the `submit` of a client that had ended, and granted it after that `stop` | A held request lapses when its connection breaks. With that line alone, the seed passes on the release | `Clients.ARequestThatIsHeldLapses...` |
| 600920504 | A resumed run was slow, long after the faults | It began without two nodes that had once failed to load the model, before they had tried again | [The fix for a replaced model](failures-to-load-outlive-a-replaced-model.md). With that alone, the seed passes on the release | `UnloadableModel.AResumedRunBegins...` |
| 100950920654 | A drain moved no cut for 360 s | Load reports were spaced by a step's own time. A save in each step took a thousand times that, so 64 steps lay between two | While nodes join or leave, reports are spaced by the clock | `Resizing.ADrainBeginsAtOnce...` |
| 950920217 | An upload was "left to the operator" for no reason | The check was wrong. It read etcd 0.17 s after a timeline had begun, before the voters had told the auditor | The check waits until the auditor has heard of that timeline | The seed |
| 100120920866, 100950920535, 100120920083 | No save for a minute, or for 500 s | The check was wrong: see below | A run that records, and needs over a minute between saves with no faults, may take two minutes | The seeds |
| 110920585, 110920995, 600920140 | A spare file stayed | [An import that was stored twice](import-stays-stored-twice.md) | | |

**The slow saves.** We first guessed that the rows' save was paced, and never hurried. A trace of every save showed that all were hurried, and at work throughout.
In these scenarios 449 crowded agents record every rumour that they hear: 2 to 15 MB on one node between two saves. Simulated slices have 4 KiB, not 1 MiB, and each takes 20 to 130 ms.
With no faults at all, the last seed's run saves nothing for 603 s, since it is told to save only at its end. Played to their ends, all three keep every promise.
We first allowed twice the gap that is measured with no faults. A review called that weaker, since slower saves would raise their own limit.
The fixed limit does not cover the last seed as the release played it: it passes now only because its schedule has shifted. And a run that waits for such a save still gives no reason.

**Cost.** More load reports during a join or a drain whose saves take most of the time.

**Seed 100120920083 later failed again,** and showed a real fault. Three sound nodes idled for 1,260 s, since a join waits for a checkpoint, and each checkpoint's rows took minutes on the five that stepped.
That checkpoint only guards the work from before the newcomer came. So a newcomer now waits for it as long as that work took, and 30 s at least, unless it has been set aside before. The run then ends after 1,125 s.
[That broke P62, and was undone](joiner-does-not-await-its-checkpoint.md).
