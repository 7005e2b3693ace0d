# A local run whose etcd could not start ignored its signal

Found by an independent test under a site's limits.

**How it showed.** Under `ulimit -n 128` it said "Saving, then stopping", and stayed.

**Cause.** The first signal was acted on only once the run had been handed in.

**Fix.** The command ends if the cluster has not answered within 30 s of the signal.

**Test.** The case of the same name in `tests/cases`.

**Cost.** With no signal it still waits ten minutes.
