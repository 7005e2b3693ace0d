# A rescue waited for ever, beside the steps that had been handed in

**Found by** an independent test of the batch jobs.

**How it showed.** A job was killed, and its scratch disks were wiped. `halo job-rescue` waited for a run that the metadata lacked, though `left/` had the last step.

**Cause.** The wait for the nodes' answer had no limit, and only a later job read `left/`.

**Fix.** Each such wait ends after 90 s. A step that the nodes cannot give is taken from `left/`. If the nodes have not answered, the exit code is still 1, since they may have more.

**Test.** `tests/cases/jobs/rescue_overlooks_handed_in_steps.py`.

**Cost.** A cluster that needs longer to answer must be asked again.

**Wrong guess.** That the rescue should give `halo cluster recover` a second time. That gives up the run, whose machines may only be late.
