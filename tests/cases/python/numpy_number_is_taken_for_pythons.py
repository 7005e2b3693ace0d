"""The translator takes a NumPy number for Python's own, so a hash such as (h * 2654435761 + SALTS[0]) %
2**32, and other arithmetic in which the two differ, gives another number.

Promise: P104; python.md, "What a function may use", which accepts constants of float64 and int64
"""

from _common import CONTROL, compare_with_plain_python, main

START = f"""
import numpy as np
from halosim.lang import f32
RATES, SALTS = np.array([0.15, 0.35, 0.0]), np.array([12345, 2])
if {CONTROL}:
    RATES, SALTS = RATES.tolist(), SALTS.tolist()
def probe(i, j, x):
"""
BODIES = {
    "a hash under % 2**32": "return ((4000000000 + i) % 2**32 * 2654435761 + SALTS[0]) % 2**32",
    "abs of two comparisons, added": "return abs(RATES[0] < x) + abs(RATES[2] < x)",
    "an f32 in an array": "return f32(x / 2) in RATES",
    "SALTS[1] ** -1": "return SALTS[1] ** -1 * x",
}

main(lambda: compare_with_plain_python({name: f"{START}    {body}\n" for name, body in BODIES.items()}))
