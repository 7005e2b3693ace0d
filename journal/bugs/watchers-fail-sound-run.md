# Watchers got a sound run failed

An independent test of the core found it in 0.2.0.

**How it showed.** A rule was blamed for the memory of the history that watchers were reading.

**The cause.** [That memory had no bound](watchers-take-coordinator-past-memory-limit.md), and the watchdog sees only the whole process.

**The fix.** It has one.

**Tests.** The case `watchers_fail_sound_run`.

**What it cost.** None.
