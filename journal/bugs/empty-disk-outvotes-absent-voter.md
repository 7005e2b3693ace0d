# An empty disk helped to outvote an absent voter

The keepers' model in Spin showed it, and the manual of 0.2.0 admitted it.

**How it showed.** Of four voters, one was away, one had lagged, one came back old and one empty. The three went on from stale metadata.

**The cause.** One empty disk counted towards a quorum of restarted voters.

**The fix.** It counts only once every voter has answered.

**A wrong guess.** It seemed safe to go on counting an empty disk beside voters that have not restarted. Spin found a deposed leader that answers with such a quorum.

**What is left.** Never counting an empty disk would also stop clusters whose voters are all there, where no voter is left to wait for. Two disks that have gone back unseen can still outvote an absent voter: only waiting for every voter after each power cut would end that.

**Tests.** `Scenario.EmptyDiskBesideOldOnesWaitsForAnAbsentVoter`. The model holds with the rule, and fails without it.

**What it cost.** After a fault that takes one machine and empties another disk, and leaves no running majority, four or five voters now wait for that machine or for `halo cluster recover`.
