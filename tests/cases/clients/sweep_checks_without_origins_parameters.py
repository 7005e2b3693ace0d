"""`sweep(model, start=run, parameters=...)` refuses sound values, since it checks them without the run's
other parameters.

Class: broken promise
Promise: halosim.sweep: "A Run also gives the model, the seed and the other parameters"
"""

from _common import CONTROL, Bug, main

SOURCE = """
struct Cell {};
struct Dish {
  double side = 120, tumour_side = 10;
  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {1, 1000}, "of the world");
    parameters.add("tumour_side", tumour_side, {1, 1000}, "of the tumour");
  }
  void setup(halo::World& world) {
    if (tumour_side > side) throw std::invalid_argument("tumour_side must be at most side");
    world.size = {side, side, 0};
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(10); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Dish, Cell)
"""


def case():
    import halosim

    origin = halosim.run(SOURCE, seed=1, steps=2, parameters={"side": 126}, threads=1)
    halosim.observe(SOURCE, first_state=origin, steps=4, parameters={"tumour_side": 121}, threads=1)
    try:
        runs = halosim.sweep(
            None if CONTROL else SOURCE, start=origin, steps=4, parameters={"tumour_side": [121, 122]}
        )
    except halosim.BadInput as error:
        raise Bug(f"with side=126 from the origin, the sweep is refused: {error}") from None
    assert (runs.agents == 10).all()
    return "the sweep has run"


main(case)
