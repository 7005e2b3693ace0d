# A thread that could not start aborted the command

An independent test of the commands' limits found it.

**How it showed.** Under `ulimit -v`, `export` and `observe` died of SIGABRT.

**Cause.** TBB starts its threads late, from one another, and throws where nothing can catch it.

**Fix.** A handler for `std::terminate` names the limit, and exits with 1. Trying the threads beforehand was not chosen, since the memory may be gone
by the time that TBB starts them.

**Test.** `test_threads_that_cannot_start_end_no_command_by_a_signal` in `tests/system/test_users_files.py`.

**Cost.** The command does not go on with fewer threads, and an export may leave its `.partial` file.
