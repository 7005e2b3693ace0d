"""What can go wrong."""

from typing import Any


class HaloError(Exception):
    """The base of every error of this package."""

    def _render_traceback_(self) -> list[str]:
        """IPython shows this in place of a traceback, which would bury the advice under our own code."""
        return f"{type(self).__name__}: {self}".splitlines()


class BadInput(HaloError, ValueError):
    """An argument, a parameter or a model is wrong. The message says what to change."""


class RunFailed(HaloError, RuntimeError):
    """The input was accepted, but the work could not be finished. Saved steps are intact."""


class SweepFailed(RunFailed):
    """Some runs of a sweep have failed. The others' values are in `result`."""

    result: Any = None


class HaloWarning(UserWarning):
    """The work goes on, but its results are in doubt. The message says what to change."""
