# H29: An export with many letters could not be imported

**How it showed.** `run --import` of a whole export failed with "cannot store more than 48 MiB in one parcel or blob", where 20,000 cells each wrote to all their neighbours. An independent tester of the core found it.

**The cause.** A parcel was cut to size by its agents alone, and then took all the letters to them.

**The fix.** Letters beyond 32 MiB go into parcels of their own, as in a save.

**The test.** `test_a_state_whose_letters_far_outweigh_its_agents_can_be_imported` in `test_continuing.py`.

**What it cost.** An import with 32 to 48 MiB of letters in one parcel has another hash than before, so `--reuse` does not take an earlier version's run for the same.
