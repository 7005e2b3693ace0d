# `recover` waited for ever beside a drained keeper

The campaign of lost metadata found it, with seed 5.

**How it showed.** Two nodes were left: a drained keeper with metadata, and an empty node that is no keeper. `halo cluster recover` named all others, and then waited without a word.

**The cause.** Neither stood for leader. The drained one is not offered a seat. The empty one knew only the first voters, and waited for the drained one, which was not named as gone.

**The fix.** A node that `recover` offers a seat stands if it has no metadata of a cluster that has been used. Its campaign still needs an answer from every known node that is not named, and takes the newest metadata.

**Test.** `drained_keeper_test.cpp`. **Cost.** None.
