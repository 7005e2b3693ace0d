"""Statements as C++ for one agent. This is what a rule means."""

from __future__ import annotations

from halosim.lang.translator import lanes_form
from halosim.lang.translator.code import (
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
)
from halosim.lang.translator.cpp import quoted


class PlainForm:
    def __init__(self, terms_on_lanes: bool) -> None:
        self.lines: list[tuple[Line, str]] = []
        self.terms_on_lanes = terms_on_lanes

    def put(self, s: Statement, text: str) -> None:
        self.lines.append((s.line, text))

    def nest(self, s: Statement, head: str, body: Body, tail: str = "}") -> None:
        self.put(s, head)
        self.all(body)
        self.put(s, tail)

    def all(self, body: Body) -> None:
        for s in body:
            if isinstance(s, (Loop, Follow)) or (isinstance(s, Let) and s.may_throw):
                self.put(s, f"at = {quoted(str(s.line))};")
            self.one(s)

    def one(self, s: Statement) -> None:
        if isinstance(s, Let):
            # Not const: g++ 12 keeps a const vector in memory, which cost cortex a fifth of its speed.
            self.put(s, f"[[maybe_unused]] {s.type} {s.name} = {s.plain};" if s.name else f"{s.plain};")
        elif isinstance(s, Declare):
            self.put(s, f"[[maybe_unused]] {s.type} {s.name}{{}};")
        elif isinstance(s, Assign):
            self.put(s, f"{s.target} = {s.value};")
        elif isinstance(s, Check) and s.message:
            self.put(s, f"if ({s.condition}) {s.instead or f'py::fail({quoted(s.message)});'}")
        elif isinstance(s, If):
            self.nest(s, f"if ({s.condition}) {{", s.yes)
            if s.no:
                self.nest(s, "else {", s.no)
        elif isinstance(s, Block):
            self.nest(s, "{", s.body, f"}} {s.label}:;")
        elif isinstance(s, Exit):
            self.put(s, f"goto {s.label};")
        elif isinstance(s, Loop):
            self.nest(s, f"{s.head} {{", s.body, f"}}{s.tail}")
        elif isinstance(s, Follow):
            self.put(s, lanes_form.following(s.link, s.copies))
        elif isinstance(s, Callback):
            self.callback(s)

    def callback(self, s: Callback) -> None:
        if s.is_local:
            self.nest(s, f"const auto {s.name} = [&]({s.arguments}) {{", s.body, f"return {s.result}; }};")
        elif s.pair and self.terms_on_lanes and (lines := lanes_form.term(s)):
            self.put(s, f"const auto {s.name} = halo::lanes::term<{s.pair}>([=, this](const auto& pair) {{")
            self.lines += lines
            self.put(s, "});")
        else:
            head = f"const auto {s.name} = [=, this]({s.arguments}) {{ (void)this; {LOCATED[0]}"
            self.nest(s, head, s.body, f"return {s.result}; {LOCATED[1]} }};")


# Round a function's body, so that what halo throws names the Python line too.
LOCATED = 'const char* at = ""; try {', "} catch (...) { py::fail_at(at); }"


def printed(lines: list[tuple[Line, str]]) -> str:
    """With #line, so that a crash, a timeout or a compiler's complaint names the Python."""
    text, depth = [], 2
    for line, code in lines:
        depth -= code.startswith("}")
        text.append(f"#line {line.number} {quoted(line.file)}\n{'  ' * depth}{code}")
        depth += code.count("{") - code.count("}") + code.startswith("}")
    return "\n".join([*text, '#line 1 "translation"'])
