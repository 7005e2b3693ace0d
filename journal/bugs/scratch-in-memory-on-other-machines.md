# A job looked at only its first machine's scratch folder

An independent test of the batch jobs found it in 0.2.0.

**How it showed.** With tmpfs on two machines of three, step 160 was called durable on two. A power cut and one lost disk left step 40.

**The cause.** The job chose the folder once, for all machines.

**The fix.** Each task chooses, and takes the job's folder in place of memory. See [what fails together](../what-fails-together.md).

**Tests.** The case `scratch_in_memory_on_other_machines`.

**What it cost.** None.
