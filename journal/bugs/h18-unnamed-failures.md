# H18: some failures of a model named no step or place

**How it showed.** An independent tester of the core made each of a model's functions fail in each way. The run always failed, but:

- `throw "text"` outside a rule named no step, function or place, and aborted `halo reference`;
- a reaction's `law` that threw, or gave NaN, named no step or voxel;
- `exit` in a rule was reported as a kill, with the advice to look for what takes too much memory.

**Causes.** Only rules caught what is not a `std::exception`. The law's message left out what it knew. And a node noticed `exit` only in `setup`, so its next process
found just the trace of a call that had not returned.

**The fix.** Every call into a model catches everything (`agents/thrown.hpp`), and a law's message has its step and voxel. `exit` first destroys its thread's objects,
among them the thread's entry in `ThreadCalls`. If a call is under way then, the thread aborts, and the reports of a crash say that the model called `exit`, and where.

**Tests.** `test_named_failures.py`.

**Cost.** None in a step. Like any crash, `exit` in a rule fails the run only the second time, so it costs one recovery. `_exit` runs no code, and still looks like a kill.
