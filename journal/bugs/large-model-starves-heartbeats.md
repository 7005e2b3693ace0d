# A large model starved the heartbeats

An independent test of the core found it in 0.2.0.

**How it showed.** A model with an image of 31 MiB was submitted to nine sound nodes with links of 100 Mbit/s. After 140 s the run had had 9 recoveries, and was not done.

**The cause.** The plug-in went to each node in one message of the control lane, and the heartbeat replies queued behind it.

**The fix.** For a plug-in of more than 2 MiB, an epoch or a trial names the stored blob, and each node fetches that on the bulk lane. A failed fetch counts as a failed load.
Smaller ones are still sent along, which needs no link but the one to the parent.

**A first version** still had two recoveries: a blob is one message, and a node gave its replica up after 8 s. It now waits while bytes arrive, as a client does.

**Tests.** `large_model_test.cpp`. The case `large_model_starves_heartbeats`.

**What it cost.** None.
