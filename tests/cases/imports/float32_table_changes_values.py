"""A table given as a DataFrame of float32 reaches the model with other values than it holds, so equal tables
give other results.

Class: broken promise
Promise: P189 (a table's identity ignores an array's type), P89
"""

from _common import CONTROL, bug, halosim, main, ok, pd, write

SOURCE = """#include <halo/halo.hpp>
struct Cell { double level = 0; HALO_PRIVATE(level) };
struct Course {
  struct Dose { double level; };
  std::vector<Dose> doses;
  void parameters(halo::Parameters& parameters) {
    parameters.add("doses", doses, {{"level", &Dose::level}}, "the course");
  }
  void setup(halo::World& world) { world.size = {10, 10, 0}; }
  void populate(halo::Plot& plot) const {
    for (const Dose& dose : doses) plot.add(Cell{dose.level}, plot.random_position());
  }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Course, Cell)
"""


def case():
    model = write("course.cpp", SOURCE)
    narrow = pd.DataFrame({"level": [0.1, 123456792]}, dtype="float32")
    tables = narrow.to_numpy() if CONTROL else narrow, narrow.astype(float)
    runs = [halosim.run(model, seed=1, steps=0, threads=1, parameters={"doses": table}) for table in tables]
    got, wanted = (sorted(run.agents().level) for run in runs)
    return ok("equal tables give one result") if got == wanted else bug(f"the model saw {got}, for {wanted}")


main(case)
