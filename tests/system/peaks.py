"""Measures the memory that a local run's nodes take."""

import contextlib
import re
from pathlib import Path

from harness import start_run, wait_until

RUNAWAY_MIB = 2000


def watch_peak(process, has_ended):
    """The most resident memory of any node in MiB, until `has_ended()`, or until that is RUNAWAY_MIB."""
    peak_mib = 0

    def look():
        nonlocal peak_mib
        is_last = has_ended()
        for node in process.events("node"):
            with contextlib.suppress(OSError):
                if found := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text()):
                    peak_mib = max(peak_mib, int(found[1]) / 1024)
        assert peak_mib < RUNAWAY_MIB
        return is_last

    wait_until(look, "the run to end")
    return peak_mib


def run_with_peak(scenario, folder, *arguments):
    """Returns the ended command, whatever its exit code, and that peak."""
    with start_run(scenario, folder, *arguments) as process:
        peak_mib = watch_peak(process, lambda: process.popen.poll() is not None)
        return process.finish(code=None), peak_mib
