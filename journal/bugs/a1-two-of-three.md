# A1: Two machines of three run, and wait for an operator

The documents of 1c83617 admitted it, and the review of that commit listed it as a bug.

**How it shows.** Of three machines, A is away, so B and C become the only witnesses. B is lost, and A starts again. A and C wait for B, or for `halo cluster recover`.
A majority of three fixed seats would go on. `test_absent_witnesses.py` shows it, and is expected to fail.

**Why no safe system goes on.** Any one disk may come back old without showing it. Suppose that the returner and either survivor go on. Then take this history:

1. A is away. A copy of its disk is made, and B and C go on.
2. C is cut off, and A starts. To A and B this is the case above, so they go on, and confirm a step.
3. A loses its power, and comes back with the copy. B is cut off, and C's link is mended.

C has run without a break, and has seen B fall silent. A has the disk with which it left. That is, message for message, the case above, so they go on without the step that was confirmed.
It took one old disk and no lost machine. Spin finds such a loss if a witness that has restarted counts beside one that has not: `TRUST_A_RETURNER_BESIDE_A_SURVIVOR` in [tests/spin](../../tests/spin).

| Option | Why not |
| --- | --- |
| Keep A's seat | A has restarted, so it would still not count. It would help only an A that was merely cut off. But then A and B can confirm a step without C, so a restarted B and C could no longer go on by themselves: B's disk may be from before that step. While one machine is dead, every restart of another would need an operator |
| Let only one survivor, chosen beforehand, go on with A | That is safe only if the chosen one is in every quorum, and so helps in half the cases. It needs a quorum of one of two witnesses |
| Go on after a delay | B may be cut off for longer |
| Go on, and let the entries repair the record | Clients would get stale answers meanwhile, with nobody's word for it |

Nothing was changed. Four machines get past this unattended.
