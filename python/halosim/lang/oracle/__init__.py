"""Runs a model under CPython, as docs/semantics.md defines a step. It uses nothing of the translator."""
