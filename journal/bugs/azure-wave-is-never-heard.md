# `reclaim` missed a wave of Azure's notices

An independent test against an imitation of the service found it. With eight events in a scale set, nothing was drained in the notice's 30 s.

**Cause.** The command asked for the machine's own name once for each event, and the service takes five requests a second. One refusal threw the whole round away.

**Fix.** The name is asked once in the command's life.

**Tests.** `test_reclaim.py`, and [the case](../../tests/cases/reports/azure_wave_is_never_heard.py). **Cost.** None.
