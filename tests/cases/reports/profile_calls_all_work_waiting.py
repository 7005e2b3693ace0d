"""If halo inherits a signal mask that blocks SIGPROF, `halo profile` says that a busy model waits for 100%
of its time, with exit code 0 and no warning.

Promise: docs/profile.md: waiting is "Time in which a thread had no work, or no core", and only "A model
must leave the signal SIGPROF to halo"
"""

import json
import signal

from _common import CONTROL, bug, halo, no_case, ok

result = halo(
    "profile",
    "epidemic",
    "--set",
    "scale=20",
    "--steps",
    300,
    "--threads",
    1,
    "--json",
    preexec_fn=lambda: signal.pthread_sigmask(
        signal.SIG_UNBLOCK if CONTROL else signal.SIG_BLOCK, [signal.SIGPROF]
    ),
)
if not CONTROL and "SIGPROF" in result.error:
    ok(f"it names the signal: {result}")
if result.code != 0:
    no_case(f"the profile gave {result}")
profile = next(event for event in map(json.loads, result.out.splitlines()) if event["event"] == "profile")
parts = sorted({row["part"] for row in profile["rows"] if row["seconds"] > 0})
(ok if "rule" in parts else bug)(f"the parts that took time are: {', '.join(parts)}")
