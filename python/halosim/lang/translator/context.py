"""The state of a translation: where it is in the Python, where statements go, and how it refuses."""

from __future__ import annotations

import ast
import enum
import itertools
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import Any, NoReturn, TypeVar

from halosim.lang.fields import Id, ModelError
from halosim.lang.model import Model
from halosim.lang.numbers import f32
from halosim.lang.translator import cpp
from halosim.lang.translator.code import Block, Body, Check, Group, InRates, Let, Line, Statement
from halosim.lang.translator.replacements import Replacements
from halosim.lang.translator.sources import Sources
from halosim.lang.translator.values import (
    VECTORS,
    Closure,
    Dictionary,
    Dynamic,
    List,
    Numpy,
    Other,
    Place,
    Unusable,
    Value,
    describe,
    holding,
    numpy_type_of,
)

S = TypeVar("S", bound=Statement)
Names = dict[str, Any]
MOST_STATEMENTS = 20_000  # from one line of Python. A compiler takes minutes over as many
TOO_LONG = (
    "this is written out once for each item, and there are too many: loop over range(len(items)) and index a "
    "list of numbers, or make it a table"
)


class Phase(enum.Enum):
    setup = enum.auto()
    populate = enum.auto()
    rule = enum.auto()
    callback = enum.auto()  # a function that setup gives to halo


@dataclass
class Edge:
    """One way to reach the end of an `if`, a loop or a function."""

    names: Names
    assigned: frozenset[str]
    moves: Group  # for the assignments to the variables that hold those names afterwards


@dataclass
class Target:
    """The end of a block, and the edges that lead there."""

    label: str
    edges: list[Edge] = field(default_factory=list)


@dataclass(eq=False)
class Frame:
    """A call of a Python function, or a comprehension."""

    closure: Closure
    names: Names
    locals: set[str]
    line: int
    function: Group  # the records of the C++ function into which it is inlined
    loops: list[tuple[Target, Target]] = field(default_factory=list)  # for `break` and `continue`
    returns: Target | None = None
    captured: set[str] = field(default_factory=set)  # callbacks have copies of these, so they cannot change
    has_many_ends: bool = False  # it has returned, and its names are those of only one path


def stored_names(node: ast.AST) -> set[str]:
    """Those that a function or a statement assigns."""
    names = set()
    for child in ast.iter_child_nodes(node):
        if isinstance(child, ast.FunctionDef):
            names.add(child.name)
        elif isinstance(child, ast.Name) and isinstance(child.ctx, ast.Store):
            names.add(child.id)
        elif not isinstance(child, (ast.Lambda, ast.GeneratorExp, ast.ListComp, ast.DictComp)):
            names |= stored_names(child)
    return names


class Context:
    def __init__(self, model: type[Model], mixed_members: set[str]) -> None:
        self.model, self.sources, self.names = model, Sources(), cpp.Names(tuple(model.kinds))
        self.members: dict[str, Any] = {}  # the model's attributes: places, or tuples of them
        self.member_types: dict[str, Any] = {}  # the C++ members that those are, by identifier
        self.assigned: frozenset[str] = frozenset()  # the attributes that have a value on every path to here
        self.messages: set[type] = set()
        self.constants: dict[tuple[str, str], str] = {}  # further members, by their C++ types and values
        self.tables: dict[str, str] = {}  # the names of arrays of constants, by their C++
        self.emitted: Counter[Line] = Counter()  # how many statements each line has made in this function
        self.headers: set[str] = set()  # of the libraries that are used
        self.notes: dict[str, None] = {}  # for the user, in order
        self.mixed_members = set(mixed_members)  # the attributes that hold both NumPy's numbers and Python's
        self.inboxes: dict[type, str] = {}  # the classes of message that are read, each with a traceback
        self.phase = Phase.setup
        self.kind: Any = None  # whose rule this is
        self.frames: list[Frame] = []
        self.scopes: list[Body] = []
        self.records = Group()  # local records are declared as their function begins, and so outlive loops
        self.replacements = Replacements(self.refuse)
        self.loop_depth = 0
        self.is_over = False  # nothing can reach this point
        self.counter = itertools.count(1)

    @property
    def frame(self) -> Frame:
        return self.frames[-1]

    @property
    def body(self) -> Body:
        return self.scopes[-1]

    def line(self) -> Line:
        return Line(self.sources.label(self.frame.closure.file), self.frame.line)

    def refuse(self, problem: str) -> NoReturn:
        raise ModelError(self.traceback() + problem)

    def traceback(self) -> str:
        calls = dict.fromkeys((frame.closure.file, frame.line) for frame in self.frames)
        return "".join(self.sources.quote(*call) for call in calls)

    def fresh(self, hint: str = "") -> str:
        return f"v{next(self.counter)}_{cpp.ascii_word(hint)}".rstrip("_")

    def emit(self, statement: S, group: Group | None = None) -> S:
        statement.line = self.line()
        self.emitted[statement.line] += not isinstance(statement, (Block, Group))
        if self.emitted[statement.line] > MOST_STATEMENTS:
            self.refuse(TOO_LONG)
        (self.body if group is None else group.body).append(statement)
        return statement

    @contextmanager
    def inside(self, body: Body) -> Iterator[None]:
        self.scopes.append(body)
        self.is_over = False
        try:
            yield
        finally:
            self.scopes.pop()

    @contextmanager
    def calling(self, closure: Closure, names: Names, stored: set[str], line: int) -> Iterator[Frame]:
        self.frames.append(Frame(closure, names, stored | set(names), line, self.records))
        yield self.frame
        self.frames.pop()

    def is_in_scope(self, value: Any) -> bool:
        if isinstance(value, tuple):
            return all(map(self.is_in_scope, value))
        if isinstance(value, Dictionary):
            return self.is_in_scope(tuple(value.entries.values()))
        if isinstance(value, Other) and not self.is_in_scope(value.exists):
            return False
        scope = value.scope if isinstance(value, Dynamic) else None
        return scope is None or any(scope is each for each in self.scopes)

    def usable(self, value: Any) -> Any:
        if isinstance(value, Unusable):
            self.refuse(value.reason)
        if not self.is_in_scope(value):
            self.refuse("this value was made in a branch or a loop that has ended: pass it as an argument")
        if isinstance(value, Place):
            self.replacements.use(value)
        return type(value)(map(self.usable, value)) if type(value) in (tuple, List) else value

    def let(
        self,
        code: str,
        type_: Any,
        *operands: Value,
        lanes: bool | str = True,
        effect: bool = False,
        throws: bool = False,
        partial: bool = False,
        varies: bool = False,
        **facts: Any,
    ) -> Value:
        """A new constant, or a call if its type is None. `lanes` is whether they can, or their code."""
        varies = varies or any(each.varies for each in operands)
        if type_ is int:
            facts.setdefault("whole", holding(facts["low"], facts["high"]))
        result = Value("" if type_ is None else self.fresh(), type_, varies, scope=self.body, **facts)
        on_lanes = lanes if isinstance(lanes, str) else code if lanes or not (varies or effect) else None
        declared = cpp.whole_type(result.whole) if type_ is int else "auto"
        self.emit(Let(result.code, declared, code, on_lanes, effect, throws, partial))
        return result

    def check(self, condition: Any, error: str | None, in_rates: InRates = InRates.fails) -> None:
        """The run fails if the condition holds. With no error, the agent only leaves the lanes."""
        if condition is not False:
            condition = self.lift(condition)
            self.emit(Check(condition.code, condition.varies, error and f"{self.line()}: {error}", in_rates))

    def lift(self, value: Any) -> Value:
        """As a Value."""
        if isinstance(value, Value):
            return value
        if numpy_type_of(value):
            return replace(self.lift(value.item()), numpy=Numpy.yes)
        if isinstance(value, bool):
            return Value(str(value).lower(), bool)
        if isinstance(value, int):
            whole = holding(value, value) or self.refuse("this needs more than 64 bits: write it as a float")
            tag = type(value) if isinstance(value, enum.IntEnum) else None
            return Value(cpp.whole_literal(int(value), whole), int, False, int(value), int(value), whole, tag)
        if isinstance(value, (float, f32)):
            return Value(cpp.real_literal(float(value), type(value)), type(value))
        if isinstance(value, VECTORS):
            parts = ", ".join(self.lift(each).code for each in value)
            return Value(f"{cpp.SIMPLE_TYPES[type(value)]}{{{parts}}}", type(value))
        if type(value) is Id and not value:
            return Value("halo::Id()", Id)
        self.refuse(f"a number or a vector is needed here, and not {describe(value)}")
