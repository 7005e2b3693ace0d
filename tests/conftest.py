"""A test may be skipped only for a reason that is listed here."""

import re

import pytest

EXPECTED_SKIPS = [
    "runs only with scripts/test --long",
    # What the machine lacks.
    "needs? root|only root can",
    "for x86-64|processor",
    "needs systemd|needs both compilers|this g\\+\\+ does not skip the rounding",
    "this file system does not count",
    # test_copies_of_inputs.py can lose a race in its set-up.
    "the import was over before it could be paused|etcd was bootstrapped anew",
]


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2]
        if not re.search("|".join(EXPECTED_SKIPS), reason):
            report.outcome, report.longrepr = "failed", f"tests/conftest.py does not expect this: {reason}"
