# W18: `verify` did not read an import that a save hid

**How it showed.** A run had made no step since its import. With every copy of the import deleted, `halo verify` exited with 0. Once the run went on, that step could not be read. An independent tester of the operator's tools found it.

**The cause.** Of two states of one step, only the save was listed.

**The fix.** `verify` reads the import too, and reports it if something is wrong.

**The test.** `test_an_import_is_verified_although_a_save_has_its_step` in `test_consistent_answers.py`.

**What it cost.** Such a step is read twice.
