# The files that cannot be recomputed

**The problem.** A run's model and its imported first state are the only files that the cluster cannot make again. An
independent test lost both, after they had been confirmed. `tests/system/test_copies_of_inputs.py` has the cases; each of its tests
fails on 02fc94b.

## An import that two clients wrote

The run's id was a hash of its definition, so two identical commands stored pieces of one name. I had taken that for a
feature, thinking that they would store the same bytes. They do from a file. A saved step that is read from a cluster arrives in
whatever order its holders answer, so the bytes differed. A node wrote each upload straight into the final file, so the slower
client overwrote what the faster had had confirmed.

There were three faults here, and each is mended by itself.

**1. One name for two contents.**

| Option | |
| --- | --- |
| Sort the parcels | Mends this source only, and needs the whole state in memory or two passes |
| Name pieces by a hash of their content | Right, but says nothing of who owns a file, so nothing can delete what a dead client left |
| **The record gives each attempt its own run id** | One more commit for each submission. All names then differ, and every file has an owner |

**2. A confirmed file could be written to.** Truncating would have cured one symptom. Now an upload goes to a temporary file,
which is synced and then renamed (`checkpoint/server/intake.hpp`). A name that is in use is compared, and other bytes are refused. This also
holds if an operator's `halo cluster recover` brings back an older record, which gives out ids and epochs a second time.
It removed three special cases that had grown around writing in place (a failed write over a whole copy, over a damaged one, and before the
first scan), and one of a piece's two syncs. Its price: mending a damaged copy needs room for a second file.

**3. The coordinator believed the client.** A long import is stored part by part. If the first part's holders were wiped
meanwhile, the client still listed them, and the run was admitted; `--forget-earlier` then deleted the source. Nobody had reported
this; I found it by asking what else the word "stored" rested on. Now the coordinator calls the roll and counts the copies in the nodes' own
inventories. If some are lacking, the client has more made, or fails with the source intact.

## Deleting what nobody owns

Nodes were told the last 32 forgotten runs, once a second, so quick runs or an absent node left files for ever, and an import
that was never submitted was on no list at all. Now they are told the ids that are *in use*, and how many have been given out.
Any other id is retired for good, so the order is safe however late it comes.

An upload whose client has gone is retired by a commit, and not by a timer on the nodes. A timer could delete the files of a
client that was only paused, just as its run was admitted. After a commit, that client is refused.

"Delete all that is not listed" is dangerous for a data folder that has come from another cluster. So three digits of every id
are the same throughout one record, and random, and ids with other digits are left alone. One foreign cluster in a thousand
has the same digits; the keepers' check of the cluster's identity is the first guard.

## A model with no copy

The check before a save asked whether a file *that had copies* had too few, since a chapter of history with none is recomputed
and must not hold the run up. The model went through the same line.

| Option | |
| --- | --- |
| The coordinator stores it again from its memory when it has no copy | Leaves three copies, and a window in which a power cut loses it |
| **Every node that loads it keeps it on its own disk** | A few hundred kilobytes and one sync for each node and run, off the path of the steps. No protocol: the node looks after its own file, and the usual repair spreads it |

For that, any node must be able to make the very same file, so the model's blob is not compressed: two versions of LZ4 need
not give the same bytes. If no node has it at all, the user does: any `halo submit` of the same model stores it again, and a local run has `model.so`.

An import that has lost every copy does not hold saves up, since no saved step needs it. `halo status` warns of it.

## Why 60,000 simulated schedules missed all this

- The simulated import was *one parcel*, the same bytes at every attempt. Overwriting it changed nothing.
- There was one submitter. It could be restarted, but faults were aimed only at messages that nodes send, so seldom during an upload.
- The faults spared the last copy of the model, because the documents excluded its loss. The exclusion had hidden the bug from the test.
- The check for leftovers passed over all of epoch 0, which is where an interrupted import lies.
- The audit compared only the lengths of files.

The simulation had been given the same assumptions as the code. Now up to three clients submit at once, each with the
parcels in another order; they die or are paused at messages of their upload; one more dies in an upload that is never repeated;
a fault takes every copy of the model, and the user helps only if no node has it in memory; every file that the record names must
have its seal on every disk; and at the end no other file may be left.

To see that it would now notice, both bugs were put back (`tests/planted`, `e` and `f`). Of seeds 1 to 300, 7 fail with the first and 19 with the second.
