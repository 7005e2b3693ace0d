# W11: checks passed what was wrong, and exports misled

The review of 1c83617 found the first cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `diff` called an empty copy the same | It compared recorded digests | It verifies both states first, and matches names too |
| `verify` passed a run whose last node's folder had gone | It counted the folders that are there | It counts the nodes in the run's cluster file |
| `check` passed a model whose observables depend on the layout | It compared digests only | It compares births, deaths and observables too, and the last step |
| An export with `--kinds` was imported with an earlier step's messages | The old file stayed | It is emptied |
| A folder of trees had those of two runs | Likewise | An export is refused if a file would pass for a part of it. That holds for lines and grids too |
| An observable called `deaths` became a histogram | Two columns had one name | It is `deaths_`. Refusing the model would have made its saves unreadable |
| An infinite observable was `null` | JSON has no infinity | It is `"inf"` or `"-inf"` |

A sum that is observed every *n* steps is 0 in between. That is no bug: [semantics](../../docs/semantics.md#observables) defines the sum of nothing, and readings depend on it.

**Tests.** `tests/system/test_diff_verify_and_check.py`.

**Cost.** `diff` reads every copy of both states, also if they are the same. Readers of events may meet text among an observable's numbers.

**An attempt to break it** failed, with partial exports over whole ones, and with observables called `deaths`, `deaths_`, `h.0` and `h.0_` beside a histogram `h`.
