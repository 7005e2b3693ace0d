"""Reads the forms of expressions.txt and statements.txt."""

from pathlib import Path


def sections(file, separator):
    parts = [part.split("\n", 1) for part in Path(__file__).with_name(file).read_text().split("\n== ")[1:]]
    return {title: forms.strip().split(separator) for title, forms in parts}


def by_hole(name):
    return {hole: sections("expressions.txt", "\n")[f"{name} {hole}"] for hole in "IRSBV"}


EXPRESSIONS = by_hole("EXPRESSIONS")
# The leaves of expressions: for all functions, for the sweep, and for each sort of function.
COMMON, ALWAYS_VARYING = by_hole("COMMON"), by_hole("ALWAYS_VARYING")
OF_MODEL, IN_PLOT, IN_TERM, IN_RULE = map(by_hole, ("OF_MODEL", "IN_PLOT", "IN_TERM", "IN_RULE"))
STATEMENTS, RULE_STATEMENTS = sections("statements.txt", "\n\n").values()
# How a value of each type gets into the digest.
TRACES = {
    "I": "self.whole_trace = (self.whole_trace * 31 + $) % 2**32",
    "R": "self.real_trace += $",
    "S": "self.real_trace += float($)",
    "B": "self.whole_trace = (self.whole_trace * 31 + $) % 2**32",
    "V": "self.real_trace += dot($, Vec3(1, 2, 3))",
}
