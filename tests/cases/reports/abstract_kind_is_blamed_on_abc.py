"""A sound model whose kinds share an abstract base class is refused if the file has `from __future__
import annotations`, and the refusal names a line of Python's own abc module.

Promise: docs/python.md: "A refusal names your line, and says what to write"; "A field is an annotation in
a class that derives from `Agent`"
"""

from _common import CONTROL, ONE_CELL, bug, is_refused_by_line, no_case, ok, run, write

result = run(
    source := write(
        "model.py",
        f"""
from __future__ import annotations

from abc import ABC, abstractmethod

from halosim.lang import Agent, Model, Visible


class Living(Agent{"" if CONTROL else ", ABC"}):
    mass: Visible[float] = 0.0

    @abstractmethod
    def rate(self) -> float: ...

    def step(self) -> None:
        self.mass += self.rate()
        self.observe(self.model.result, self.mass)


class Cell(Living):
    def rate(self) -> float:
        return 0.5

{ONE_CELL}""",
    ),
    1,
)
if result.code == 0 and result.observables["result"] == [0.5]:
    ok("the model runs")
if not CONTROL and is_refused_by_line(result, source) and "is not defined" not in result.error:
    ok(f"the refusal names a line of the model: {result}")
(bug if result.code == 2 and not CONTROL else no_case)(f"the run gave {result}")
