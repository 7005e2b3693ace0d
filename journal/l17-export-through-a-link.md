# L17: A failed export through a link destroys the earlier file

**How it showed.** A reading of `PendingPath` suggested it, and a test showed it. If `--out` was a symbolic link, an export that failed left part of its rows in place of the earlier file.
Another test showed that root wrote through another user's link, if a link of its own led to that one.

**The cause.** Every link was written in place, as a device is, so that `/dev/stdout` would work. Only the first link's owner was looked at.

**The fix.** Links are followed one by one, and the file at their end is replaced by renaming, like any other. Root refuses another user's link anywhere in that chain.
Two kinds are still left to the kernel, and written in place: a link in `/proc`, which stands for an open file, and another user's in a sticky folder, which the kernel may refuse to follow.

**The test.** `test_an_export_through_ones_own_link_replaces_the_file_whole_or_not_at_all`, and its two neighbours in `test_planted_links.py`.

**What it cost.** The file's folder must be writable, and the new file does not inherit the earlier one's mode, as without a link. `halo export` names the file that it wrote, and not the link.
