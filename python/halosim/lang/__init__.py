"""The language of models that are written in Python. docs/python.md defines it.

A model is translated to C++, and runs at the engine's speed. `interpret` runs the same classes under CPython,
where `print` and `pdb` work. The translated run has CPython's bits, or is refused, or fails.
"""

from math import pi
from typing import TYPE_CHECKING

from halosim.lang import cell
from halosim.lang.agent import Agent, Sum
from halosim.lang.draws import Random
from halosim.lang.equations import integrate
from halosim.lang.fields import Id, Link, ModelError, Visible, i8, i16, i32, u8, u16, u32, u64
from halosim.lang.images import Image
from halosim.lang.maths import (
    acos,
    asin,
    atan,
    atan2,
    cbrt,
    cos,
    cosh,
    erf,
    exp,
    exp2,
    expm1,
    hypot,
    lgamma,
    log,
    log1p,
    log2,
    log10,
    pow,
    sin,
    sinh,
    tan,
    tanh,
    tgamma,
)  # fmt: skip
from halosim.lang.model import Model, Plot, Site, parameter
from halosim.lang.numbers import Vec3, Vec3f, at_most, cross, dot, length, narrow, sqrt, unit, widen
from halosim.lang.oracle.run import Interpreted, interpret
from halosim.lang.records import Message, Record
from halosim.lang.substances import Face, Meter, Substance
from halosim.lang.translator.model_file import translate
from halosim.lang.triggers import Reading, Trigger, at_step
from halosim.lang.world import (
    Box,
    EventTable,
    Grid,
    GridWall,
    Observable,
    PairSum,
    Subpopulation,
    Units,
    Wall,
    World,
)

if TYPE_CHECKING:
    f32 = float  # any number can be stored in one, and it mixes with any
else:
    from halosim.lang.numbers import f32

__all__ = [
    "Agent", "Box", "EventTable", "Face", "Grid", "GridWall", "Id", "Image", "Interpreted", "Link", "Message",
    "Meter", "Model", "ModelError", "Observable", "PairSum", "Plot", "Random", "Reading", "Record", "Site",
    "Subpopulation", "Substance", "Sum", "Trigger", "Units", "Vec3", "Vec3f", "Visible", "Wall", "World",
    "acos", "asin", "at_most", "at_step", "atan", "atan2", "cbrt", "cell", "cos", "cosh", "cross", "dot",
    "erf", "exp", "exp2", "expm1", "f32", "hypot", "i16", "i32", "i8", "integrate", "interpret", "length",
    "lgamma", "log", "log10", "log1p", "log2", "narrow", "parameter", "pi", "pow", "sin", "sinh", "sqrt",
    "tan", "tanh", "tgamma", "translate", "u16", "u32", "u64", "u8", "unit", "widen",
]  # fmt: skip
