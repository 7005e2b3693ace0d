# `forget` deleted a step under `archive`

An independent test of the operator's tools found it in 0.2.0.

**How it showed.** `submit --forget-earlier` came while the last run was being archived. The archive failed, and the result was gone.

**The cause.** Readers' holds applied only to runs that the metadata still listed.

**The fix.** `forget` and `--forget-earlier` wait while a reader of the run is connected. A node also keeps a forgotten run until its readers have gone. That covers a hold that the coordinator has not heard of, and `submit --from`, which does not wait since it may be the reader itself.

**Tests.** `held_runs_test.cpp`. The case `forget_deletes_step_under_archive`.

**What it cost.** A paused reader holds `forget` up. Beside `submit --from --forget-earlier`, another reader keeps its state, but not rows or kept steps that it has yet to ask for.
