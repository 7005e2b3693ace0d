# Stale records, and the wait for former members

## The problem

A candidate needs the quorum of the newest record that it sees. That leads from an old list of witnesses to the present one, because some member of
every old quorum took part in the next change and remembers it. Independent tests of 1c83617 found two quorums of which that is not true.

1. **An operator shrinks it.** Witness 1 is away, and 4 takes its seat. 2 and 3 are destroyed. 1 returns, and is told `recover --gone 2 3`. It is then
   the only witness on its own list. It won at once, and wrote its record over that of 4, which had never stopped.
2. **A wiped node fills it.** Nodes 1 and 2 grow to four. 2 is drained and wiped, and 1 is put back from an early snapshot. One old disk and one empty
   disk are a quorum of the list {1, 2}. A finished run was lost in 6 of 18 tries, with 3 and 4 running all the time.

The second had been met before. Such a quorum then asked the other nodes *that its record lists*, and gave them a minute. But the old record
lists nobody who joined later, so it asked nobody and waited for nothing.

## What cannot be had

Take the second case, with 3 and 4 out of reach and the first files on 1 and 2. Those two are then, bit for bit, a cluster of two after a power cut that
emptied one disk, which must go on with nobody there. So any protocol that keeps that row of docs/faults.md goes on after some time. What can be
chosen is that time, and how many other places are consulted.

## Options

| Option | What came of it |
| --- | --- |
| Count no empty disk | Safe, with no clock. But two or three machines would wait for an operator after a power cut that empties one disk. Not built |
| Hear every listed node, without limit | Tried earlier: 4 of 90 schedules did not end, since drained and dead nodes are listed for ever. It also misses whoever joined later |
| Hear every listed node, for up to a minute | This was 1c83617. Of six seeds, the first case fails in six and the second in three |
| Let a drained node leave a mark | It is wiped, which `halo drain` allows |
| Let both sides go on, and have the stale one give way when they meet | Both may have confirmed things by then, under the same generation and epochs. Not built then; [entries](entries.md) later made it safe, as a second defence |
| **Ask all who are known, listen for the others, and have the present witnesses call** | Built |

## The design

The record lists the last 256 nodes that have been witnesses. The steward calls on each every 2 s, and so does a witness that has no steward, as node 4
has none in the first case. A stale candidate is a witness of its own record, so it is among those. Votes, `keys/known.toml` and the operator's command name
witnesses too.

A candidate whose quorum is of either kind asks every node that it knows of, for no promise, and adopts any newer record. How long it waits depends on what a
silence means.

| Who is silent | Beside an empty disk | In `recover` |
| --- | --- | --- |
| Nobody that it knows | 20 s | 20 s |
| A node that its record or the cluster file lists | A minute, since some are gone for good and nobody is there to say so | Without limit. The operator is there, and is told whom to name |
| A node that was drained or declared gone | A minute | Not waited for. Otherwise every machine that was ever replaced would have to be named |
| A witness that someone names and its record does not list | Without limit: every witness is listed, so the record is stale | Without limit |

A call can be stuck for 15 s in a connection that was made before the node started, and the next comes within 2 s. That gives the 20 s. They are counted in ticks,
so a candidate that is paused has not listened. They are the price: every `recover`, and every power cut that needs the word of an empty disk, takes that much longer.
No quorum is smaller than it was.

## Wrong guesses

- *Only a candidate can be stale.* Spin found a steward that sleeps through the growth and the drain, and wakes beside the old disk and the wiped one. It never stands
  again, so it never searched. It now counts an empty disk beside a restarted witness only if its own campaign searched while that very life was empty.
- *Before the first generation there is nothing to lose.* True of that record, but its lineage may have been founded since. A campaign from such a record now draws a new one.
- *A list of hints needs no checksum.* It did once a name in it could make the cluster wait.

## Evidence

`StaleRecord` in `tests/unit/keeper` and `tests/system/test_stale_records.py` play both cases. The Spin model has both, with the assumption that every node that is not gone
answers in time.

| Bounds | States | Without the search |
| --- | --- | --- |
| Two witnesses grow to three others; one is drained and wiped, and one has an old disk | 867,358 | A loss is found |
| Three witnesses, of which one is replaced; two are destroyed and declared gone | 33,064 | A loss is found |

Afterwards there was no violation or hang in 3,000 of the keepers' schedules (seeds from 40,000 and from 42,000), in the same seeds with shared machines, or in
4,000 schedules of whole clusters (from 810,001, and with an operator from 900,300,001).
