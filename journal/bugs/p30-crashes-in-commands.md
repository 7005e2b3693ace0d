# P30: a model's crash killed the command

Who first noticed it is not on record.

**How it showed.** When a rule overflowed its stack or crashed otherwise, `halo reference`, `check` and `verify --sample` named the line and then died of the signal.
So did any command in whose process `setup` crashed. A crash in a destructor or in a model's own thread was not named at all. P30 promises that no command dies of a signal.

**Cause.** The handler raised the signal again, for the sake of core files.

**The fix.** It exits with 1 after its report, and knows those other parts of a model (`agents/model_life.hpp`). A crash of the engine itself still takes its usual course.

**Tests.** `test_stacks.py` and `test_model_debugging.py`. Three of their checks had asked for the signal, and now ask for 1.

**Cost.** A model's crash leaves no core file. A debugger still stops at it.

**A model's own threads** had no second stack for the handler, so their overflow still ended the process by the signal. What a rule printed from such a thread, or a model wrote straight to
descriptor 1, still landed among the events of `--json`. The attack on the first fix found both.
The program now has its own `pthread_create` (`watchdog/thread_start.cpp`), which marks each thread that a model's code starts and gives it that stack. The mark replaces a guess, and
sends the thread's text to standard error. With `--json`, the engine keeps a copy of descriptor 1 for itself, and descriptor 1 leads to standard error. `test_stacks.py` and `test_slow_readers.py` show both.
Each such thread costs 128 KiB of addresses. Builds with sanitizers, which replace `pthread_create` themselves, know only the threads that a `setup` starts.

**The attack** found that a model's `exit(0)` ended a command with 0 and no word. That is now an error. `_exit` cannot be noticed, so a plug-in that uses it is refused unless it declares
its outside calls, and an earlier run of such a plug-in goes on only by `--from`. On nodes, a rule's `exit` and a late crash of a detached thread failed the run, as they should.

**A closed pipe** killed a command with SIGPIPE, as an independent tester of the clients found. It is now an error, with exit code 1. `test_local_errors.py` shows it.
