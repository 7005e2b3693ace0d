# A run that was replaying gave no reason for standing still

An independent test of the record found it. For over 25 s `status` showed the saved step and no reason, and `watch` was silent.

**Cause.** Only waits between epochs and long saves had words. An epoch with no reported step was taken to be brief.

**Fix.** Each way in which an epoch comes by its first state has its words. They are given after 5 s for a replay or an adoption, and after 15 s for a restore, a map or a first state.

**Tests.** `LongReplay.IsGivenAsTheReasonWhyTheRunStandsStill`, `LostRegions.WhoseRestoreIsLongHaveThatGivenAsTheReason`, and [the case](../../tests/cases/record/status_is_silent_during_a_replay.py). **Cost.** None.
