# A module that was edited before the run was stored as its source

**Who found it.** An independent test of the change that hands Python models over.

**How it showed.** A class ran with the rate that it had imported, and its run stored the edited file, so that nothing noticed the edit.

**The cause.** Imported modules were read from the disk at the time of the run.

**The fix.** They are read as a model's class is first defined, and again only after a reload.

**The tests.** `tests/cases/study/module_edited_before_the_run_is_stored_as_its_source.py`.

**What it cost.** An edit between the module's import and the first model that imports it is still missed.
