# A reader ran out of descriptors

An independent test of a machine's limits found it in 0.2.0.

**How it showed.** With 24 nodes and 48 descriptors, `verify` called sound copies unreadable.

**The cause.** Every copy of the last step was kept open.

**The fix.** Files are kept open only while descriptors are to spare, and first copies before others. To hold nothing in a folder at rest was considered, but a resume or a job may begin to delete there during the reading.

**Tests.** The case `reader_runs_out_of_descriptors`.

**What it cost.** Beyond that bound a running run can delete a file first, and the reader then fails.
