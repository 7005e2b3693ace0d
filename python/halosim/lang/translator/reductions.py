"""any, all, sum, math.fsum, min and max, as the loops that they stand for."""

from __future__ import annotations

import ast
import math
from dataclasses import dataclass
from functools import partial
from typing import Any, Callable

from halosim.lang.translator import (
    arithmetic,
    calls,
    expressions,
    functions,
    integers,
    loops,
    paths,
    statements,
)
from halosim.lang.translator.code import Declare, Loop
from halosim.lang.translator.context import Context, stored_names
from halosim.lang.translator.values import UNSET, Neighbours, Other, Value, type_of

# The reduction's own variables, which no Python name can hide.
TOTAL, KEY, HAS_ANY = "<total>", "<key>", "<has any>"


@dataclass
class Terms:
    """What a reduction is given: a list, or a generator over one."""

    items: Any
    generator: ast.GeneratorExp | None

    def use(
        self, t: Context, item: Any, body: Callable[[Any], Any], otherwise: Any = None, test: int = 0
    ) -> Any:
        """Gives body(the term for this item), or `otherwise` if the generator leaves it out."""
        if self.generator is None:
            return body(item)
        source = self.generator.generators[0]
        if test == 0:
            statements.bind(t, source.target, item)
        if test == len(source.ifs):
            return body(expressions.value(t, self.generator.elt))
        passes = expressions.condition(t, source.ifs[test])
        return paths.branch(
            t, passes, lambda: self.use(t, item, body, otherwise, test + 1), lambda: otherwise
        )

    def for_each(self, t: Context, first: dict[str, Any], body: Callable[[Any], None]) -> None:
        t.frame.names.update(first)
        stored = set(first) | (stored_names(self.generator.generators[0]) if self.generator else set())
        loops.for_each(t, self.items, stored, lambda item: self.use(t, item, body))


def is_reduction(function: Any, node: ast.Call) -> bool:
    has_one_list = len(node.args) == 1 and not isinstance(node.args[0], ast.Starred)
    return any(function is each for each in REDUCTIONS) and (has_one_list or function not in (min, max))


def reduce(t: Context, function: Any, node: ast.Call) -> Any:
    translate, takes = REDUCTIONS[function]
    names = [*takes[: len(node.args) - 1], *(each.arg for each in node.keywords)]
    if not node.args or len(node.args) > 1 + len(takes) or len(set(names) & set(takes)) != len(names):
        t.refuse(f"{function.__name__}() takes {', '.join(['a list or a generator', *takes])}")
    first = node.args[0]
    generator = first if isinstance(first, ast.GeneratorExp) else None
    source = expressions.source_of(t, generator) if generator else expressions.iterable(t, first)
    values = [
        expressions.value(t, each) for each in (*node.args[1:], *(each.value for each in node.keywords))
    ]
    with expressions.comprehension(t, generator):
        return translate(t, Terms(source, generator), **dict(zip(map(str, names), values)))


def ask_neighbours(t: Context, terms: Terms, member: str, convert: Callable[[Any], Any], zero: Any) -> Value:
    """halo skips sorting the neighbours if it can prove that their order does not show."""
    items, type_ = terms.items, type(zero)
    result = Value(t.emit(Declare(t.fresh(member), t.names.type(type_))).name, type_, True, scope=t.body)
    other = Other((items.kind,), t.fresh("other"))
    head = f"{result.code} = {items.plain}.{member}([&]([[maybe_unused]] const auto {other.code})"
    loop = t.emit(
        Loop(f"{head} -> {t.names.type(type_)}", [], items.lanes and f"!{items.lanes}.empty()", ");")
    )
    t.loop_depth += 1
    with t.inside(loop.body), t.replacements.repeated():
        other.scope = t.body
        term = terms.use(t, other, convert, zero)
        t.let(f"return {t.lift(zero if t.is_over else term).code}", None, effect=True)
    t.loop_depth, t.is_over = t.loop_depth - 1, False
    return result


def finds(t: Context, terms: Terms, test: Callable[[Any], Any]) -> Any:
    def stop() -> None:
        t.frame.names[TOTAL] = True
        paths.leave(t, t.frame.loops[-1][0])

    if isinstance(terms.items, Neighbours):
        return ask_neighbours(t, terms, "any", test, False)
    terms.for_each(t, {TOTAL: False}, lambda term: paths.branch(t, test(term), stop, lambda: None))
    return t.frame.names.get(TOTAL)


def any_(t: Context, terms: Terms) -> Any:
    return finds(t, terms, lambda term: arithmetic.truth(t, term))


def all_(t: Context, terms: Terms) -> Any:
    return arithmetic.negation(
        t, finds(t, terms, lambda term: arithmetic.negation(t, arithmetic.truth(t, term)))
    )


def exact_sum(t: Context, terms: Terms) -> Value:
    if not isinstance(terms.items, Neighbours):
        t.refuse("math.fsum() is only for neighbours: write a loop")
    total = ask_neighbours(t, terms, "sum", lambda term: arithmetic.real(t, term, float), 0.0)
    t.check(arithmetic.negation(t, functions.is_finite(t, total)), "OverflowError: this sum is not finite")
    return t.let(f"{total.code} + 0.0", float, total)  # Python's is never -0


def sum_(t: Context, terms: Terms, start: Any = 0) -> Any:
    def add(term: Any) -> None:
        total = integers.settled(t, arithmetic.binary(t, "+", t.usable(t.frame.names[TOTAL]), term))
        if type_of(total) is float:
            t.refuse("sum() of floats differs between Pythons: use math.fsum() over neighbours, or a loop")
        t.frame.names[TOTAL] = total

    terms.for_each(t, {TOTAL: start}, add)
    return t.usable(t.frame.names.get(TOTAL))


def extreme(sign: str, t: Context, terms: Terms, key: Any = None, default: Any = UNSET) -> Any:
    def consider(term: Any) -> None:
        its_key = term if key is None else calls.call(t, key, (term,), {})
        best_key, has_any = t.frame.names[KEY], t.frame.names[HAS_ANY]
        is_better = best_key is UNSET or paths.branch(
            t, has_any, lambda: arithmetic.compare(t, sign, its_key, t.usable(best_key)), lambda: True
        )
        better = {TOTAL: term, KEY: its_key, HAS_ANY: True}
        paths.branch(t, is_better, lambda: t.frame.names.update(better), lambda: None)

    terms.for_each(t, {TOTAL: UNSET, KEY: UNSET, HAS_ANY: False}, consider)
    best, has_any = t.frame.names[TOTAL], t.frame.names[HAS_ANY]
    if default is not UNSET:
        return paths.branch(t, has_any, lambda: t.usable(best), lambda: default)
    if has_any is False:
        t.refuse("ValueError: there are no items: give a default")
    t.check(arithmetic.negation(t, has_any), "ValueError: there is nothing to choose from: give a default")
    return t.usable(best)


# With the arguments that each takes after the first.
REDUCTIONS: dict[Any, tuple[Callable[..., Any], tuple[str, ...]]] = {
    all: (all_, ()),
    any: (any_, ()),
    math.fsum: (exact_sum, ()),
    max: (partial(extreme, ">"), ("key", "default")),
    min: (partial(extreme, "<"), ("key", "default")),
    sum: (sum_, ("start",)),
}
