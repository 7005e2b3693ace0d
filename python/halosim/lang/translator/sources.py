"""Finds the text of the functions that Python has loaded, and never takes an edited text for it."""

from __future__ import annotations
import __future__

import ast
import contextlib
import functools
import linecache
import operator
import os
import types
from collections.abc import Iterator
from dataclasses import dataclass

from halosim.lang.fields import Origin

FUTURES = functools.reduce(
    operator.or_, (getattr(__future__, name).compiler_flag for name in ("annotations", "barry_as_FLUFL"))
)


@dataclass
class Source:
    label: str  # the same wherever the file lies, so that the C++ is
    text: str
    tree: ast.Module
    names: dict[str, object] | None  # the globals of the module, if the text is from when that was loaded


def codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from codes_in(constant)


@functools.lru_cache(maxsize=16)
def compiled(tree: ast.Module, flags: int) -> frozenset[types.CodeType]:
    """A notebook compiles a cell statement by statement, which can give other bytecode than a whole file."""
    codes: set[types.CodeType] = set()
    for part in (tree, *(ast.Module([each], []) for each in tree.body)):
        with contextlib.suppress(SyntaxError):  # an edit may leave a text that only parses
            codes.update(codes_in(compile(part, "", "exec", flags | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT, True)))
    return frozenset(codes)


def first_line(node: ast.FunctionDef | ast.Lambda) -> int:
    return min(each.lineno for each in [node, *getattr(node, "decorator_list", [])])


class Sources:
    def __init__(self) -> None:
        self.files: dict[str, Source] = {}
        self.nodes: dict[tuple[str, types.CodeType], ast.FunctionDef | ast.Lambda] = {}

    def add(self, file: str, text: str, loaded: dict[str, object] | None = None) -> Source:
        if file not in self.files:
            try:
                tree = ast.parse(text)
            except SyntaxError:
                tree = ast.Module([], [])  # it has been edited, which node_of will say
            names = (each.name for each in tree.body if isinstance(each, (ast.ClassDef, ast.FunctionDef)))
            # A notebook names each cell anew in every session.
            is_cell = (
                not os.path.isfile(file) and not os.path.basename(file).removesuffix(".py").isidentifier()
            )
            label = f"<cell of {next(names, 'constants')}>" if is_cell else os.path.basename(file)
            self.files[file] = Source(label, text, tree, loaded)
        return self.files[file]

    def add_class(self, origin: Origin) -> None:
        self.add(origin.file, origin.text, origin.names)

    def label(self, file: str) -> str:
        return self.files[file].label

    def quote(self, file: str, line: int) -> str:
        """As in a traceback."""
        text = "".join(self.files[file].text.split("\n")[line - 1 : line]).strip()
        return f'File "{file}", line {line}\n    {text}\n'

    def node_of(self, function: types.FunctionType) -> ast.FunctionDef | ast.Lambda:
        """Raises LookupError, with advice."""
        code = function.__code__
        if (key := (code.co_filename, code)) not in self.nodes:
            self.nodes[key] = self.find(code, function.__globals__)
        return self.nodes[key]

    def find(self, code: types.CodeType, names: dict[str, object]) -> ast.FunctionDef | ast.Lambda:
        file = code.co_filename
        linecache.checkcache(file)
        source = self.add(file, "".join(linecache.getlines(file, names)))
        if not source.text:
            raise LookupError(
                f"the text of `{code.co_name}` is not kept: define it in a file or a plain cell"
            )
        # pytest gives each `assert` other code, so only a text that was kept as the file was loaded will do.
        if any("@pytest_ar" in each.co_names for each in codes_in(code)):
            if source.names is not names:
                raise LookupError(
                    f"pytest has rewritten an `assert` in `{code.co_name}`: use `if` and `raise`"
                )
        elif code not in compiled(source.tree, code.co_flags & FUTURES):
            raise LookupError(f"{file} has been edited since Python loaded `{code.co_name}`: load it again")
        nodes = [
            node
            for node in ast.walk(source.tree)
            if isinstance(node, (ast.FunctionDef, ast.Lambda))
            and (first_line(node), getattr(node, "name", "<lambda>")) == (code.co_firstlineno, code.co_name)
        ]
        if len(nodes) != 1:
            raise LookupError(f"line {code.co_firstlineno} of {file} has several lambdas: give each its own")
        return nodes[0]
