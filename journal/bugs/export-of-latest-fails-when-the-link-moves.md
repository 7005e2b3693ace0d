# An export of `latest` failed when the link moved

An independent test of the batch jobs found it in 0.2.0.

**How it showed.** It failed after 5,994 rows, although the archive that it began with was whole.

**The cause.** Each file was opened by way of the link.

**The fix.** An archive's path is resolved once.

**Tests.** The case `export_of_latest_fails_when_the_link_moves`.

**What it cost.** Messages name the files of an archive by their full paths.
