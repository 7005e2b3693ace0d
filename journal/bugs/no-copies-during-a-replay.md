# No lost copy was made during a restore or a replay

An independent test of the record found it: a second machine that was lost 30 s after the first took the last copy of a kept step. On real machines, two drains missed their deadlines behind restores of 24 and 33 s.

**Cause.** Repairs paused until an epoch had reported its first state, which was taken to be soon. An heir reports nothing until its whole replay is confirmed.

**Fix.** Copies that files lack are made at any time, and a deadline hurries them then too. Only moves for a better spread, and deletions of surplus copies, still wait: the restoring nodes were told where the copies were at the start.

**Tests.** `LongReplay.DoesNotPutOffTheCopiesThatWereLostWithTheNode`, and [the case](../../tests/cases/record/no_copies_are_made_during_a_replay.py).

**Cost.** After a loss, the repair shares the links with the restore, which therefore takes longer where links are the limit. That has not been measured.
