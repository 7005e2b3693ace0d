"""A sweep's `first_state` file is written anew while the sweep runs, and the later runs silently start from
the new one.

Class: wrong answer
Promise: python/README.md: "`first_state` gives every run your own data"; P47. A sweep copies its model,
  tables and images when it begins, "whatever becomes of" their files.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _common import CONTROL, Bug, main


def write(count):
    Path("people.csv").write_text("x,y,z\n" + "".join(f"{number / 4},5,5\n" for number in range(count)))


class OneByOne(ThreadPoolExecutor):
    """Only fixes the moment at which the file is written: after the first run."""

    def submit(self, *arguments):
        future = super().submit(*arguments)
        future.result()
        write(100 if CONTROL else 300)
        return future


def case():
    import halosim

    write(100)
    with OneByOne(1) as executor:
        runs = halosim.sweep("epidemic", seeds=range(3), steps=5, first_state="people.csv", executor=executor)
    agents = runs.agents.sel(step=1).fillna(100).values
    if (agents != 100).any():
        raise Bug(f"the runs of one sweep began with {agents} agents")
    return "no run began with another state"


main(case)
