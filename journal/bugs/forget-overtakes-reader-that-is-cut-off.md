# `forget` overtook a reader that was cut off

An independent test of clients found it. The run was deleted after 16 s of a cut, where the manual gives 30 s more.

**Cause.** So that `forget` need not wait after every export, a hold stopped counting for it when its connection broke.

**Fix.** That is so only if the reader was being heard until then. One that fell silent first keeps its time.

**Test.** [The case](../../tests/cases/cluster/forget_overtakes_reader_that_is_cut_off.py). **Cost.** `forget` waits 30 s after a reader that was paused and then killed.
