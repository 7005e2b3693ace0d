"""Writes a random model from a seed. compare_models.py runs them.

Each model obeys docs/semantics.md, so no step may fail, and every run must give the same bits. Its rules
mean nothing. They hash every value that they compute into the agent's state, so that one wrong bit shows.
"""

from .model import RandomModel

__all__ = ["RandomModel"]
