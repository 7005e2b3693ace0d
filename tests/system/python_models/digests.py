"""halo's digest of a run under CPython, and a model's results in both ways."""

import ctypes
import importlib.util
import math
import struct
import sys

from halosim.lang import Id, Message, Vec3, Vec3f, f32, interpret
from halosim.lang.fields import LinkTo, ListOf, Whole, fields_of, is_enum, is_record
from harness import halo


class Hash(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_128bits_withSeed
XXH3.restype, XXH3.argtypes = Hash, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]


def hashed(data, seed):
    result = XXH3(data, len(data), seed % 2**64)
    return result.high << 64 | result.low


def packed(type_, value):
    """The bytes of a field in C++, and their alignment."""
    if is_record(type_) or isinstance(type_, ListOf) or type_ in (Vec3, Vec3f):
        if is_record(type_):
            parts = [packed(field.type, getattr(value, name)) for name, field in fields_of(type_).items()]
        else:
            parts = [packed(type_.item if isinstance(type_, ListOf) else type_.real, item) for item in value]
        body, alignment = b"", max((each for _, each in parts), default=1)
        for part, each in parts:
            body += bytes(-len(body) % each) + part
        return body + bytes(-len(body) % alignment) or b"\0", alignment
    if isinstance(type_, LinkTo) or type_ is Id:
        return struct.pack("<2Q", value.high, value.low), 8
    if isinstance(type_, Whole) or is_enum(type_) or type_ is bool:
        size = (type_.high - type_.low).bit_length() // 8 if isinstance(type_, Whole) else 1
        return (int(value) % 256**size).to_bytes(size, "little"), size
    body = struct.pack("<f" if type_ is f32 else "<d", math.nan if math.isnan(value) else float(value))
    return body, len(body)


def digest(run, message_types):
    def thing(head, seed, record=None):
        first = hashed(head, seed)
        body = b"" if record is None else packed(type(record), record)[0]
        return first + sum(hashed(body[at : at + 240], first + at) for at in range(0, len(body), 240))

    total = 0
    for agent, id, position in run.agents:
        head = struct.pack("<2Q3d", id.high, id.low, *position)
        total += thing(head, 1 << 32 | run.model.kinds.index(type(agent)), agent)
        for sender, order, message in run.in_flight[id]:
            number = message_types.index(type(message))
            head = struct.pack("<4Q24x2I", id.high, id.low, sender.high, sender.low, order, number)
            total += thing(head, 2 << 32, message)
    for number, voxels in enumerate(run.voxels.values()):
        total += sum(
            thing(struct.pack("<3i4xd", *at, u), 3 << 32 | number) for at, u in voxels.values.items()
        )
    for number, observable in enumerate(run.world._observables):
        lag = max((each._lag for each in run.world._readings if each._observable is observable), default=0)
        for step, value in list(enumerate(run.observed[observable._name]))[max(run.steps - lag, 0) :]:
            total += thing(struct.pack("<2IQ", 0, number, step) + packed(float, value)[0], 4 << 32)
    total += sum(thing(struct.pack("<2IQ8x", 1, *met), 4 << 32) for met in run.feedback.met_in.items())
    return f"{total % 2**128:032x}"


def load(path):
    spec = importlib.util.spec_from_file_location(f"model {path.stem}", path)
    module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def by_cpython(module, model, scenario):
    """The digest, and the observables, which it does not cover. All the module's messages must be in use."""
    settings = {name: float(value) for name, value in (each.split("=") for each in scenario.settings.split())}
    settings = {name: int(value) if value.is_integer() else value for name, value in settings.items()}
    run = interpret(model, seed=scenario.seed, steps=scenario.steps, parameters=settings)
    sent = [x for _, x in sorted(vars(module).items()) if isinstance(x, type) and Message in x.__mro__[1:]]
    return digest(run, sent), {name: without_nan(values) for name, values in run.observed.items()}


def without_nan(values):
    return [x if isinstance(x, list) else None if x is None or math.isnan(float(x)) else x for x in values]


def results_of(outcome):
    observed = {}
    for event in outcome.events():
        for name, values in event.get("observables", {}).items():
            observed.setdefault(name, []).extend(without_nan(values))
    return outcome.done["digest"], observed


def by_halo(scenario, *command):
    return results_of(halo(*command, *scenario.arguments(), "--json"))
