# `--overwrite` took a user's `run.json` for a run

An independent test of the commands' limits found it.

**How it showed.** It deleted that file, `model.so`, a log and a folder in `nodes`.

**Cause.** Any JSON whose keys a definition also has passed for one.

**Fix.** A definition must name the release that wrote it, as those of all releases do.

**Test.** `test_a_users_own_run_json_makes_no_run` in `tests/system/test_users_files.py`.
