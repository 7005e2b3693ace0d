# L17: A failed export through a link destroys the earlier file

**How it showed.** A reading of `PendingPath` suggested it (whose, is not on record), and a developer's test showed it. If `--out` was a symbolic link, an export that failed left part of its rows in place of the earlier file.
Another test showed that root wrote through another user's link, if a link of its own led to that one.

**The cause.** Every link was written in place, as a device is, so that `/dev/stdout` would work. Only the first link's owner was looked at.

**The fix.** Links are followed one by one, and the file at their end is replaced by renaming, like any other. Root refuses another user's link anywhere in that chain.
Two kinds are still left to the kernel, and written in place: a link in `/proc`, which stands for an open file, and another user's in a sticky folder, which the kernel may refuse to follow.

**The test.** `test_an_export_through_ones_own_link_replaces_the_file_whole_or_not_at_all`, and its two neighbours in `test_planted_links.py`.

**What it cost.** The file's folder must be writable. `halo export` names the file that it wrote, and not the link.

## Write protection and modes

**How it showed.** An independent tester of the fix exported through a link to a file of mode 0444, which was replaced, where 227b633 had refused. A file of mode 0600 became 0644.
Both came with the fix. And root, as before it, wrote into another user's pipe if a link of its own led there.

**The cause.** Renaming needs only a writable folder, and brings the new file's mode. The owner of the first name was looked at, and not that of the pipe.

**The fix.** A file behind a link is replaced only if the caller may write to it, and passes its mode on. Root looks at the end of the links.

**The tests.** `test_a_link_leads_past_no_write_protection`, `test_the_file_behind_a_link_keeps_its_mode` and `test_roots_own_link_leads_into_no_pipe_of_another_user`.

**What it cost.** Until it is whole, the temporary file has the mode that the umask gives. Owner, group and access lists are not passed on, and the owner may always read.

## Files of two steps

**How it showed.** The same tester exported step 5 to `a.csv`, and step 10 through a link to it. The grids and provenance beside `a.csv` stayed at step 5, and its import mixed the two without a warning. So it was in 227b633.

**The cause.** An export's other files are named after `--out`, and not after the file that it leads to.

**The fix.** A CSV or VTKHDF export is refused if its link leads to a file with such neighbours, unless links lead the export to those too. To name them after the target instead would have broken the import of the link.

**The test.** `test_an_export_through_a_link_leaves_no_file_beside_those_of_another_step`.

**What it cost.** Such an export needs the file's own name.

**The reverse,** which the author of this fix found: export through a link, then to its target's own name, and import the link. The files beside the link are then of the earlier step, or missing if no export went through it.
An export cannot see the links that lead to its file, so the import notices. It reads the files beside the target if only that has a provenance, and refuses if the link has another. `test_the_import_of_a_link_is_that_of_its_file` failed before in both cases.

## One place for a CSV export's files

**How it showed.** An independent tester of that fix exported through a link and imported its target, and exported through two links to one file. The import lacked the grids, or mixed two steps.
And grids that a user had put beside a link to a whole export were ignored.

**The cause.** Nothing beside the target told of the link's files. The import chose one of the two places by the provenance alone.

**The fix.** For CSV it replaces the two above. All files go beside the link's target, whatever name the export is given, and keep their modes and write protection as the target does.
A file that is named after one of the links would stay, so the export is refused, unless that file leads to the new one. So is an export through another user's link in a sticky folder, whose target halo must not look up.
An import looks for each file beside every name on the way to the target, and refuses two whose contents differ. So exports of earlier versions, and files that are linked one by one, are read as before.
VTKHDF, which is not imported and whose files tell their steps, is unchanged.

**The tests.** `test_a_file_that_was_exported_through_a_link_is_imported_whole_by_its_own_name`, and the five after it. Three earlier tests had asked for the earlier place or its refusals, and now ask for the new one.

**What it cost.** Whoever reads `latest.grids.csv` must now read the file beside the target, or link to it. The first export through a link that an earlier version has used is refused, until its files are removed.
What an earlier version left beside a link is still not found from the target's own name: nothing leads from a file to its links. To refuse the import would refuse every
file of agents alone. `test_and_does_not_go_without_them_if_it_is_given_the_targets_own_name` shows it, and is expected to fail.

## Files beside a pipe

**How it showed.** The review of these fixes noticed that a CSV export makes its grids and messages beside an `--out` that is no file. For root and `/dev/stdout`, that would be in `/dev`.

**The cause.** Only the provenance was left out there.

**The fix.** Such an export is refused before anything is written, unless the user has made pipes for those too. To leave them out would pass a part of the state for the whole.

**The test.** `test_an_export_makes_no_file_beside_a_pipe`. No test writes to a device.

**What it cost.** The agents of a model with grids cannot go to `/dev/stdout`, which only root could do before, nor to a single named pipe.

## The Slurm job's view of an import

**How it showed.** An independent tester of the operator's tools imported a link, changed the grids beside its target, and queued the job again. It went on from the earlier first state, with exit code 0.

**The cause.** Since the import reads files beside a link's target, `job.sbatch` no longer hashed all that it reads, as in [W13](w13-import-of-several-files.md).

**The fix.** The job follows the links of a CSV file too, and counts each different file that it finds. The hashes of other imports are unchanged.

**The test.** `test_an_import_through_links_is_known_by_the_files_beside_each` in `test_slurm_job.py`.

**What it cost.** A chain of jobs that an earlier version began with such a link, and so without those files, is refused as another first state. It goes on if `--import` is left out.

**A link that leads nowhere yet** got no lock, so two exports through it could mix their steps. A tester of the fix found that. The lock is now named after the link's end: `test_a_second_export_to_the_same_place_is_refused`.
