# W7: another run's result, with exit code 0

The review of 1c83617 found the first cases.

| How it showed | The cause | The fix |
| --- | --- | --- |
| `submit --steps 30 --watch`, repeated after `resume --steps 60`, reported step 60 | A run keeps the fingerprint of its submission | `submit` compares the run's end with its own, and refuses. A new fingerprint would have let the repeat make a new run, and delete the old with `--forget-earlier` |
| After a repeated `submit`, `export` gave a later run | The run that was found did not become the latest | It does, by [an order](w8-lost-answers.md). |
| The same while another run was active, with only a warning | An active run must stay the latest, for those who wait for it | The record notes the repeated run as its *rival*. Commands that name no run are refused until a run is submitted or resumed |
| `--reuse` gave a run that had been resumed past its model's ending | Nothing recorded that | The definition has `passed_ending` |
| A folder that was copied over another gave the old run's result | `run.json` was compared with the command, and the nodes' records were believed | Every run in the records must agree with `run.json`, and the model is compared with the record's |
| `run --dir` an archive, and `export` then read the archive | Nothing refused it | `run` does, and readers refuse a folder that is both |
| `--run N` was ignored for a folder or an archive | | It must be the run that is there |
| A sweep mixed two models | Each run read the model's file anew | It is compiled once, and all runs get that copy |
| `halosim.run` returned a run that was stopped or killed | It only waited | It raises `RunFailed` |

**Tests.** `test_repeated_submit.py`, the last three of `test_reuse.py`, and two in `test_notebook.py`.

**What lost.** Refusing the repeat itself beside an active run would break the promise that a repeat gives the same id, and a sweep could not be started again while
its last run goes on. Making the repeated run the default would give it to whoever waits for the active one.

**The cost.** A repeated `submit` of an earlier run makes one commit. Beside an active run, it obliges that run's owner to give `--run` too. A run that an earlier version resumed past its ending has no mark of that, and is still taken for the same.
The runs of a sweep no longer know their source file, so `halo resume` does not warn if that has been edited.

**The attack** found that `submit --watch` reported `done` if somebody gave its run another last step *while* it watched. That is now an error, also for `resume --watch`,
`halo run`, and Python's `wait` on a run that it has submitted. The tests are in `test_repeated_submit.py` and `test_python.py`.

That check needed one more change: while a step is hidden because its entry is on too few disks, clients were shown the last step from before a resume.

**An attack on the rival** found that forgetting the later of two repeated runs ended the doubt, that the live page was refused its tissue, and that an active run's own
`submit --from` could not be repeated. Each is mended, and has a test in `test_repeated_submit.py`. Four repeats at once, across a change of coordinator, held.
