"""Tests of open bugs and of limits. Each asserts what would be right, and docs/ lists it.

Only a failed `expect` is the expected failure. Any other, such as in setting the test up, fails as usual.
With the fix, take `@known_bug` off and leave the test where it is.
"""

import pytest


class BugShows(AssertionError):
    pass


def known_bug(name, *, race=False):
    """The test fails if the bug does not show, unless showing takes a `race`."""
    return pytest.mark.xfail(reason=f"{name}: see docs/known-issues.md", raises=BugShows, strict=not race)


def expect(holds, complaint):
    """The check that the bug breaks."""
    if not holds:
        raise BugShows(complaint)
