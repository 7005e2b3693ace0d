"""The profile of a model in Python gives the time of arithmetic on ints, and of %, // and round, to lines
of a C++ file in the cache, and not to the Python line.

Promise: profile.md: "A place is the innermost line of your model, in C++ or Python"
"""

import json

from _common import CONTROL, WORLD, Bug, halo, main, write

SOURCE = f"""
from halosim.lang import *
class Dot(Agent):
    on_lanes = False
    key: {"float" if CONTROL else "int"} = 12345
    size: {"float" if CONTROL else "int"} = 1000003
    def step(self):
        for _ in range(10_000_000):
            self.key = (self.key * 31 + 7) {"/" if CONTROL else "%"} self.size
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    done = halo("profile", write("model.py", SOURCE), "--steps", 20, "--threads", 1, "--json")
    rows = next(event for event in map(json.loads, done.stdout.splitlines()) if event["event"] == "profile")[
        "rows"
    ]
    rule = [row for row in rows if row["part"].startswith("rule")]
    foreign = [row for row in rule if "Probe.cpp:" in row["place"]]
    share = sum(row["seconds"] for row in foreign) / sum(row["seconds"] for row in rule)
    if share > 0.1:
        raise Bug(
            f"{share:.0%} of the rule's time is at "
            f"{max(foreign, key=lambda row: row['seconds'])['place']} and its like"
        )
    return "the places are Python's"


main(case)
