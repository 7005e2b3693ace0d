"""Runs a tree of commands, the longest first, on a limited number of cores."""

import heapq
import itertools
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import IO

CORES = "{cores}"  # in a command, stands for the number of cores that it is given


@dataclass(frozen=True)
class Job:
    stage: str
    name: str
    command: Sequence[str]
    seconds: float = 1  # a guess of how long it and the jobs after it take, which only decides the order
    cores: int = 1
    takes_free_cores: bool = False  # all that are free when it starts, if that is more than `cores`
    environment: Mapping[str, str] = field(default_factory=dict)
    folder: str | None = None
    then: Callable[[], Iterable["Job"]] = tuple  # the jobs that can start once this one has passed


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
    cores: int
    began_s: float


class Scheduler:
    """No job passes a longer one that waits for cores, so narrow jobs cannot starve a wide one."""

    def __init__(self, cores: int) -> None:
        self._cores = self._free = cores
        self._ready: list[tuple[float, int, Job]] = []
        self._running: dict[int, _Running] = {}
        self._order = itertools.count()
        self._began = time.monotonic()

    def run(self, jobs: Iterable[Job]) -> Iterable[Result]:
        self._add(jobs)
        while self._ready or self._running:
            while self._ready and min(self._ready[0][2].cores, self._cores) <= self._free:
                self._start(heapq.heappop(self._ready)[2])
            result = self._collect()
            yield result
            if result.code == 0:
                self._add(result.job.then())

    def _now_s(self) -> float:
        return time.monotonic() - self._began

    def _add(self, jobs: Iterable[Job]) -> None:
        for job in jobs:
            heapq.heappush(self._ready, (-job.seconds, next(self._order), job))

    def _start(self, job: Job) -> None:
        cores = self._free if job.takes_free_cores else min(job.cores, self._cores)
        output = tempfile.TemporaryFile()  # noqa: SIM115 - `_collect` closes it
        process = subprocess.Popen(
            [word.replace(CORES, str(cores)) for word in job.command],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env=os.environ | dict(job.environment),
            cwd=job.folder,
        )
        self._free -= cores
        self._running[process.pid] = _Running(job, process, output, cores, self._now_s())

    def _collect(self) -> Result:
        pid, status, usage = os.wait4(-1, 0)
        ended = self._running.pop(pid)
        ended.process.returncode = code = os.waitstatus_to_exitcode(status)
        self._free += ended.cores
        with ended.output:
            ended.output.seek(0)
            text = ended.output.read().decode(errors="replace")
        return Result(ended.job, code, text, ended.began_s, self._now_s(), usage.ru_utime + usage.ru_stime)
