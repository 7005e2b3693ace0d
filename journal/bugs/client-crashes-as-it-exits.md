# `verify --sample` of a cluster now and then crashes as it exits

The full CI found it on a busy machine. All windows had agreed, and then the command ended with "double free or corruption", or a segmentation fault. It repeated twice in about 1,500 tries.

**Cause.** A core file showed it. The windows' threads are TBB's, and take turns at the connection, so they use OpenSSL. They end only when TBB's library is taken apart, during `exit`, and nobody waits for them. Each then frees its part of OpenSSL's state, while the main thread frees all of it.

**Wrong guesses.** We suspected the thread that holds the step, and background work that outlives its connection. The thread sanitizer saw nothing, since that build has no threads of TBB.

**Fix.** A command ends once its own globals and the models' are destroyed. No shared library is taken apart, which also covers the threads that look up names. `tbb::finalize` would mend only this case, and could wait for a rule that never returns. Builds with sanitizers end as before, since they look for leaks last.

**Test.** `test_a_command_takes_no_library_apart_under_its_last_threads`. The race itself is too rare for a test.
