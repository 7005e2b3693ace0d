"""A constant's own method, or its own way to be indexed, is passed over for that of its class or of tuple,
so the model computes with another function.

Promise: P104; python.md, "What a function may use", which accepts methods, and named tuples and
dataclasses as constants
"""

from _common import CONTROL, compare_with_plain_python, main

FORMS = {
    "a method that __post_init__ chooses": f"""
        from dataclasses import dataclass
        @dataclass
        class Response:
            half: float
            saturates: bool
            def __post_init__(self):
                if self.saturates:
                    self.rate = self.hill
            def rate(self, dose):
                return dose / self.half
            def hill(self, dose):
                return dose / (dose + self.half)
        DRUG = Response(0.1, saturates={not CONTROL})
        def probe(i, j, x):
            return DRUG.rate(x)
    """,
    "a tuple that counts from 1": f"""
        class Layers(tuple):
            def __getitem__(self, layer):
                return super().__getitem__(layer - 1)
        DEPTHS = {"tuple" if CONTROL else "Layers"}((10.0, 20.0, 30.0))
        def probe(i, j, x):
            return DEPTHS[i]
    """,
    "a named tuple with its own `in`": f"""
        from typing import NamedTuple
        class Band(NamedTuple):
            low: float
            high: float
            def {"holds" if CONTROL else "__contains__"}(self, value):
                return self.low <= value <= self.high
        VIABLE = Band(0.1, 0.5)
        def probe(i, j, x):
            return x in VIABLE
    """,
}

main(lambda: compare_with_plain_python(FORMS))
