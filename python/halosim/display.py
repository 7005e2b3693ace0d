"""What a user sees while work goes on."""

from __future__ import annotations

import sys
from typing import Any

from tqdm import tqdm


def ipython() -> Any:
    """The shell that this code runs in, or None."""
    return sys.modules["IPython"].get_ipython() if "IPython" in sys.modules else None


def is_watched(progress: bool | None) -> bool:
    """By default progress is shown in notebooks and terminals, and not in the logs of batch jobs."""
    return (ipython() is not None or sys.stderr.isatty()) if progress is None else progress


def progress_bar(progress: bool | None, total: int | None, unit: str) -> Any:
    """It is text, so it needs no widgets. A notebook would show standard error in red."""
    file = sys.stdout if ipython() else sys.stderr
    return tqdm(total=total, unit=unit, file=file, disable=not is_watched(progress))


def say(text: str) -> None:
    """Prints above any bar."""
    tqdm.write(text, file=sys.stdout)
