# A repeated chain fetched the steps that the earlier one had left

**Found by** looking for [the mistake about rows](chain-mixes-two-releases.md) elsewhere.

**How it showed.** A job was killed, and the user repeated its chain under this release by removing `latest`. A later job of the new chain fetched the killed job's steps, and ended with 0
and with a state that was not the reference's. The killed job was either of this release, going on from 0.2.0, or of 0.2.0, from a state on which both releases agree.

**Cause.** Left steps counted as the chain's if their present plug-in was the same, or if they began with the digest of `latest`.

**Fix.** The earlier steps must have been computed by the same plug-ins too. The same holds before a killed job's data is deleted as archived.

**Tests.** `repeated_chain_fetches_steps_of_upgraded_one.py` and `repeated_chain_fetches_steps_of_old_release.py` in `tests/cases/jobs`.

**Cost.** Such a job's data stays until its RESCUE.txt is followed, as that of any other run does.

**Wrong guess.** The first script had a model of its own, and passed: that is built again from its stored sources, to another hash than a fresh build has. A shipped model has the same.
