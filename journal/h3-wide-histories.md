# H3: a wide history was never saved

**How it showed.** A quick model with six histograms of 4,096 bins went back to its first step for ever, with no fault. So did one with 220 readings of the longest lag.

**The cause.** The history between two saves is one blob, of at most 48 MiB. A save was planned once the rows that had *arrived* passed 16 MiB, but by then the plans were up to 272
steps further. The values that readings look back on are one parcel, with the same limit.

**The fix.** The most that a row can take is known from the model, so the save is planned at a step that is known beforehand (`src/cluster/history_size.hpp`).
A model that does not fit even so is refused before its run begins. [L1](l1-unreadable-record.md) has the part of H3 in which sweeps filled the record.

**Tests.** `test_wide_histories.py`, and one in `test_lasting_troubles.py`.

**The cost.** A run with `--save-every 0` is saved every 200,000 steps at the latest, where it was about twice that.

**What is left.** Each chapter of history takes about 60 bytes of the record for good, so a run fails after some 17,000 chapters. Its saved steps are intact, and `--from` goes on.
Merging old chapters would end that, but readers hold only saves against deletion, and would lose a chapter that is merged under them.
