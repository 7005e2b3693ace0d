# W13: The Slurm job knew an import by one of its files

**How it showed.** After the concentrations in `cells.grids.csv` were edited, the same job went on from the old `latest`, and exited with 0. A mistyped name was accepted too. An independent tester of the clients found it.

**The cause.** `job.sbatch` hashed only the file of agents, and took any file that was missing for the first one.

**The fix.** It hashes the grids, messages and provenance too. A missing file stands for the first import only under the same name, which `RESULTS/import` keeps.

**The test.** `test_an_import_is_known_by_all_its_files` in `test_slurm_job.py`.

**What it cost.** One more small file among the results.
