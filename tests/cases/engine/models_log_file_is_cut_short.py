"""A model writes a log with `fopen` and `fprintf`, as repeatable.md allows, and leaves the closing to the end
of the program, as C does. `halo run` exits with 0, and the log lacks its last 4 kB, or all of a short one.

Class: lost data (the model's own log)
Promise: repeatable.md: a model may declare that its outside calls change no result, and write a log
Cause: `halo run` kills its nodes, which flush no stream.
"""

from _lib import CONTROL, FOLDER, bug, halo, model, no_case, ok

SOURCE = """#include <cstdio>
#include <halo/halo.hpp>
extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}
extern "C" [[gnu::visibility("default")]] void halo_shared_writes_change_no_result() {}
struct Cell { int age = 0; HALO_PRIVATE(age) };
struct Dish {
  void setup(halo::World& world) { world.size = {5, 5, 5}; }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, plot.random_position()); }
  void step(halo::Self<Cell> self) const {
    static FILE* const log = std::fopen("ages.log", "a");
    std::fprintf(log, "age %d\\n", ++self->age);
    FLUSH;
  }
};
HALO_MODEL(Dish, Cell)
""".replace("FLUSH", "std::fflush(log)" if CONTROL else "")

source, log, short = model(SOURCE), FOLDER / "ages.log", []
for command in (["run", "--threads=1", "--dir=run"], ["reference"]):
    log.unlink(missing_ok=True)
    if (result := halo(*command, source, "--seed=1", "--steps=100")).code != 0:
        no_case(result)
    if "age 100\n" not in log.read_text():
        short.append(f"`halo {command[0]}` leaves {len(log.read_text().splitlines())} of 100 lines")
bug(" and ".join(short)) if short else ok("the log is whole")
