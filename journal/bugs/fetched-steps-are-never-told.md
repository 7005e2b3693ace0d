# No job told of the steps that one had fetched

**Found by** an independent test of upgrades and jobs.

**How it showed.** If the nodes had saved on while the job's process hung, those steps' events and ledger rows were in no job's output.

**Cause.** Fetching printed only a note.

**Fix.** A job notes the last step that it has told of, and the one that fetches tells of the later ones.

**Test.** `tests/cases/jobs/fetched_steps_are_never_told.py`.

**Cost.** A step is told twice if that note is lost with its machine, or the killed job was of 0.2.0.
