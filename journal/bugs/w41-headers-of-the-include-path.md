# W41: The Slurm job does not see an edited header of `$CPLUS_INCLUDE_PATH`

**How it showed.** After such a header was edited, the job went on from `latest` with the new model and exited with 0. Its result was neither model's. An independent tester of the operator's tools found it.

**The cause.** A model's sources left out what the compiler marks as system headers, and it so marks all of `$CPLUS_INCLUDE_PATH`.

**The fix.** `halo describe --all-sources` adds every such header, except halo's and those in the compiler's own folders, which an upgrade changes. The job keeps that list in
`RESULTS/all-sources` and compares it. `halo resume` warns of these headers too.

Adding them to `--sources` would have refused unchanged models: earlier folders hold the shorter list, and users' copies of the script compare it. A folder without `all-sources` goes on, with a message
if the model has such headers, and is checked from its next `latest` on.

**The tests.** Those of `test_slurm_job.py` that use the fixture `library`.

**What it cost.** A job looks into the cache of plug-ins once more. Each build asks the compiler for its folders, and a job is refused after a library outside them was upgraded.
An earlier copy of `job.sbatch` still misses the edit.

**A first form** listed only headers whose real folder lay under a named one. A second tester got past it with a link, with `../`, and with `#pragma GCC system_header`.
A third got past the next form with `-isystem` in `$HALO_CXX`. A folder that the command names is now the user's. One that a wrapper script adds counts as the compiler's own.

**A fault of the fix.** A wrapper that failed when it was asked for its folders could no longer build any model. Three tests of `test_plain_build.py` showed it. All its headers now count as sources.

**What is open.** A folder that a wrapper adds, or that the shell expands in `$HALO_CXX`, passes for the compiler's own. The last check of the promises found the second.
Asking the compiler again with `-nostdinc` would show such folders, but perhaps those of the packages' own compiler too. That has not been tried. `test_so_is_one_whose_folder_a_wrapper_of_the_compiler_adds` is expected to fail.
