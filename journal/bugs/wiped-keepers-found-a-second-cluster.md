# Wiped keepers founded a second cluster

The manual of 0.2.0 admitted it.

**How it showed.** The keepers lost their data while the other machines were away. With a fresh copy of the first files, a `submit` founded an empty cluster, which denied the first one's runs.

**The cause.** The founding was noted only in the data folders and beside the keys.

**The fix.** Nodes and clients also note it in their user's folder of states. One keeper or client that has such a note keeps all the others from founding anything.

**What lost.** An explicit word to found would break every script that follows the manual, and would then stand in those scripts. Waiting for every listed node misses those that joined later, and the manual allows listing nodes that never start.

**Tests.** The case.

**What it cost.** A file of some 200 bytes for each cluster or job, which nothing deletes. Where every keeper and the submitting user have lost their homes as well, they are [at a first start, bit for bit](../founding.md).
