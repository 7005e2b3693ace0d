# interpret did not find halo's headers

**Who found it.** An independent test that followed a study from the manual.

**How it showed.** It failed for `exp` if `$HALO` was pip's launcher, or if halo's path had a comma.

**The cause.** It looked beside the command, and put the path after `-Wl,`.

**The fix.** It asks the command for its folder, and gives the path with `-Xlinker`. We first dropped the search path and loaded SLEEF by name, and the test of the wheel in a bare root failed.

**The tests.** `tests/cases/study/interpret_fails_with_the_wheels_command.py`, `tests/cases/study/comma_in_halos_folder_breaks_cpython.py`.

**What it cost.** Nothing.
