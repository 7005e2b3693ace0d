"""A job has more observables than a run can store as its past, and its nodes lose every state; it goes on
from its archive without them, and ends with exit code 0.

Class: wrong answer
Promise: P90
"""

from pathlib import Path

from _jobs import CONTROL, ENDLESS, exported, latest, lose, main, start_job, wait_for, within

SOURCE = """
#include <unistd.h>
#include <halo/halo.hpp>
struct Cell { uint32_t age = 0; HALO_FIELDS(age) };
struct Noisy {
  std::vector<halo::Observable> sums;
  void setup(halo::World& world) {
    world.size = {4, 4, 4};
    world.longest_move = 1;
    for (int i = 0; i < 2000; ++i) sums.push_back(world.sum("sum" + std::to_string(i)));
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(1); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    if (++self->age > 4600) usleep(10000);
    for (const auto& sum : sums) self.observe(sum, self.normal() * 1e3 / 3);
  }
};
HALO_MODEL(Noisy, Cell)
"""


def case():
    Path("noisy.cpp").write_text(SOURCE)
    job = start_job("noisy.cpp", "--seed=1", ENDLESS, "--save-every=200", "--archive-every=2")
    wait_for("a long past", lambda: (latest() or 0) >= 4600, 200)
    lose(*([] if CONTROL else ["*/vault/*/*.piece"]))
    before = job.told()
    within(150, lambda: job.code is not None or job.told() > before + 200)
    if job.signal().finish(None).code != 0:
        return "ok: the job has refused" if "--without-past" in job.errors else f"BUG: {job.last_words}"
    first = int(exported("results/latest", "--format=observables", "--with-past")[1].split(",")[0])
    return "ok: the series is whole" if first <= 1 else f"BUG: exit code 0, but the series begins at {first}"


main(case, 600)
