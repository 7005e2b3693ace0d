"""Runs a tree of commands, the longest first, on a limited number of cores."""

import heapq
import itertools
import os
import subprocess
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from enum import Enum, auto
from typing import IO

# Tests of real time would fail if they had to wait for each other's cores, so some are left spare.
SHARE_OF_REAL_TIME = 0.75
# A job's cores are only a guess. Some more work than fits takes up what the others leave idle.
SHARE_OF_ALL = 1.2


class Pace(Enum):
    REAL_TIME = auto()  # it has time-outs, so it does not wait for the other kind
    GIVING_WAY = auto()  # it runs at a low priority


@dataclass(frozen=True)
class Job:
    stage: str
    name: str
    command: Sequence[str]
    seconds: float = 1  # a guess of how long it and the jobs after it take, which only decides the order
    cores: float = 1  # that it keeps busy, on average
    pace: Pace = Pace.GIVING_WAY
    niceness: int = 10  # if it gives way
    environment: Mapping[str, str] = field(default_factory=dict)
    folder: str | None = None
    then: Callable[[], Iterable["Job"]] = tuple  # the jobs that can start once this one has passed
    report: str | None = None  # a file in which it lists its tests' times, if it has several


@dataclass(frozen=True)
class Result:
    job: Job
    code: int
    output: str
    began_s: float
    ended_s: float
    core_seconds: float


@dataclass(frozen=True)
class _Running:
    job: Job
    process: subprocess.Popen[bytes]
    output: IO[bytes]
    began_s: float


class Scheduler:
    """No job passes a longer one of its pace that waits for cores, so narrow jobs starve no wide one."""

    def __init__(self, cores: int) -> None:
        self._cores = cores
        self._ready: dict[Pace, list[tuple[float, int, Job]]] = {pace: [] for pace in Pace}
        self._running: dict[int, _Running] = {}
        self._order = itertools.count()
        self._began = time.monotonic()

    def run(self, jobs: Iterable[Job]) -> Iterable[Result]:
        self._add(jobs)
        while self.waiting() or self._running:
            for ready in self._ready.values():
                while ready and self._has_room_for(ready[0][2]):
                    self._start(heapq.heappop(ready)[2])
            yield self._follow(self._collect())

    def waiting(self) -> int:
        return sum(map(len, self._ready.values()))

    def _now_s(self) -> float:
        return time.monotonic() - self._began

    def _add(self, jobs: Iterable[Job]) -> None:
        for job in jobs:
            heapq.heappush(self._ready[job.pace], (-job.seconds, next(self._order), job))

    def _has_room_for(self, job: Job) -> bool:
        """One job of each pace can always run, however wide it is."""
        running = [each.job for each in self._running.values()]
        alike = [other for other in running if other.pace == job.pace]
        if job.pace == Pace.REAL_TIME:
            rivals, room = alike, max(2, SHARE_OF_REAL_TIME * self._cores)
        else:
            rivals, room = running, SHARE_OF_ALL * self._cores
        return not alike or job.cores + sum(other.cores for other in rivals) <= room

    def _start(self, job: Job) -> None:
        output = tempfile.TemporaryFile()  # noqa: SIM115 - `_collect` closes it
        process = subprocess.Popen(
            # `nice` also turns a missing program into a failed job.
            ["nice", "-n", str(job.niceness if job.pace == Pace.GIVING_WAY else 0), *job.command],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env=os.environ | dict(job.environment),
            cwd=job.folder,
        )
        self._running[process.pid] = _Running(job, process, output, self._now_s())

    def _collect(self) -> Result:
        pid, status, usage = os.wait4(-1, 0)
        ended = self._running.pop(pid)
        ended.process.returncode = code = os.waitstatus_to_exitcode(status)
        with ended.output:
            ended.output.seek(0)
            text = ended.output.read().decode(errors="replace")
        return Result(ended.job, code, text, ended.began_s, self._now_s(), usage.ru_utime + usage.ru_stime)

    def _follow(self, result: Result) -> Result:
        """A job whose successors cannot be listed has failed. The other jobs go on."""
        try:
            if result.code == 0:
                self._add(result.job.then())
        except Exception:
            return replace(result, code=1, output=result.output + traceback.format_exc())
        return result
