# The reference's recording was open to other users

An independent test of the commands' limits found it.

**How it showed.** Its rows and the model's sources followed the umask.

**Cause.** Each command had to remember to set a private umask.

**Fix.** `main` sets it for all. Only `export`, `new`, `compile`, `cluster init` and the launchers for CMake opt out.

**Test.** `test_only_ordinary_outputs_follow_the_umask` in `tests/system/test_exposure.py`.
