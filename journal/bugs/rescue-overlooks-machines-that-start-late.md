# Rescue overlooks machines that start late

An independent test of the batch jobs found it. A job that the network has split ends with 1, and names a saved step that only its far machines have; if their nodes are started a little after the others, `halo job-rescue` exits with 0 without it or the kept steps.

**Cause.** The rescue took the first answer of the cluster, and its newest run for the furthest.

**Fix.** It waits for machines that have listed later steps, or for two or more that have listed nothing, and fails without them. The furthest run goes first.

**Test.** `jobs/rescue_overlooks_machines_that_start_late`. **Cost.** A minute, if such machines are gone for good.
