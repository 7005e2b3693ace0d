"""A cell with a field `radius` and a part `nucleus.diameter` is drawn at the size of its nucleus, on the
live page and in Python.

Class: wrong answer
Promise: docs/live-page.md: with `diameter` or `radius` "the agent is drawn at that size"; halosim.Style
  likewise. An SWC export refuses to guess between such fields.
"""

import contextlib
import json
import time

from _common import CONTROL, Bug, main, served

SOURCE = """
struct Nucleus { float SIZE = 1; HALO_PRIVATE(SIZE) };
struct Cell { float radius = 4; Nucleus nucleus; HALO_PRIVATE(radius, nucleus) };
struct Dish {
  void setup(halo::World& world) { world.size = {50, 50, 0}; }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(10); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Dish, Cell)
""".replace("SIZE", "width" if CONTROL else "diameter")


def case():
    import halosim

    run = halosim.run(SOURCE, seed=1, steps=1, threads=1)
    widths = {}
    with contextlib.suppress(halosim.BadInput):
        widths["Python"] = round(run.picture().collections[0].get_paths()[0].get_extents().width, 1)
    with served(run.path) as get:
        for _ in range(60):
            if cloud := get("cloud"):
                break
            time.sleep(0.5)
    widths["the page"] = json.loads(cloud)["diameters"][0]
    if 1 in widths.values():
        raise Bug(f"a cell of radius 4 is drawn so wide: {widths}")
    return f"the widths are {widths}"


main(case)
