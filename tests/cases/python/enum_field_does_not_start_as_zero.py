"""A field of an IntEnum with no default starts as the member that is written first, and not as zero.

Promise: python.md, "Fields and parameters": "Without a default it starts as zero"
"""

from _common import CONTROL, WORLD, Bug, agents_after, main, write

MEMBERS = ["infected = 1", "susceptible = 0"]
SOURCE = f"""
import enum
from halosim.lang import *
class Health(enum.IntEnum):
    {"; ".join(MEMBERS[:: -1 if CONTROL else 1])}
class Dot(Agent):
    health: Health
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    dots = agents_after(write("model.py", SOURCE))
    if isinstance(dots, str):
        return "it is refused"
    if dots.health.iloc[0] != 0:
        raise Bug(f"the agent starts with health = {dots.health.iloc[0]} (infected), and not 0 (susceptible)")
    return "it starts as zero"


main(case)
