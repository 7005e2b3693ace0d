# One table of suspects

**The problem.** Blame had grown bug by bug. Four parts each had a back-off of their own, and the rules that fed them were spread over `Launcher`, where only a whole simulated cluster could test them.

| What failed | Kept in | First term | Doubled | Forgiven |
| --- | --- | --- | --- | --- |
| A node | `Quarantine` | 20 s | once served | at a save, after the term and a minute of work |
| A link | `LinkGraph` | 20 s | once over | at a save, after twice the term and a minute |
| A disk that refused | the node's `Intake` | 60 s | once over | after four hours |
| A slow disk | `Membership` | none | | at its first quick write |
| A load of the model | `ModelSupply` | 5 s | at each try | at the node's restart |

**The design.** `SuspectTable` has one row for each node, processor, link, disk and load of a model, and one rule. `Blame` turns the evidence of a fault into rows, and `SlowNodes` [does so for speeds](slow-nodes.md).
None of the three has a clock or does I/O, so `suspects_test.cpp` is a set of transcripts.

| Weighed | Why not |
| --- | --- |
| Deaths and vanishings as rows | They have no term. They decide whether the *run* fails, and must be in the metadata, since the coordinator may be the next to die |
| The table in the metadata | Every failure would cost a commit. The one fact that a successor needs is in a heartbeat: see below |
| One first term for all kinds | A new try of the model costs the run nothing, and users are told 5 s |

**It saved no lines.** We had hoped for many hundreds. The four back-offs were about 130 lines together; the bulk of the old classes is the rules for particular faults, each of which a test pins.
A search for unused functions, members and fields in `src/cluster` found none.

## Replacements served their predecessors' terms

With a kill every 10 to 20 s, each followed by a fresh machine, newcomers were set aside for 20, 40 and up to 160 s. A new name [inherits the failures](bugs/a4-new-names.md) of the node that has just gone, and in such a
cluster every line of heirs fails in the end.

| Option | |
| --- | --- |
| Never inherit | A container that restarts under a new name every 10 s would cost a rollback each time again |
| Forgive an heir once it has outlived two other nodes | Three such containers would excuse each other |
| Forgive it after a fixed time | Any time is too long for some cluster and too short for another |
| **Forgive it after 15 s and a third of the median member's age** | Where most nodes are steady the bar keeps rising, so a restarting one is caught. Where all come and go, all are young |

Two losses with no save between them also made the run rest for 6 s and step singly, to tell whether a rule kills nodes. A step that a later epoch has *reached* now ends that suspicion.

## A coordinator with a slow link (H2)

At 256 kbit/s the coordinator saved nothing in three minutes. **We had guessed** that its commits were stuck. Its log showed that they went through, in 7 s each. It blamed the three sound nodes in turn, a fault every 30 to 50 s,
and would have passed its role on only at the sixth.

It now does so at the second, if the faults and the tests of its links have involved most other members. For 30 s its heartbeats then say that it has blamed itself, and the successor sentences it at once.
Otherwise that one would need two more faults to learn the same. And a coordinator now gives up any change that has failed for 15 s, whether or not small requests succeed.

**Two first tries failed** existing tests.
- The former coordinator was sentenced after a round of *unexplained* faults too. But that round has already shown that its absence does not help, and the next round ran on too few nodes.
- Damaged messages look like silence, so coordinators fell out with everyone and passed the role round. The rule does not apply once damage has been seen.

A third failure came from the disks: a run that waits for room went by the node's own memory of a refusal, which no longer doubles. It now goes by the table.

## Crowded cores (H11)

80 nodes on one core, in the first step of `jumpers`; one run each, on a loaded machine.

| | Outcome |
| --- | --- |
| Before | The keepers lose their leader after 7 s, and the coordinator its role. One rollback, 58 s |
| Handshakes in a queue that yields to all else on the loop | Keepers and heartbeats hold. After 10 s "node12 cannot reach" a peer: a rollback |
| And no probe of a peer whose handshake is under way | No rollback, 31 s |

The probes needed a control connection to every awaited peer, so they doubled the handshakes that they were waiting for. Neither the table nor a thread for the coordinator had any part in this.
A thread for handshakes was not built: the port's guard and the tickets belong to the loop.

**Cost.** A link that fails in the middle of a handshake is found by the connection's time-out, within 60 s, and not by a probe in 8 s.
