"""Models in Python, and what compares their translations with CPython."""
