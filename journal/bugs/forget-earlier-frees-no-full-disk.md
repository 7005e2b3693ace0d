# `--forget-earlier` freed no full disk

An independent test of archives found it.

**How it showed.** With under 128 MiB free, `submit --forget-earlier` failed for room, and advised to submit again.

**The cause.** Earlier runs are forgotten as the new one is admitted, and its model could not be stored in the disks' reserve.

**The fix.** A model may take half of that reserve.

**What lost.** Forgetting first would lose the earlier runs to a submission that is then refused.

**Tests.** The case.

**What it cost.** An import needs its room beside the earlier runs, as before.
