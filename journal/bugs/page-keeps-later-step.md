# Page keeps later step

An independent test of the live page found it. `halo serve` shows a link, which is moved to an earlier archive of the same run; the picture, the charts and the metrics stay those of the later step. The same holds for a folder that is restored from a copy.

**Cause.** The story and the pictures were kept for as long as the run's id stayed.

**Fix.** Those beyond the last step of a run at rest are dropped.

**Test.** `clients/page_keeps_later_step`. **Cost.** None.
