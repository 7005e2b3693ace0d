"""Statements as C++ for 16 agents or pairs: `if`, `and`, `or` and exits become masks."""

from __future__ import annotations

import re

from halosim.lang.translator.code import (
    LOCAL,
    Assign,
    Block,
    Body,
    Callback,
    Check,
    Declare,
    Exit,
    Follow,
    If,
    Let,
    Line,
    Loop,
    Statement,
    walk,
)

Labels = frozenset[str]
NONE: Labels = frozenset()
COPY = re.compile(r".* const auto (?P<name>\w+) = (?P<whole>v\d+\w*|\(\*self\)\.\w+)(\.\w+|\[\d+\])*;")
ARITHMETIC = re.compile(r" [-+*/] |\b(exp|log|pow|sin|cos|sqrt|unit|length|dot)\(")
# Lanes search for one agent at a time, and again for one that then leaves. Less arithmetic cannot repay that.
LEAST_ARITHMETIC = 8


class NotOnLanes(Exception):
    """Lanes cannot do this statement."""


def following(link: str, copies: dict[str, str]) -> str:
    body = " ".join(f"{name} = {code};" for name, code in copies.items())
    return f"self.follow({link}, [&]([[maybe_unused]] const auto& end) {{ {body} }});"


class RuleForm:
    """Where an agent needs more than lanes have, it leaves them, and the plain form runs for it anew."""

    def __init__(self) -> None:
        self.lines: list[tuple[Line, str]] = []
        self.absent: set[str] = set()  # the variables that this form does not have
        self.depth = 0  # of conditions
        self.is_futile = False  # every agent would leave, or all that have neighbours

    def put(self, s: Statement, text: str) -> None:
        self.lines.append((s.line, text))

    def has_all_of(self, code: str) -> bool:
        return self.absent.isdisjoint(LOCAL.findall(code))

    def leave(self, s: Statement, condition: str = "true") -> None:
        self.put(s, f"self.rarely({condition}, [](auto&) {{}});")
        self.is_futile |= self.depth == 0 and condition != "self.has_messages()"

    def when(self, s: Statement, condition: str, body: Body, ending: Labels) -> Labels:
        return self.nest(s, f"self.when({condition}, [&] {{", body, ending, "});")

    def nest(self, s: Statement, head: str, body: Body, ending: Labels, tail: str) -> Labels:
        self.put(s, head)
        self.depth += 1
        exits = self.all(body, ending)
        self.depth -= 1
        self.put(s, tail)
        return exits

    def all(self, body: Body, ending: Labels = NONE) -> Labels:
        """`ending` has the blocks that end with this list. Returns those whose flags may have been set."""
        for index, s in enumerate(body):
            rest = body[index + 1 :]
            if isinstance(s, If) and rest and not s.no and s.yes and isinstance(s.yes[-1], Exit):
                line, s, rest = s.line, If(s.condition, s.varies, s.yes, rest), []
                s.line = line
            try:
                exits = self.one(s, NONE if rest else ending)
            except NotOnLanes:
                self.leave(s)
                return NONE
            if exits and rest:
                return exits | self.when(s, f"!({' | '.join(sorted(exits))})", rest, ending)
            if not rest:
                return exits
        return NONE

    def one(self, s: Statement, ending: Labels) -> Labels:
        if isinstance(s, Loop) and s.has_turns and self.has_all_of(s.has_turns):
            self.leave(s, s.has_turns)
        elif isinstance(s, Let):
            self.let(s)
        elif not self.has_all_of(s.reads()):
            raise NotOnLanes
        elif isinstance(s, Declare):
            self.declare(s)
        elif isinstance(s, Assign) and s.lanes and self.has_all_of(s.target):
            self.assign(s, s.target, s.lanes)
        elif isinstance(s, Check) and s.condition != "true":
            self.check(s)
        elif isinstance(s, If):
            return self.branch(s, ending)
        elif isinstance(s, Block):
            return self.block(s, ending)
        elif isinstance(s, Exit):
            if s.label not in ending:
                self.assign(s, s.label, "true")
                return frozenset([s.label])
        elif isinstance(s, Follow):
            self.put(
                s, following(s.link, {name: x for name, x in s.copies.items() if name not in self.absent})
            )
        else:
            raise NotOnLanes
        return NONE

    def let(self, s: Let) -> None:
        if s.lanes is not None and self.has_all_of(s.lanes):
            self.put(s, f"[[maybe_unused]] const auto {s.name} = {s.lanes};" if s.name else f"{s.lanes};")
        elif s.has_effect or s.may_throw:
            raise NotOnLanes
        else:
            self.absent.add(s.name)

    def declare(self, s: Declare) -> None:
        if s.on_lanes:
            self.put(s, f"[[maybe_unused]] auto {s.name} = each({s.type}{{}});")
        else:
            self.absent.add(s.name)

    def assign(self, s: Statement, target: str, value: str) -> None:
        self.put(s, f"{target} = {value};")

    def check(self, s: Check) -> None:
        """The plain form then fails, with the message."""
        self.put(
            s, f"self.rarely({s.condition}, [](auto&) {{}});" if s.varies else f"if ({s.condition}) throw 0;"
        )

    def block(self, s: Block, ending: Labels) -> Labels:
        start = len(self.lines)
        self.put(s, "{")
        exits = self.all(s.body, ending | {s.label})
        self.put(s, "}")
        if any(s.label in text for _, text in self.lines[start:]):
            self.lines.insert(start, (s.line, f"[[maybe_unused]] auto {s.label} = each(false);"))
        return exits - {s.label}

    def branch(self, s: If, ending: Labels) -> Labels:
        if not s.varies:
            return self.nest(s, f"if ({s.condition}) {{", s.yes, ending, "}") | self.nest(
                s, "else {", s.no, ending, "}"
            )
        exits = self.when(s, s.condition, s.yes, ending) if s.yes else NONE
        return exits | (self.when(s, f"!{s.condition}", s.no, ending) if s.no else NONE)


class TermForm(RuleForm):
    """A term has no `when`, so both branches are computed, and assignments select. No pair can leave."""

    mask = "each(true)"

    def leave(self, s: Statement, condition: str = "true") -> None:
        raise NotOnLanes

    def let(self, s: Let) -> None:
        if s.may_throw or s.is_partial:
            raise NotOnLanes
        super().let(s)

    def declare(self, s: Declare) -> None:
        if s.type.startswith(("py_", "halo::Id")):
            raise NotOnLanes
        super().declare(s)

    def when(self, s: Statement, condition: str, body: Body, ending: Labels) -> Labels:
        outer, self.mask = self.mask, f"mask{len(self.lines)}"
        head = f"{{ [[maybe_unused]] const auto {self.mask} = {outer} & each({condition});"
        exits = self.nest(s, head, body, ending, "}")
        self.mask = outer
        return exits

    def assign(self, s: Statement, target: str, value: str) -> None:
        self.put(s, f"{target} = where({self.mask}, each({value}), {target});")

    def check(self, s: Check) -> None:
        if not s.message:
            raise NotOnLanes
        self.put(s, f"failed = failed | ({self.mask} & each({s.condition}));")


def without_copies(lines: list[tuple[Line, str]]) -> list[tuple[Line, str]]:
    """A copy of 16 vectors is slow, so a variable that does not change while it is needed is only named."""
    last_use = {name: at for at, (_, text) in enumerate(lines) for name in LOCAL.findall(text)}
    named: dict[str, str] = {}  # for each such name, the variable or the field of which it is a part
    for at, (line, text) in enumerate(lines):
        if copy := COPY.fullmatch(text):
            whole = named.get(copy["whole"], copy["whole"])
            stores = re.compile(re.escape(whole) + r"\S* = ")
            if not any(stores.search(later) for _, later in lines[at + 1 : last_use[copy["name"]]]):
                lines[at], named[copy["name"]] = (line, text.replace("const auto", "const auto&")), whole
    return lines


def rule(body: Body) -> list[tuple[Line, str]] | None:
    """None if lanes would gain nothing."""
    form = RuleForm()
    form.all(body)
    searches = any(isinstance(each, Loop) and "neighbours" in (each.has_turns or "") for each in walk(body))
    arithmetic = sum(bool(ARITHMETIC.search(text)) for _, text in form.lines)
    return (
        None
        if form.is_futile or not body or (searches and arithmetic < LEAST_ARITHMETIC)
        else without_copies(form.lines)
    )


def term(function: Callback) -> list[tuple[Line, str]] | None:
    """None if lanes cannot do all of it."""
    form = TermForm()
    form.put(function, "namespace fn = halo::lanes; using fn::where; (void)this;")
    form.put(function, "const auto each = [&](const auto& value) { return fn::each(pair, value); };")
    form.put(function, "auto failed = each(false);")
    try:
        form.all(function.body)
    except NotOnLanes:
        return None
    form.put(function, f"return py::nan_if(failed, each({function.result}));")
    return form.lines if form.has_all_of(function.result) else None
