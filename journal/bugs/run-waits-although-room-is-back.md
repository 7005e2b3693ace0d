# A run waited although its room was back

An independent test of the operator's tools led to it, in 0.2.0.

**How it showed.** On disks that hold two saves, a job's third save failed three times in two seconds. The run then stood still for 100 s, most of it with enough room.

**The cause.** The job's archiver had held the oldest step, and a hold outlasts its reader by 30 s. After three failures, a disk that has refused a shard did not count for over a minute, whatever room it had.

**The fix.** The disks are tried again as soon as their room has grown by half, and by half a save.

**A wrong guess** was that the save before the last never made way. More slack for that changed nothing, and the disks' listings showed that it had gone.

**Tests.** The case `second_job_overflows_planned_disks`.

**What it cost.** None. The failed tries remain.
