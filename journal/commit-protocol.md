# When a step counts as saved

**The problem.** Clients must hear of each saved step once and in order, only when it is on two machines, and
never of two versions of it. Any node can die at any point, a paused coordinator can wake up an hour later,
and the store itself can be founded anew with nothing but the anchor ([etcd-old-disks.md](etcd-old-disks.md)).

## The protocol

All that is agreed is one value, the *record*: the latest epoch, and each run's definition, saves and history.

1. A plan names the step. Each node copies that state, and its vault syncs the pieces on two machines. Their
   names hold the run, the step and the epoch.
2. The parts of the manifest come up the tree. The coordinator checks that the ledger holds up to that step,
   that the pieces have as many agents as the ledger, and that each has its copies.
3. One compare-and-swap writes the record, on condition that neither it nor the coordinator's key has changed.
4. The keepers secure the same bytes as the anchor.
5. Only then does `Registry::record()` show the step. Clients, and the orders to delete, read nothing else.

Starting an epoch, submitting, stopping and resuming are steps 3 to 5 with another edit. A new coordinator
begins by doing them with no edit at all.

## Why it is safe

- **No partial state.** A node makes a state only from whole frames of its own epoch, and a manifest has one
  part from every node of that epoch.
- **No step in two versions.** What a client has heard was secured, so every later store starts from it, and
  every later coordinator appends to it. A record that was committed but not secured was shown to no one:
  the next coordinator either secures it, or never learns of it.
- **No epoch twice.** An epoch is used only once it is secured. So epochs rise across generations of the store
  with no help from generation numbers, and a piece's name never stands for two contents. That fails if the record itself goes back:
  epochs then [leap by a random amount](entries.md).
- **A lost answer.** A compare-and-swap is repeated until it is answered. If it is refused, the stored bytes
  tell whether an earlier attempt went through: they include the author's term.
- **No late deletion.** An order to delete carries a moment (epoch, step), and spares all that was begun after
  it. What was begun before it, and is not in a record secured since, can never be wanted again.
- **The lease proves nothing.** It only keeps nodes from fighting over the role.

## Choices

**Holders are not in the record.** The first sketch listed who holds each piece. Every repair would then be a
commit, and an old disk would make the list false. Now nodes tell their inventories with their heartbeats,
and one loop compares what is needed with what is there. That one loop covers an empty disk, an old disk, a
copy that comes back, draining, and resuming a local run on fewer folders.

**History moves out of the record** in chapters of 64 KiB, which are blobs in the vault. A chapter is synced
before the commit that names it. Chapters and the model get a third copy where there is a third machine,
since they are the dearest to lose ([lost-history.md](lost-history.md)).

**Joining and draining lose no work.** The epoch saves the state that it has reached, and the next starts
from it. If the user has named an interval, that save is not announced, so that the saved steps are the same
multiples in every run. A fault soon after does not lose it. Its price is a save and a restore; handing regions over between epochs would be
quicker, and would be a second path with its own faults.

**A lost saved step** is waited for up to 30 s, unless all the nodes that wrote it are there. Then it is
recomputed from an older save or the first state, and stored again in silence. If its digest comes out
different, the run fails: the model is not pure.

## Wrong guesses

- I took a deposed coordinator to be harmless to clients, since all that it knows was secured. The
  simulation showed that being old is enough to mislead. A request now waits for proof of office.
- I ended a run at the first word of a model's mistake. Which saves survived then depended on which node was
  ahead. Now the run fails once all nodes have reached the step before, and its save is in.

## Limits

The record is at most 1 MB, and a manifest takes about 70 bytes a node, so 1,000 nodes can keep about a dozen
steps. A submission that plainly asks for more is refused; a run that finds out later fails with its last
saved step intact. Copies that nobody reads were not checked for damage at first; [now they are](previous-save.md).
