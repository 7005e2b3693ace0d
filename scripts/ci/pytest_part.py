"""Runs pytest for the scheduler.

pytest_part.py list LIST [PYTEST_ARGUMENT]...        writes the tests that pytest would run to LIST
pytest_part.py run LIST REPORT [PYTEST_ARGUMENT]...  runs the tests in LIST; their times go to REPORT
"""

import json
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest


def shares_a_fixture(item: Any) -> bool:
    """pytest's own fixtures have no `baseid`, and cost nothing to make again."""
    fixtures = [overrides[-1] for overrides in item._fixtureinfo.name2fixturedefs.values()]
    return any(fixture.scope != "function" and fixture.baseid for fixture in fixtures)


class Lister:
    def __init__(self, listing: Path) -> None:
        self._listing = listing

    def pytest_collection_finish(self, session: pytest.Session) -> None:
        self._listing.write_text(
            json.dumps([[item.nodeid, shares_a_fixture(item)] for item in session.items])
        )


class Runner:
    def __init__(self, listing: Path, report: Path) -> None:
        self._names = set(json.loads(listing.read_text()))
        self._files = {Path(name.partition("::")[0]).name for name in self._names}
        self._report = report
        self._outcome = "passed"

    def pytest_ignore_collect(self, collection_path: Path) -> bool | None:
        """Every folder is still visited, so each conftest.py applies as it does in a whole run."""
        return (collection_path.suffix == ".py" and collection_path.name not in self._files) or None

    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        items[:] = [item for item in items if item.nodeid in self._names]

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if not report.passed and self._outcome != "failed":
            self._outcome = report.outcome

    @pytest.hookimpl(hookwrapper=True)  # type: ignore[untyped-decorator, unused-ignore]
    def pytest_runtest_protocol(self, item: pytest.Item) -> Iterator[None]:
        began, used = time.monotonic(), sum(os.times()[:4])
        self._outcome = "passed"
        yield
        self._names.discard(item.nodeid)
        figures = [time.monotonic() - began, sum(os.times()[:4]) - used]
        with self._report.open("a") as report:
            print(json.dumps([item.nodeid, self._outcome, *figures]), file=report)

    def left_out(self) -> list[str]:
        return sorted(self._names)


def main(mode: str, listing: str, *rest: str) -> int:
    sys.path[0] = os.getcwd()  # as with python -m pytest
    if mode == "list":
        return pytest.main(["--collect-only", "-qq", *rest], [Lister(Path(listing))])
    runner = Runner(Path(listing), Path(rest[0]))
    code = pytest.main(["--quiet", *rest[1:]], [runner])
    for name in runner.left_out():
        print("This test was listed, but did not run:", name)
    return code or int(bool(runner.left_out()))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
