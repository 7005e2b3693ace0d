# H3: a wide history was never saved

The review of 1c83617 found the first cases.

**How it showed.** A quick model with six histograms of 4,096 bins went back to its first step for ever, with no fault. So did one with 220 readings of the longest lag.

**The cause.** The history between two saves is one blob, of at most 48 MiB. A save was planned once the rows that had *arrived* passed 16 MiB, but by then the plans were up to 272
steps further. The values that readings look back on are one parcel, with the same limit.

**The fix.** The most that a row can take is known from the model, so the save is planned at a step that is known beforehand (`src/cluster/history_size.hpp`).
A model that does not fit even so is refused before its run begins. [L1](l1-unreadable-record.md) has the part of H3 in which sweeps filled the record.

**Tests.** `test_wide_histories.py`, and one in `test_lasting_troubles.py`.

**The cost.** A run with `--save-every 0` is saved every 200,000 steps at the latest, where it was about twice that.

## Chapters filled the record

**How it showed.** Each chapter took about 60 bytes of the record for good, so a run failed after some 17,000 saves with 64 KiB of history each, and sooner in a full record.

**The fix.** When the short chapters at the end of a history come to 8 MiB, or are 128, the next chapter is stored with all of them in front, and replaces them in the commit
that announces its step (`history/chapter_writer.hpp`). If any of that fails, the new chapter is stored alone. A merged chapter is recomputed like any other.

Readers hold only saves against deletion, and readers of a folder can hold nothing. So one that misses a chapter opens the run again, and reads the same announcements
from the chapter that has replaced it. A watch is told a long chapter in parts of 256 KiB.

**Tests.** `History.ShortChapters*`, `History.AChapterThatIsLost*`, `MergedChapters`, and `test_the_chapters_of_one_run_do_not_fill_the_record`, which is `long`.
The simulation's histories are too short to be merged. With the threshold set to two chapters, it passed too.

**The cost.** A history beyond 8 MiB is written twice, and the step at which it is merged is announced later by that. A lost chapter takes longer to recompute.
The chapters of earlier versions are not merged, since the record lacks their lengths.

**What is left.** The record still grows, by about 60 bytes for each 8 MiB of history, and by a few bytes for each save whose interval differs from the last. An empty one
has room for over 100 GB of history. Listing the chapters in a file would end that too, but that file could not be recomputed, and nothing could be repaired or deleted without reading it.
