"""Turns a run of pytest into jobs. Each has a few tests of one file, since pytest is slow to start."""

import itertools
import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from durations import Cost, History
from scheduler import Job, Pace

PART = str(Path(__file__).with_name("pytest_part.py"))
BATCH_S = 45
SHARING_BATCH_S = 150  # for tests that share a fixture, which each batch makes again
# A test that was timed on a busy machine seems to wait more than it does, so none counts as much less than a
# core. One that compiles need not have all the cores that it could use.
LEAST_CORES, MOST_CORES = 0.75, 3
# For tests that have no history, by the start of their names. The first that fits counts.
GUESSES = {
    "tests/system/test_cases.py::test_case[cluster/": Cost(45, 36),
    "tests/system/test_cases.py::test_case[jobs/": Cost(45, 36),
    "tests/system/test_cases.py": Cost(20, 18),
    "": Cost(4, 3.4),
}


@dataclass
class Batch:
    names: list[str] = field(default_factory=list)
    seconds: float = 0
    core_seconds: float = 0

    def cores(self) -> float:
        return min(max(self.core_seconds / max(self.seconds, 0.1), LEAST_CORES), MOST_CORES)


def batches_of(tests: Iterable[tuple[str, bool]], stage: str, history: History) -> Iterable[Batch]:
    """`tests` are names, each with whether it shares a fixture. They keep their order within a file."""
    for _, own in itertools.groupby(tests, lambda test: test[0].partition("::")[0]):
        filling = {False: Batch(), True: Batch()}
        for name, shares in own:
            guess = next(cost for start, cost in GUESSES.items() if name.startswith(start))
            cost = history.cost(stage, name) or guess
            batch = filling[shares]
            if batch.names and batch.seconds + cost.seconds > (SHARING_BATCH_S if shares else BATCH_S):
                yield batch
                batch = filling[shares] = Batch()
            batch.names.append(name)
            batch.seconds += cost.seconds
            batch.core_seconds += cost.core_seconds
        yield from (batch for batch in filling.values() if batch.names)


class Suites:
    def __init__(self, history: History, scratch: Path) -> None:
        self._history = history
        self._scratch = scratch
        self._count = itertools.count()

    def job(
        self,
        stage: str,
        python: str,
        options: Sequence[str],
        environment: Mapping[str, str],
        paths: Sequence[str] = (),
    ) -> Job:
        """Lists the tests that pytest selects with these options and paths. Their batches follow."""
        folder = self._scratch / str(next(self._count))
        folder.mkdir(parents=True)
        listing = folder / "tests.json"
        environment = {**environment, "HALO_TESTS_IN_BATCHES": "1"}

        def jobs() -> Iterable[Job]:
            batches = batches_of(json.loads(listing.read_text()), stage, self._history)
            for number, batch in enumerate(batches):
                names, report = folder / f"{number}.json", str(folder / f"{number}.report")
                names.write_text(json.dumps(batch.names))
                own = [str(names), report, f"--basetemp={folder}/batch-{number}"]
                yield Job(
                    stage,
                    batch.names[0] + (f" and {len(batch.names) - 1} more" if batch.names[1:] else ""),
                    [python, PART, "run", *own, *options],
                    batch.seconds,
                    batch.cores(),
                    Pace.REAL_TIME,
                    environment=environment,
                    report=report,
                )

        command = [python, PART, "list", str(listing), *options, *paths]
        return Job(
            stage, "the list of tests", command, 3000, 1, Pace.REAL_TIME, environment=environment, then=jobs
        )
