# A chain of jobs took rows that another release had computed

**Found by** the author of [the first fix](repeated-chain-takes-rows-of-old-release.md), who listed it as open. The second form came from reading that fix.

**How it showed.** A file of rows was missing, and the job filled the gap from an archive of 0.2.0 in the same folder, with exit code 0. Either the chain had been
repeated under this release, and an archive between had been deleted (1,758 of 5,108 rows were wrong). Or it had been upgraded from a kept step, and the rows came from beyond that step.

**Cause.** A job guessed its descent from the archives that were still there, and took an archive as a whole or not at all.

**Fix.** Each job hands on where the chain's plug-in has changed (`JobOrigin.upgrades`). Two runs share their rows up to the first step that they have computed with different plug-ins. The search through the folder is gone.
A chain of 0.2.0 notes nothing, and needs nothing: 0.1.0 could not record, so one that records has had one plug-in.

**Tests.** `repeated_chain_with_a_gap_takes_old_rows.py` and `chain_takes_old_rows_from_beyond_its_upgrade.py` in `tests/cases/jobs`; `tests/unit/output/archive_chain_test.cpp`.

**Cost.** About 70 bytes of metadata for each upgrade.

**Wrong guess.** That an equal digest at the joint proves descent. Two releases may agree up to there, and a state says nothing of the rows before it.
