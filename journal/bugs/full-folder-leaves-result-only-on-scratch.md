# A full folder left a job's result only on scratch

**Found by** reading the manual, which admitted it.

**How it showed.** With no room for the last archive, and the scratch disks wiped after the job, the last and the kept steps were gone.

**Cause.** The job knew one place for archives. Making a periodic archive give way does not help if kept steps, earlier jobs or other users have the room.

**Fix.** When an ending job's folder refuses a write, the job at once writes spare archives to its working folder, or else to the user's home. It does not wait for its patience to end, which may outlast the time limit. The next job takes them in and deletes them, as does the job itself if its folder takes the steps after all.

An earlier job's last archive could make way too, but users were told that it stays. An option for a second folder would help only those who foresee the trouble.

**Test.** `tests/cases/jobs/full_folder_leaves_result_only_on_scratch.py`.

**Cost.** The job may write where it was not asked to, though never into the last half of the room there. If no folder has room, nothing can be done.

**A mistake in the first fix,** which an independent test found: a user's files beside a spare went with it. They now stay. See `job_deletes_users_files_in_spare.py`.
