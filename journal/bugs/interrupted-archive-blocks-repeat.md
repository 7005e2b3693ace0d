# An interrupted `halo archive` could not be repeated

Found by an independent test of archives and upgrades.

**How it showed.** The repeat was refused with "is not an empty folder".

**Cause.** Only a destructor cleaned up, and a writer did not know its own leftovers.

**Fix.** A writer locks the file `unfinished`. The next clears a folder that has that file, unlocked, and nothing but leftovers. That also covers SIGKILL, which a handler would not.

**Test.** `test_an_archive_that_was_killed_can_be_made_again` in `test_job_archives.py`.

**Cost.** On a mount without locks, the folder must still be removed by hand.
