# Root inits cluster through foreign link

An independent test of the fixes for root found it. Root gives `halo cluster init --out` a path through another user's link, and writes the cluster's file and its key wherever that user has aimed it.

**Cause.** `cluster init` never made the check.

**Fix.** It does.

**Test.** `limits/root_inits_cluster_through_foreign_link`. **Cost.** None.
