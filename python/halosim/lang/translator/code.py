"""The statements between the translator and C++.

Every operation is a statement of its own, so the order of draws never depends on a C++ compiler.
"""

from __future__ import annotations

import enum
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

LOCAL = re.compile(r"\bv\d+\w*")  # the name of a local variable. To see one too many does no harm


class Line(NamedTuple):
    file: str
    number: int

    def __str__(self) -> str:
        return f"{self.file}:{self.number}"


class Statement:
    line: Line

    def reads(self) -> str:
        """The C++ that it evaluates."""
        return ""

    def bodies(self) -> list[Body]:
        return []


Body = list[Statement]


@dataclass(eq=False)
class Let(Statement):
    """A constant, or without a name a call."""

    name: str
    type: str
    plain: str
    lanes: str | None  # None if lanes cannot do it
    has_effect: bool = False
    may_throw: bool = False
    is_partial: bool = False  # it may be evaluated only where the checks before it have passed

    def reads(self) -> str:
        return self.plain


@dataclass(eq=False)
class Declare(Statement):
    name: str
    type: str
    on_lanes: bool = True


@dataclass(eq=False)
class Assign(Statement):
    target: str
    value: str
    lanes: str | None  # the value for lanes; None if they cannot do it

    def reads(self) -> str:
        return self.value if LOCAL.fullmatch(self.target) else f"{self.target} {self.value}"


class InRates(enum.Enum):
    """What a check does in the `rates` of `integrate`."""

    fails = enum.auto()
    gives_nan = enum.auto()  # Python's arithmetic has no result, as for a division by zero
    passes = enum.auto()  # NumPy's has one


@dataclass(eq=False)
class Check(Statement):
    """Fails the run if the condition holds. With no message it only takes the agent off the lanes."""

    condition: str
    varies: bool
    message: str | None
    in_rates: InRates = InRates.fails
    instead: str = ""  # what to do in place of failing

    def reads(self) -> str:
        return self.condition


@dataclass(eq=False)
class Group(Statement):
    """A place for statements that are known only later. It is no scope."""

    body: Body = field(default_factory=list)


@dataclass(eq=False)
class If(Statement):
    condition: str
    varies: bool
    yes: Body
    no: Body

    def reads(self) -> str:
        return self.condition

    def bodies(self) -> list[Body]:
        return [self.yes, self.no]


@dataclass(eq=False)
class Block(Statement):
    """What `return`, `break` and `continue` leave."""

    label: str
    body: Body

    def bodies(self) -> list[Body]:
        return [self.body]


@dataclass(eq=False)
class Exit(Statement):
    label: str


@dataclass(eq=False)
class Loop(Statement):
    """`head { body } tail`. Lanes run no loop, but keep the agents for which it would have no turn."""

    head: str
    body: Body
    has_turns: str | None = None
    tail: str = ""

    def reads(self) -> str:
        return self.head

    def bodies(self) -> list[Body]:
        return [self.body]


@dataclass(eq=False)
class Follow(Statement):
    link: str
    copies: dict[str, str]  # from a variable to what it takes from `end`

    def reads(self) -> str:
        return self.link


@dataclass(eq=False)
class Callback(Statement):
    """A constant that is a lambda, which halo calls after `setup`, or if it `is_local` at once."""

    name: str
    arguments: str
    body: Body
    result: str = ""
    pair: str | None = None  # of a term, the arguments of halo::Pair
    is_local: bool = False

    def reads(self) -> str:
        return self.result

    def bodies(self) -> list[Body]:
        return [self.body]


def walk(body: Body) -> Iterator[Statement]:
    for statement in body:
        yield statement
        for inner in statement.bodies():
            yield from walk(inner)


def flatten(body: Body) -> Body:
    body[:] = [each for s in body for each in (flatten(s.body) if isinstance(s, Group) else [s])]
    for statement in body:
        for inner in statement.bodies():
            flatten(inner)
    return body


def is_unused(statement: Statement, uses: Counter[str]) -> bool:
    if isinstance(statement, Let):
        return not (statement.has_effect or statement.may_throw or uses[statement.name])
    if isinstance(statement, Assign):
        return bool(LOCAL.fullmatch(statement.target)) and not uses[statement.target]
    if isinstance(statement, Declare):
        return not uses[statement.name]
    return isinstance(statement, If) and not statement.yes and not statement.no


def tidied(body: Body) -> Body:
    """Without groups, and without what is unused: lanes would move a field that they read for nothing."""
    flatten(body)
    while True:
        statements = list(walk(body))
        uses = Counter(name for statement in statements for name in LOCAL.findall(statement.reads()))
        for each in [body, *(inner for statement in statements for inner in statement.bodies())]:
            each[:] = [statement for statement in each if not is_unused(statement, uses)]
        for statement in statements:
            if isinstance(statement, Follow):
                statement.copies = {name: code for name, code in statement.copies.items() if uses[name]}
        if sum(1 for _ in walk(body)) == len(statements):
            return body
