# Options that no release recorded

**The problem.** A run that was built with `CXX='g++ -DRATE=2'` went on, after an upgrade, with the source's default rate. halo warned, as it did for every old run.

| Option | |
| --- | --- |
| Recompute up to a stored digest | No proof: `-DDOSE=5` for step 500 agrees on every step before. And halo's own fixes give a mismatch with the right options |
| Build with the old headers, and compare the plug-ins | Needs each release's headers and the very compiler, and cannot say which option is missing |
| Have every user state the options | Stops the many whose models have none |
| **Have the user state those that can matter** | Chosen |

Recomputing was the first plan, until the late dose showed that it proves nothing about the steps to come. It remains as `verify --sample`, which can refute a choice.

A source that builds both with and without a macro tests it in a condition, unless the macro replaces an ordinary word. So halo lists the macros that the user's files test, less include guards and those that the files define unconditionally,
and refuses until the command has `-D` or `-U` for each. They are then stored with the run. g++ writes its `-f` options into debugging data, which `halo compile` has kept since 1c83617, so flags that change a source's meaning are read from there.

**What cannot be known.** `-Dfloat=double`, `-include`, and flags in a plug-in with no such record leave nothing but machine code, and whether two programs compute the same is undecidable. The schema and the parameters' defaults catch some. The warning still says that the options were not recorded.

**Line tables.** The plug-ins of 1c83617 and ae355da name no variable, but give the line and column of their code, in the preprocessed text. A word that is replaced by a longer or shorter one moves what follows it.
So halo asks if code lies where the named source has no token. The first form refused every run of ae355da, which appended a line of its own, and then 7 of 53 sound plug-ins, for lines with a macro. Both are now left out, and all 53 pass.
A word of the same length, and any plug-in of 02fc94b, still leave only machine code.

## Ask always

**The problem.** Each detector above left a case: `-Dmore=dose` moves no token, and matters only after the last saved step. The run went on without it, with exit code 0.

**The wrong guess** was that having every user state the options "stops the many". It costs them one word, once, and 259 lines of macros' tests, debugging data and line tables had been written to spare it.
Those are deleted, with the comparison of saved steps that excused a user from answering. The question also goes to a later release's run whose plug-in was built by hand, which the deleted test of macros had covered.
`--other-compiler` sets `HALO_CXX` inside the process, and would have passed for an answer, so the variable is read before `main`. `verify --sample` asks nothing, since it only reads.

**Twins** are the same kind: [no test can tell](bugs/w2-ids-after-an-import.md#an-archive-cannot-tell) whether an archive once had an id twice, and it went on with a warning.

| Option | |
| --- | --- |
| Ask for archives only | Leaves a folder that is too large to search, or that began `--from` such an archive |
| Ask for every run with no salt, and delete the search | Shortest, but `--as-is` would then pass a run that can be shown to be wrong |
| **Pass if a search of all steps finds none and ends at the run's digest, refuse if it finds one, and otherwise ask** | Chosen |

The search starts from the imported file's state if the run holds it, and otherwise from the model's own first state. So a run that merely began `--from` an ordinary one is not asked.
It used to be made when the model was built again, so a run that had been migrated was never searched again. It is now made whenever a run goes on from a step that has no salt.
