# H2: the same trouble came back for ever, and nobody was blamed

The review of 1c83617 found the first cases.

**How it showed.** With no fault that the documents exclude, a run went back to one step again and again, and neither saved nor failed:
two full disks among six, a quota, disks that take 3 s for a sync, a coordinator whose connections were reset every 8 s, a link that damaged
frames, and a world with a side of 1e-120. In the simulator, no client was answered while a proof of office took over 3 s.

**The cause.** After a fault the next epoch was chosen from the same facts as the last. Only a lost node or a broken link changed those, and never
the coordinator. There was no bound on the tries.

**The fix** is one ladder, whose count starts anew at each saved step (`epochs/launcher.hpp`):

| If the fault | Then |
| --- | --- |
| Is explained by a lost node, a link or a disk | That one is avoided, for twice as long after each relapse. Disks are new here: a node says that its disk has lately refused a piece, and it becomes a last resort. If the kernel said that it was full, the save before the last makes room |
| Is not | The next epochs leave out the likeliest node, and then each third of the machines (`elimination.hpp`). They stay out until a step is saved, and then go on probation |
| Has come six times, and the coordinator may be the cause | It passes its role on. Each successor gets as many tries as all before it had, since what it learns is lost with it |
| Is unexplained for the 11th time, which the record counts | The run fails with the trouble's text, and can be resumed |

Only damaged or missing data and a stall of all nodes count towards a failure. Lost nodes, broken links and refusing disks never do, since they are
mended from outside. After three failed saves, a run with too few willing disks waits and says why, as it did for full ones.

Three cases had causes of their own.
- **Slow disks.** A holder was passed over after 8 s of silence, even if all the others were as slow, and a rename syncs several folders. While no
  holder of a piece is ahead, each now gets 32 s, which is about when a disk counts as hanging.
- **The proof of office.** Each repeat of a request began a new proof. The response now names the proof that is under way, and the repeat brings that
  name back. It is as safe: the proof began after the request was first made. At first the name was the coordinator's term and a count, but the two sides of a split can have equal
  terms. In seed 850007006 one side then waited for ever for the other's count; had its own been higher, it would have answered with no proof. The name now has a random part.
- **Absurd worlds.** A volume overflowed or vanished. Sides and the radius must be from 1e-50 to 1e50.

**What the first version missed.** We gave 600 simulated clusters one fault each that lasts for good, of 22 kinds. Seven stood still, all with a node that damaged
its requests for pieces. A failed restore blamed only the silent holders. The coordinator kept its role unless half of all faults pointed to it. And one that
could not fetch the model began no epoch, so nothing was counted; it now passes its role on after 30 s. An eighth, whose coordinator had a disk 500 times
slower than the others, saved a step every two minutes, and is only late.

An independent attack met the failed restores too, and saw that a fault was counted again by a later launch, which is mended. The rest held: one or two nodes
that damage frames, in clusters of 3 to 12; three whose connections are reset; all of them for 20 minutes; three refusing disks of six, with three copies. If saves are
minutes apart, refusing disks cost a rollback at each of the first few.

**Tests.** `tests/unit/cluster/lasting_troubles_test.cpp`, all of which failed before; `Validate.RefusesLengthsWhoseVolumesCannotBeComputed`; and with
real processes `test_lasting_troubles.py`.

**Cost.** New fields in the heartbeat, the record, requests and responses, which earlier versions ignore. A disk that has refused one piece is avoided for
a minute. If a piece's only holder hangs, the save fails after 32 s, not 8 s. Sound nodes are left out with the guilty one, if it takes a third to find it.
Two guilty machines in different thirds fail the run, which must be resumed without them. A model with lengths outside the bounds is refused, also when resumed.

**Not changed.** If no node can restore, because every link is broken, the run keeps trying and says why. Clients are told of 100 recoveries in a row at
most, which bounds the record; `halo status` still gives the reason.

## When the restores are spoilt too

**How it showed.** The test of a trouble on all nodes first had each node damage a message every 2 s. The fix's commit changed it to strike only while the run steps, which is milder.
The first form was put back as `SoDoesOneThatAlsoSpoilsTheRestores`: the run failed after 59 simulated minutes and 79 rollbacks, where the test allows 10 minutes.
The independent attack had also seen that the recomputing of a lost history was never given up.

**The cause.** A vault ignores a damaged message, since it cannot tell which call that was. The caller notices only a silence, so the failed restore counted as a broken link,
and those never fail a run. The historian counted nothing: the count was the active run's.

**The fix.** Heartbeats tell who has sent damaged messages to a vault. A failed restore or save counts as unexplained if one came during its epoch, and more than half of the
members have sent one since the last saved step. Silence alone still never counts. The record has a second count for recomputing, which starts anew when that gets further than
before. At the eleventh fault the historian puts the gap off, as for any other obstacle: the active run has the nodes again, a client that waits is told why, and a later attempt can succeed.

**An attempt that failed.** At first any damaged message made a failed restore count. We gave 126 simulated clusters of 3 to 8 nodes one or two that damage messages for good. Sixteen fewer runs were
then done than before, since probation needs more than eleven tries to find two such nodes. Hence the majority.

**Tests.** `SoDoesOneThatAlsoSpoilsTheRestores`, `AndOneThatSpoilsEveryMessageAboutPieces` and `History.ATroubleThatKeepsSpoilingTheRecomputing...` failed before.
`RestoresThatOnlyBrokenConnectionsSpoilFailNoRun` guards the other side.

**Cost.** New fields in the heartbeat, the trouble and the record. If most nodes damage their messages for some minutes, the run now fails and must be resumed, where it could have outlasted them.

## Two nodes that damage their messages

**How it showed.** The trials of the last fix left clusters that had neither finished nor failed after 20 minutes. We tried each pair of nodes in clusters of 3 to 6, with one damaged
message every 2 s and with all damaged. Of these 68 runs, 26 were still going back after 20 minutes, though two or more machines were sound.

**The cause.** As a rule the two held both copies of a piece. The copies were listed, so every epoch tried to restore from them. A holder that does not answer counted as a broken link, so
the nodes were set aside one at a time, and often the sound ones, if the coordinator was one of the two.

**The fix.** While at most half of the members have been seen to damage messages, all of those are left out together from the second fault on. Their copies are out of reach, as behind a broken link:
they are copied to a sound node if that can be done within a minute, and otherwise the step is recomputed from an older state. A coordinator that is among them names a successor that is not.
All 62 runs on 4 to 6 nodes are now done, within 7 minutes. The six on 3 nodes fail and say why, as before.

**An attempt that failed.** At first the coordinator only resigned. In four clusters the election then went to and fro between the two.

**Test.** `LastingTroubles.SoAreAnyTwoThatDamageWhatTheySend`.

**Cost.** A saved step whose copies are sound, on disks that cannot be read from, may be recomputed. A node that has damaged a message by chance during a failed restore can be left out for 20 s or more.

## A run that needs such nodes

**How it showed.** In the trials of that fix, with three copies on four machines, two of which damage every message, a run had gone back 64 times after 40 simulated minutes, and had neither saved nor failed.

**The cause.** A spoilt restore counted only if most nodes had sent damaged messages. Fewer were to be left out, but were taken back when the rest were too few.

**The fix.** It also counts if the epoch had to take a node that was to be left out for damaging its messages. At the eleventh fault the run fails, names a node, and can be resumed.

**Test.** `LastingTroubles.ARunThatNeedsSuchNodesForItsCopiesEnds`.

**Cost.** Such a run no longer outlasts a trouble that passes after some minutes.

## Messages without a checksum

**How it showed.** An independent tester changed a bit in a coordinator's larger messages before they were encrypted. The run stood still in five of six tries, and gave no reason. A developer then aimed the same fault
at the record, and found [L18](l18-damaged-record-at-the-witnesses.md). And a record that was damaged on its way to etcd stopped every later coordinator.

**The cause.** Only frames and pieces had checksums. Control messages, the keepers' messages and the record relied on TLS, which cannot see damage that is done before it. The tests of large messages passed, since the
bit fell in their padding, while the keepers refused each request to secure the record, which was repeated for ever.

**The fix.**
- Each message of the control and keeper lanes is followed by its checksum (`platform/real/wire.hpp`). A wrong one breaks the connection, and is logged with its sender. Such a node is then one whose link drops large messages, for which there were rules already.
- A coordinator resigns if etcd and the keepers grant its small requests, but go on failing a change of the record for 15 s. At first that held only for the keepers, and a new test stood still at etcd.
- After an answer of etcd that cannot be read, the next call goes to another member, since a member's answers pass through its node.
- The record and the entries are compressed with zstd's checksum, which earlier versions read too. A coordinator that finds the record in etcd damaged has etcd founded anew, from the witnesses' record. That has all that was ever told to anyone.

**Tests.** Those in `test_damaging_coordinator.py` failed before. `TcpNetworkTest.RefusesWhatWasDamagedBeforeItWasEncrypted` and `RecordLog.NoDamagedBitGivesAnotherRecord` test the parts.

**Cost.** Eight bytes and a hash for each such message, four bytes for a record, a new field in the keepers' request, and a new version of the protocol.

**What is left.** Damage that is done before a checksum is computed cannot be seen. etcd's own messages, and the keys, leases and revisions that nodes exchange with it, have no checksum of ours. A damaged frame names no sender, so
two such nodes of four once failed a run, which can be resumed.

## Two lasting faults at once

A harsher campaign of the simulation, which gives a cluster two faults for good, found both of these.

### etcd stayed on the troubled nodes

**How it showed.** Of five nodes one restarted on an empty disk every 14 s, and of two others one could not reach the other. etcd was founded on those three over 60 times in 15 minutes.
Each coordinator was deposed before it had learnt whom to leave out, and no step was saved.

**The cause.** A founding took the keepers first, unless the one before had never served. Here each served, until the restart left two members that could not make a quorum.

**The fix.** If etcd is founded anew because its members committed nothing, the nodes that still ran them come last. Only the order of the volunteers changes, and no quorum.

**An attempt that failed.** At first the steward counted each node's ended members, and passed over those with two. But the node that restarted could be the steward, which forgot the count each time.
The present rule needs only the record.

**Test.** `TroubledKeepers.LeaveEtcdToSoundMachines`, whose first case failed before.

**Cost.** After a stall, etcd may run on nodes that are not keepers although the keepers are sound. With only three nodes there is no other choice, and nothing changes.

### A slow disk holds up every save

**How it showed.** Of nine disks one hung for 44 s of every 46, and another was 500 times slower than the rest. Saves took up to five minutes, and one failed.

**What we measured.** The slow disk is nearly all of it. Ten saves take about 1 s on sound disks, 530 s with the slow one, and 600 s with both. A holder that shows progress is waited for, and nothing
remembers that it was slow. Above, such a run is called only late. But seven sound disks could do it, so it breaks P36.

**This is open**, and no fix has been tried. It needs a measure of each disk against the others, which must not take a busy disk for a bad one.
`TroubledDisks.SoDoesASlowOneWithOrWithoutThat` is expected to fail.

## A coordinator with a very slow link

**How it showed.** An independent tester of the last fixes let the coordinator send only 256 kbit/s, with a record of 50 kB. Nothing was saved for four minutes, and it dropped the sound nodes in turn. At 1 Mbit/s the role moves.
227b633 does the same. In a harsher simulation, a coordinator whose messages to the keepers were each 3.7 s late took 800 s to begin an epoch.

**The likely cause,** from reading. A coordinator resigns if small requests are granted while its change is not. Here the small ones wait behind the record, which is sent again every 500 ms, and fail too.

**That guess was wrong, and the bug is [mended](../one-table-of-suspects.md#a-coordinator-with-a-slow-link-h2).** `test_slow_coordinator.py`, which is `long`, showed the bug in one try of three; in the others the run went on.
