"""Calls the C++ of the cell library for an agent that lives in CPython. library.hpp is the other end."""

from __future__ import annotations

import collections.abc
import functools
import inspect
import itertools
import typing
from collections.abc import Iterator
from typing import Any, Callable, TypeVar

from halosim.lang import native
from halosim.lang.agent import Agent
from halosim.lang.binding import CPP_NAMES, LIBRARY, hints_of, library
from halosim.lang.fields import Id, Whole, is_enum
from halosim.lang.model import Plot
from halosim.lang.numbers import Vec3, Vec3f, f32, unit
from halosim.lang.oracle.engine import wide
from halosim.lang.oracle.library_program import (
    arguments_of,
    is_function,
    is_kind,
    members_of,
    name_in_program,
    program,
)
from halosim.lang.oracle.space import per_axis
from halosim.lang.records import overwritten
from halosim.lang.substances import Substance
from halosim.lang.world import GridWall, PairSum, World

Function = TypeVar("Function", bound=Callable[..., Any])
Words = Iterator[float]
UNLISTED = 2**32 - 1


def in_library(**facts: Any) -> Callable[[Function], Function]:
    """Gives a function that has no body the meaning of the C++ function of its name."""

    def mark(function: Function) -> Function:
        signature = inspect.signature(function)

        @functools.wraps(function)
        def calling(*arguments: Any, **keywords: Any) -> Any:
            bound = signature.bind(*arguments, **keywords)
            bound.apply_defaults()
            return Call(calling, {name: x for name, x in bound.arguments.items() if x is not None}).result()

        return typing.cast(Function, library(**facts)(calling))

    return mark


def id_words(id: Id) -> tuple[int, ...]:
    return (*wide(id.high), *wide(id.low))


def space_words(world: World) -> list[float]:
    return [*world.size, *(wall.value for wall in per_axis(world.walls))]


def listed(words: Words) -> list[int]:
    return list(map(int, itertools.islice(words, int(next(words)))))


def ball_words(seen: Any) -> list[float]:
    """What a force reads of an agent."""
    partner = getattr(getattr(seen, "attachment", None), "partner", Id())
    sisters = getattr(seen, "sisters", None)
    mother, age = (sisters.mother, sisters.age) if sisters else (Id(), 0.0)
    size = getattr(seen, "body", None)
    radius = (size if hasattr(size, "radius") else seen).radius  # type: ignore[union-attr]
    return [*id_words(seen.id), radius, *id_words(partner), *id_words(mother), age]


class Call:
    def __init__(self, function: Any, arguments: dict[str, Any]) -> None:
        self.function, self.entry, self.arguments = function, LIBRARY[function], arguments
        self.hints = arguments_of(function)
        self.kinds = [value for name, value in arguments.items() if is_kind(self.hints[name])]
        self.agent: Any = arguments.get("agent")
        self.handles: list[Any] = []
        self.lent: list[Any] = []  # the records that the library may change
        self.others: dict[Id, Any] = {}  # the agents that it knows of

    def words(self, hint: Any, value: Any) -> Iterator[float]:
        if hint in (Substance, PairSum):
            is_known = value is not None and not self.entry.gives_copy
            yield len(self.handles) if is_known else UNLISTED
            self.handles += [value] * is_known
            yield from [value._settings.get("every", 1) if is_known else 1] if hint is Substance else ()
        elif isinstance(hint, TypeVar):
            self.others[value.id] = value
            yield from id_words(value.id)
        elif hint in (Id, Vec3, Vec3f):
            yield from id_words(value) if hint is Id else value
        elif typing.get_origin(hint) is collections.abc.Sequence:
            yield len(value)
            for each in value:
                yield from self.words(typing.get_args(hint)[0], each)
        elif hint in CPP_NAMES and not is_enum(hint):
            for name, inner in members_of(hint).items():
                yield from self.words(inner, getattr(value, name))
        else:
            yield bool(value) if hint is bool else value

    def value(self, hint: Any, words: Words) -> Any:
        if hint in (Substance, PairSum):
            index, *_ = itertools.islice(words, 1 + (hint is Substance))
            return None if index == UNLISTED else self.handles[int(index)]
        if hint is Id or isinstance(hint, TypeVar):
            high, low = (int(next(words)) << 32 | int(next(words)) for _ in range(2))
            id = Id(high, low)
            return id if hint is Id else self.others.get(id)
        if hint in (Vec3, Vec3f):
            return hint(*itertools.islice(words, 3))
        if typing.get_origin(hint) is collections.abc.Sequence:
            return tuple(self.value(typing.get_args(hint)[0], words) for _ in range(int(next(words))))
        if hint in CPP_NAMES and not is_enum(hint):
            return hint(**{name: self.value(inner, words) for name, inner in members_of(hint).items()})
        if hint in (None, type(None)):
            return None
        is_whole = isinstance(hint, Whole) or hasattr(hint, "__metadata__")
        return (
            int(next(words)) if is_whole else hint(int(next(words))) if is_enum(hint) else hint(next(words))
        )

    def lend(self, record: Any) -> Iterator[float]:
        self.lent.append(record)
        return self.words(type(record), record)

    def argument_words(self, name: str, hint: Any, value: Any) -> Iterator[float]:
        turn = getattr(self.agent, "_turn", None)
        if is_kind(hint):
            yield turn.run.model.kinds.index(value) if turn else 0
        elif hint is Agent:
            stream = value._turn.stream
            yield from (*id_words(stream.owner), *id_words(Id(0, stream.key)), stream.drawn)
            for each in self.entry.needs:
                yield from self.lend(getattr(value, each))
        elif hint is World:
            yield from space_words(value)
        elif hint is Plot:
            whole, world = value._turn.whole, value._turn.run.world
            yield from (*whole.low, *whole.high, world.plot_side or 16 * world.radius)
            yield from (*space_words(world), value._turn.index)
        elif name in self.entry.changes:
            places = turn.lent if turn else []
            places += [value] * all(each is not value for each in places)
            yield list(map(id, places)).index(id(value)) if turn else len(self.lent)
            yield from self.lend(value)
        elif not is_function(hint):
            yield from self.words(hint, value)

    def result(self) -> Any:
        turn = getattr(self.agent, "_turn", None)
        words: list[float] = [turn is not None and not turn.has_used_library]
        if turn:
            turn.has_used_library = True
        for name, value in self.arguments.items():
            words += self.argument_words(name, self.hints[name], value)
        name = name_in_program(self.function, len(self.arguments))
        found = native.call(program(), name, words, self.answerers())
        gives = hints_of(self.function)["return"]
        return self.value(gives[0] if isinstance(gives, tuple) else gives, iter(found))

    def answerers(self) -> dict[str, native.Answerer]:
        def answering(takes: Any, gives: Any, function: Callable[..., Any]) -> native.Answerer:
            def answer(words: Words) -> list[float]:
                found = function(*(self.value(each, words) for each in takes))
                return [] if gives in (None, type(None)) else list(self.words(gives, found))

            return answer

        def others(found: Any) -> list[float]:
            return [len(found), *(word for each in found for word in self.words(Function, each))]

        def find(words: Words) -> list[float]:
            found = agent.find(self.kinds[0], self.value(Id, words))
            return others([found])[1:] if found else [0] * 4

        def handle(words: Words) -> Any:
            return self.handles[int(next(words))]

        agent = self.agent
        answerers: dict[str, native.Answerer] = {
            "changed": self.take_changes,
            "drawn": self.take_draws,
            "term": self.add_term,
            "substance": self.add_substance,
            "find": find,
            "neighbours": lambda words: others(agent.neighbours(self.kinds[0], next(words))),
            "step": lambda _: [agent.model.steps],
            "heading": lambda words: list(
                unit(Vec3(*(part if side else 0.0 for part, side in zip(words, agent._turn.run.world.size))))
            ),
            "move_by": answering([Vec3], None, lambda offset: agent.move_by(offset)),
            "die": answering([], None, lambda: agent.die()),
            "give_birth": answering([Vec3], Id, lambda offset: agent.give_birth(agent, offset)),
            "consume": lambda words: agent.consume(handle(words), next(words)) or [],
            "concentration": lambda words: [agent.concentration(handle(words))],
            "gradient": lambda words: list(agent.gradient(handle(words))),
            "sum": lambda words: list(agent.sum(handle(words)).vector),
        }
        for each in self.entry.messages:
            answerers[f"read {each.__name__}"] = functools.partial(self.inbox, each)
            answerers[f"send {each.__name__}"] = answering(
                [Id, each], None, lambda to, message: agent.send(self.others.get(to, agent), message)
            )
        for name, hint in self.hints.items():
            if is_function(hint):
                takes, gives = typing.get_args(hint)
                answerers[name] = answering(takes, gives, self.arguments[name])
        return answerers

    def inbox(self, type_: type, _: Words) -> list[float]:
        letters = self.agent.messages(type_)
        return [
            len(letters),
            *(x for each in letters for x in (*id_words(each.sender), *self.words(type_, each))),
        ]

    def take_changes(self, words: Words) -> list[float]:
        next(words)
        for record in self.lent:
            overwritten(record, self.value(type(record), words))
        return []

    def take_draws(self, words: Words) -> list[float]:
        stream, drawn = self.agent._turn.stream, next(words)
        while stream.drawn < drawn:
            stream.word()
        return []

    def add_term(self, words: Words) -> list[float]:
        def term(me: Any, other: Any) -> Vec3:
            return Vec3(
                *native.call(
                    program(), "term", [number, *ball_words(me), *ball_words(other), *other.offset], {}
                )
            )

        world, (number, quantum, is_antisymmetric, takes_floats) = self.arguments["world"], words
        made = world.pair_sum(largest_term=quantum * 2**30, antisymmetric=is_antisymmetric)
        self.handles.append(self.arguments["self"].sum_ or made)
        world.add_term(self.handles[-1], *self.kinds, term, real=f32 if takes_floats else float)
        return []

    def add_substance(self, words: Words) -> list[float]:
        name, voxels, walls = bytes(listed(words)).decode(), listed(words), list(map(GridWall, listed(words)))
        diffusion, decay, time_step, every, steady, wall_value, first = words
        settings = dict(
            diffusion=diffusion, decay=decay, time_step=time_step, every=int(every), steady=steady
        )
        self.handles.append(
            self.arguments["world"].substance(
                name=name,
                voxels=voxels,
                walls=walls,
                wall_value=wall_value,
                initial=lambda _: first,
                **settings,
            )
        )
        return []


def default_in_cpp(cls: type) -> Any:
    """So that a test can compare it with the default that Python declares."""
    return Call(next(iter(LIBRARY)), {}).value(
        cls, iter(native.call(program(), f"default_{cls.__name__}", [], {}))
    )
