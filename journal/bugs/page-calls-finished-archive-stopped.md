# The page called a finished run's archive stopped

An independent test of Python and the exports found it.

**How it showed.** It also counted 0 updates.

**Cause.** Only `halo status` worked out the phase, and an archive has no figures.

**Fix.** Both use `status_of_archive`, and the metrics leave out what is not known.

**Test.** `test_a_finished_runs_archive_is_done_and_its_cells_have_their_own_size` in `tests/system/test_page_facts.py`.
