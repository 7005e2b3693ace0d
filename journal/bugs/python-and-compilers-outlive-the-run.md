# Python and the compilers outlived the command

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** They went on after SIGTERM or SIGKILL had ended `halo run`.

**The cause.** `system` and `popen` tie nothing to their caller.

**The fix.** Each gets a process group whose leader waits on a pipe from the command, and then kills the group. The signal of a parent's death would have reached g++, but not its cc1plus. Under `check`, `pdb` needs the terminal, so that Python uses that signal instead.

**The tests.** `tests/cases/study/python_and_compilers_outlive_the_run.py`.

**What it cost.** One more shell for each call of a compiler. Ctrl-Z no longer pauses a compiler.
