"""Writes a random model from a seed. compare_models.py runs them.

Each model obeys docs/semantics.md, so no step may fail, and every run must give the same bits. Its rules
mean nothing. They hash every value that they compute into the agent's state, so that one wrong bit shows.
"""

from .cpp_forms import RandomCpp
from .model import RandomModel
from .tissue import RandomTissue

__all__ = ["FIRST_CPP", "FIRST_TISSUE", "random_model"]

# Below this seed most agents move in every step. From it on, most rest, and have links.
FIRST_TISSUE = 1_000_000
# From this one on they move again, and their C++ varies too.
FIRST_CPP = 2_000_000


def random_model(seed, wraps_operands=False):
    if seed >= FIRST_CPP:
        return RandomCpp(seed, wraps_operands)
    return (RandomTissue if seed >= FIRST_TISSUE else RandomModel)(seed, wraps_operands)
