# `submit --from` ignored its recording

**Found by** an independent test of the clients.

**How it showed.** With `--frames`, it was answered with an earlier run that had none.

**Cause.** The command's fingerprint had a hand-written list of options.

**Fix.** It is the [one identity](../one-identity.md) and the rest of the definition, less what the origin gives.

**Test.** `tests/cases/clients/submit_from_ignores_recording.py`, and `tests/system/test_identity.py`.

**Cost.** A command that 0.2.0 was given is not known as a repeat after the upgrade.
