"""The types that a field may have, and how a class declares them."""

from __future__ import annotations

import enum
import functools
import inspect
import linecache
import re
import sys
import typing
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Annotated, Any, Callable, ClassVar, Generic, NoReturn, TypeVar

from halosim.errors import BadInput
from halosim.lang.binding import CPP_NAMES
from halosim.lang.numbers import Vec3, Vec3f, f32

T = TypeVar("T")
Kind = TypeVar("Kind", covariant=True)
MOST_FIELDS = 64
HARMLESS = (
    "__annotate__", "__annotate_func__", "__class_getitem__", "__dict__", "__format__", "__init_subclass__",
    "__repr__", "__str__", "__subclasshook__", "__weakref__",
)  # fmt: skip
KNOWN_PACKAGES = ("abc", "builtins", "enum", "halosim", "typing")  # whose special methods are allowed for


class ModelError(BadInput):
    """A model is refused. The message names the line, and says what to write."""


@dataclass(frozen=True)
class Whole:
    """How an integer is stored. It is read as an ordinary int."""

    name: str
    low: int
    high: int


U8, U16, U32, U64 = (Whole(f"u{bits}", 0, 2**bits - 1) for bits in (8, 16, 32, 64))
I8, I16, I32, I64 = (Whole(f"i{bits}", -(2 ** (bits - 1)), 2 ** (bits - 1) - 1) for bits in (8, 16, 32, 64))
u8 = Annotated[int, U8]
u16 = Annotated[int, U16]
u32 = Annotated[int, U32]
u64 = Annotated[int, U64]
i8 = Annotated[int, I8]
i16 = Annotated[int, I16]
i32 = Annotated[int, I32]
Visible = Annotated[T, "visible"]
"""Visible[float] is a field that neighbours may read."""


@dataclass(frozen=True)
class LinkTo:
    kinds: tuple[str, ...]


@dataclass(frozen=True)
class ListOf:
    item: Any
    size: int


@dataclass(frozen=True, order=True)
class Link(Generic[Kind]):
    """An agent's id, or no id. A field of type Link["Segment | Soma"] can be followed to those kinds."""

    high: int = 0
    low: int = 0
    kinds: tuple[str, ...] = field(default=(), compare=False, repr=False)

    def __bool__(self) -> bool:
        return bool(self.high | self.low)

    def __class_getitem__(cls, kinds: Any) -> Any:
        given = kinds if isinstance(kinds, tuple) else typing.get_args(kinds) or (kinds,)
        names = "|".join(getattr(k, "__forward_arg__", None) or getattr(k, "__name__", str(k)) for k in given)
        return Annotated[cls, LinkTo(tuple(name.strip() for name in names.split("|")))]


if TYPE_CHECKING:
    Id = Link[Any]
else:
    Id = Link


@dataclass(frozen=True)
class Origin:
    """Where a class was defined. `text` is its file as it was then, so that a later edit does not count."""

    file: str
    line: int
    text: str
    names: dict[str, Any]


class Declared:
    """A class of a model."""

    _origin: ClassVar[Origin]

    def __init_subclass__(cls) -> None:
        frame = sys._getframe(1)
        while frame.f_code.co_name in ("__init_subclass__", "__new__") and frame.f_back:  # as ABCMeta's
            frame = frame.f_back
        file = frame.f_code.co_filename
        linecache.checkcache(file)
        text = "".join(linecache.getlines(file, frame.f_globals))
        cls._origin = Origin(file, frame.f_lineno, text, frame.f_globals)


def refuse_class(cls: type[Declared], name: str, problem: str) -> NoReturn:
    """Names the line that declares the attribute, or else the class's."""
    owner = next((base for base in cls.__mro__ if name in {*vars(base), *own_annotations(base)}), cls)
    origin = getattr(owner, "_origin", cls._origin)
    lines = list(enumerate(origin.text.split("\n"), 1))[origin.line - 1 :] or [(origin.line, "")]
    starts = (f"{name}:", f"{name} =", f"def {name}(")
    number, line = next((each for each in lines if each[1].strip().startswith(starts)), lines[0])
    raise ModelError(f'File "{origin.file}", line {number}\n    {line.strip()}\n{problem}')


def is_halos(cls: type) -> bool:
    """Whether it is a base such as Agent, whose attributes are no fields."""
    return cls.__module__.startswith("halosim.") and cls not in CPP_NAMES


def own_annotations(cls: type) -> dict[str, Any]:
    read = getattr(inspect, "get_annotations", lambda cls: vars(cls).get("__annotations__", {}))
    return dict(read(cls))


def annotations_of(cls: type[Declared]) -> dict[str, Any]:
    """Those of the user's classes, bases first. An agent's `model` is only for the editor."""
    found, has_model = {}, any("model" in vars(base) for base in cls.__mro__ if is_halos(base))
    for base in reversed(cls.__mro__):
        if issubclass(base, Declared) and not is_halos(base):
            for name, hint in own_annotations(base).items():
                try:
                    if name != "model" or not has_model:
                        found[name] = eval(hint, base._origin.names) if isinstance(hint, str) else hint
                except (AttributeError, NameError, SyntaxError, TypeError) as error:
                    refuse_class(cls, name, f"{error}: define the type at the top level of the file")
    return {name: hint for name, hint in found.items() if (typing.get_origin(hint) or hint) is not ClassVar}


def is_enum(type_: Any) -> bool:
    return isinstance(type_, enum.EnumMeta)


def is_record(type_: Any) -> bool:
    return isinstance(type_, type) and issubclass(type_, Declared) and hasattr(type_, "_is_record")


def special_method_of(cls: type, allowed: tuple[str, ...] = ()) -> str | None:
    """One that the user has defined, and that CPython would call where a translation does not."""

    def is_known(thing: Any) -> bool:
        return str(getattr(thing, "__module__", "")).partition(".")[0] in KNOWN_PACKAGES

    for base in (each for each in cls.__mro__ if not is_known(each)):
        for name, member in vars(base).items():
            is_special = name.startswith("__") and name.endswith("__") and name not in (*HARMLESS, *allowed)
            is_method = callable(member) or hasattr(member, "__get__")
            # An enum's class is given copies of some methods of its bases.
            is_copy = (
                is_enum(cls) and (is_known(member) or not hasattr(member, "__code__")) and callable(member)
            )
            if is_special and is_method and not is_copy:
                return name
    return None


def flaw_of_enum(cls: Any) -> str | None:
    own = [name for name in ("name", "value") if isinstance(inspect.getattr_static(cls, name), property)]
    method = special_method_of(cls) or next(iter(own), None)
    return method and f"a model's enum cannot have {method}: use a plain method"


def missed_by_search(cls: type, others: Iterable[type]) -> str | None:
    """halo finds only agents and messages of the very class. This says so, if one of `others` is missed."""
    derived = next((each.__name__ for each in others if each is not cls and issubclass(each, cls)), None)
    return derived and (
        f"{derived} derives from {cls.__name__}, but this would find only the {cls.__name__} itself: derive "
        "both from a third class that has what they share, and ask for each of the two"
    )


def reads_as_number(name: str) -> bool:
    """Tables have an enum's members by name or by value, so the two must not be confused."""
    return bool(re.fullmatch(r"\s*[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?\s*", name))


def stored_type(hint: Any, default: Any = None) -> Any:
    """The type that an annotation stands for. Raises TypeError if a field cannot have it."""
    if typing.get_origin(hint) is Annotated:
        inner, *notes = typing.get_args(hint)
        return next((n for n in notes if isinstance(n, (Whole, LinkTo))), None) or stored_type(inner, default)
    if typing.get_origin(hint) is list:
        if not isinstance(default, (list, tuple)) or not default:
            raise TypeError("a list takes its length from its default: write `= [0] * 6`, for six items")
        return ListOf(stored_type(typing.get_args(hint)[0], default[0]), len(default))
    if is_enum(hint) and not (issubclass(hint, enum.IntEnum) and all(0 <= each <= 255 for each in hint)):
        raise TypeError(f"derive {hint.__name__} from enum.IntEnum, and give it values from 0 to 255")
    if is_enum(hint) and (flaw := flaw_of_enum(hint)):
        raise TypeError(flaw)
    if is_enum(hint) and (name := next(filter(reads_as_number, hint.__members__), None)):
        raise TypeError(
            f"the name {name!r} in {hint.__name__} would be read as a value: begin it with a letter"
        )
    if hint in (bool, float, f32, Vec3, Vec3f, Id) or is_enum(hint) or is_record(hint):
        return hint
    if hint is int:
        return I64
    raise TypeError(
        "a field must be a number, a bool, an IntEnum, a vector, an Id, a Link, a Record or a list"
    )


@dataclass(frozen=True)
class Field:
    type: Any
    default: Any
    is_visible: bool


CACHES: list[Any] = []


def once_for_each_class(function: Callable[[Any], T]) -> Callable[[type], T]:
    CACHES.append(cached := functools.cache(function))
    return cached


def read_classes_anew() -> None:
    """A script may have changed one since the last run, as in `Cell.energy = 5`."""
    for cache in CACHES:
        cache.cache_clear()


@once_for_each_class
def fields_of(cls: type[Declared]) -> dict[str, Field]:
    fields = {}
    for name, hint in annotations_of(cls).items():
        if any(name in vars(base) for base in cls.__mro__ if is_halos(base)):
            refuse_class(cls, name, f"halo uses the name `{name}` itself: give this field another")
        try:
            type_ = stored_type(hint, getattr(cls, name, None))
            if holds(type_, cls, set()):
                raise TypeError(
                    f'no class can hold itself: to name another agent, write Link["{cls.__name__}"]'
                )
            if hasattr(type(inspect.getattr_static(cls, name, None)), "__get__"):
                raise TypeError("a field cannot be a method or a property too: give one of them another name")
            default = getattr(cls, name) if hasattr(cls, name) else zero_of(type_)
        except TypeError as error:
            refuse_class(cls, name, str(error))
        fields[name] = Field(type_, default, "visible" in getattr(hint, "__metadata__", ()))
        if sum(each.is_visible == fields[name].is_visible for each in fields.values()) > MOST_FIELDS:
            refuse_class(cls, name, f"there are over {MOST_FIELDS} fields: put some in a list or a Record")
    return fields


def holds(type_: Any, cls: type, seen: set[type]) -> bool:
    """Whether that type, or annotation, is the class or has it in some field."""
    if isinstance(type_, ListOf) or typing.get_origin(type_) in (Annotated, list):
        return holds(type_.item if isinstance(type_, ListOf) else typing.get_args(type_)[0], cls, seen)
    if not is_record(type_) or type_ in seen:
        return False
    seen.add(type_)
    return type_ is cls or any(holds(each, cls, seen) for each in annotations_of(type_).values())


def zero_of(type_: Any) -> Any:
    """Raises TypeError if it has none."""
    if is_enum(type_):
        if 0 not in list(type_):
            raise TypeError(
                f"a field starts as zero, and no member of {type_.__name__} is 0: give it a default"
            )
        return type_(0)
    return 0 if isinstance(type_, Whole) else Id() if isinstance(type_, LinkTo) else type_()
