# An export ended before `--last-step`

**Found by** an independent test of the clients.

**How it showed.** It had fewer frames than were asked for, with exit code 0.

**Cause.** There was only a warning.

**Fix.** It is refused, unless the model has ended the run.

**Test.** `tests/cases/clients/rows_end_before_last_step.py`.

**Cost.** A script that gave a large number to mean all steps must leave the option out.
