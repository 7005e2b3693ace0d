# An heir that was known to compute other bits got a region

An independent test of the record found it, with a spare whose `fmod` was wrong in the last bit. The heir was found out by its digest, the run rolled back, and it then announced wrong steps and ended with 0.
The unit test knew of it: it cut the heir's power once that was found out.

**Cause.** The mismatch only ended the epoch, as a passing fault. Nobody was accused, and the heir counted as an ordinary node by then. A replay whose frames differed from the lost node's ended in the same way.

**Fix.** Both mismatches are now a *dispute* (`suspects/disputes.hpp`). The heir repeats it in every heartbeat, so that any coordinator hears it, and the run's metadata then lists both nodes with their machines.
They are left out as those that cannot load the model are, so even a run that lacks machines does not take them back. `halo status` warns that earlier steps may be wrong.

**Not chosen.** A sentence in the table of suspects ends after a term, and with its coordinator. To bar only the heir would trust the node that had the region, though nothing shows which is right.

**Wrong guesses.** We first barred them only from that run, lest one impure model use a cluster up. An independent test of the fix showed [the next run ending wrong](../../tests/cases/record/next_run_uses_disputed_machine.py), so they are barred until the run is forgotten.
It also showed the run [restoring a checkpoint](../../tests/cases/record/disputed_checkpoint_is_restored.py) that the faulty leaver had just computed. A checkpoint in which either had a part is now given up.

**Not mended.** If the leaving node was the faulty one, the steps that were announced before are wrong, as may be the rows that it recorded, and only the warning tells of it. A third machine could settle that by computing the region again.

**Tests.** `HeirWithOtherBits`, which leaves the heir running, `LostRegions.DoNotGoBackToANodeWhoseBitsTheReplayHasRefuted`, and [the case](../../tests/cases/record/heir_with_other_bits_steps_on.py).
`OneHeir.WithAnotherDigestSendsAndReportsNothing` now expects the new cause.

**Cost.** One field in the heartbeat and one in the run's metadata. A dispute costs the cluster a sound machine too, and the run its checkpoint, and a small cluster may have to wait for another.
