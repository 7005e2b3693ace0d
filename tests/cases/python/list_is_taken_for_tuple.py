"""The translator takes a list for a tuple, so a list as an index of an array, or as a key, gives a number
that Python does not.

Promise: P104, "A model in Python has the bits that CPython gives it, or it is refused, or its run fails"
"""

from _common import CONTROL, compare_with_plain_python, main

OPEN, CLOSE = ("(", ",)") if CONTROL else ("[", "]")
START = f"""
import numpy as np
COUNTS = np.array([5, 7, 11])
TABLE = np.arange(12).reshape(3, 4)
CUBE = np.arange(36).reshape(3, 3, 4)
RATES = {{(1, 0): 0.25, (0, 1): 0.75}}
NONE_CHOSEN, FIRST_CHOSEN, PAIR = {"(), (0,), (1, 0)" if CONTROL else "[], [0], [1, 0]"}
def probe(i, j, x):
"""
BODIES = {
    "sum(COUNTS[[]])": "return sum(COUNTS[NONE_CHOSEN])",
    "len(TABLE[[0]])": "return len(TABLE[FIRST_CHOSEN])",
    "a loop over CUBE[[0, 1]]": "n = 0\n    for _ in CUBE[<0, 1>]:\n        n += i\n    return n",
    "a comprehension as the index": "return len(CUBE[%s])"
    % ("(0, 1)" if CONTROL else "[k for k in range(2)]"),
    "TABLE[[i, j]] as a number": "return TABLE[<i, j>] * x",
    "RATES[[i, j]]": "return RATES[<i, j>]",
    "RATES[PAIR]": "return RATES[PAIR]",
    "RATES.get([i, j])": "return RATES.get(<i, j>, 0.0)",
    "[i, j] in RATES": "return <i, j> in RATES",
    "a list as a key that is written out": "return {<1, 0>: x}[i, j]",
    "a list compared with a tuple": "return len(max(<1, 2, 3>, (1, 2)))",
}

main(
    lambda: compare_with_plain_python(
        {name: f"{START}    {body.replace('<', OPEN).replace('>', CLOSE)}\n" for name, body in BODIES.items()}
    )
)
