# L10: A Slurm job without a quorum archived nothing

An independent tester of the clients found it. A job on two machines lost the second. At the signal it repeated `halo stop` and `halo status` until its time was up,
and its nodes' data was then deleted, although the first machine had a whole copy of a confirmed step. Any job that lost half its witnesses at once did the same.

**Cause.** The cluster rightly waited for an operator, and a job has none. The script gave `halo cluster recover` only for a keeper that never started.

**Fix.** If the status that an archive begins with gets no answer in 30 s, the job gives `recover`, and asks again. It names every machine, its own too. That is
[allowed](l4-recover-beside-living-machines.md): those that answer stand in as the witnesses, and their entries repair the record. Reading the silent machines from the error's text lost,
since each kind of wait words them differently, and some name machines that live.

The test then showed that the job did not end after its archive. It waited for its own `halo watch`, which one machine cannot tell of a run's end. The job now ends that watch.

**Test.** `test_a_job_that_has_lost_half_its_machines_archives_at_the_signal`, on two machines and on four.

**Cost.** None while the cluster answers. Otherwise the archive begins about two minutes after the signal. The run does not step between the loss and the signal, as before.
