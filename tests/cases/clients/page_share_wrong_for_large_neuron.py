"""The live page's caption gives an arbitrary share if a neuron has more segments than the picture has
points.

Class: wrong answer
Promise: docs/live-page.md: "Of more, it has a random sample from the whole world, and the caption gives the
  share"
"""

import json
import time

from _common import CONTROL, Bug, main, served

SOURCE = """
struct Soma {};
struct Segment { halo::Id ROOT; HALO_PRIVATE(ROOT) };
struct One {
  void setup(halo::World& world) { world.size = {10, 10, 10}; }
  void populate(halo::Plot& plot) const {
    if (!plot.contains({5, 5, 5})) return;
    const halo::Id soma = plot.add(Soma{}, {5, 5, 5});
    for (int left = 2000; left > 0; --left) plot.add(Segment{soma}, plot.random_position());
  }
  void step(halo::Self<Soma>) const {}
  void step(halo::Self<Segment>) const {}
};
HALO_MODEL(One, Soma, Segment)
""".replace("ROOT", "body" if CONTROL else "neuron")


def case():
    import halosim

    shares = []
    for seed in range(5):
        with served(halosim.run(SOURCE, seed=seed, steps=1, threads=1).path, "--points", "100") as get:
            for _ in range(60):
                if text := get("cloud"):
                    break
                time.sleep(0.5)
        cloud = json.loads(text)
        shares.append((round(100 * cloud["share"]), round(100 * len(cloud["x"]) / cloud["agents"])))
    if any(not true / 2 <= said <= 2 * true for said, true in shares):
        raise Bug(f"the percentages in the caption, and the true ones: {shares}")
    return f"the shares are near the true ones: {shares}"


main(case)
