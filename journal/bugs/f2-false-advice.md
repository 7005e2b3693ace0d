# F2: clients advised `recover` for sound machines

The project's own tests found it, and the review of 1c83617 traced its cause.

**How it showed.** `test_link_that_drops_only_large_packets[coordinator-in]` failed in 11 of 90 runs under heavy load: a watcher printed the
advice to name four working machines to `halo cluster recover`.

**Cause.** A node that is cut off takes all others for lost. A client passed its words on in three ways: if it was the first node asked; if it was
a coordinator that added them to an ordinary answer; and if the other nodes had an obstacle too, such as "etcd is starting".

**Fix.** Only an answer that sends the client elsewhere carries a node's obstacle. The client tells it once every node on its list has been asked
since any had none, and only if no other obstacle is more common. Eight nodes that agree are believed at once, since a long list takes minutes.
A client that reaches only the cut-off side still hears the advice, which no client could tell from the truth. So `recover` must itself be safe.

**Tests.** In `tests/unit/cluster/clients_test.cpp`: `TheFirstNodeAskedIsNotBelievedBeforeTheOthersHaveAnswered`,
`ANodeThatBlamesTheOthersIsNotBelievedWhileMostOfThemWaitForSomethingElse`, and `TheOnlyNodeThatAnswersIsBelieved` for the opposite mistake.

**Cost.** Where machines are silent, a true reason for waiting is printed about 3 s later.
