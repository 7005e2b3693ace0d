"""Each scratch disk has what `halo plan` says that it needs "at most", beside room for etcd and halo's
reserve. The first job saves again and again. The same job, going on from `latest`, has no room to save,
and waits.

Class: broken promise
Promise: P117, P48 ("the same job again goes on from `latest` to the same result"), P64
"""

import json
import shutil
import subprocess
from pathlib import Path

from _jobs import CONTROL, add_tool, halo, latest, main, need, run_job, set_machines, start_job

MODEL = """#include <halo/halo.hpp>
struct Cell {
  std::array<uint64_t, 60> genome{};
  HALO_PRIVATE(genome)
};
struct Genomes {
  void setup(halo::World& world) { world.size = {200, 200, 200}, world.radius = 2, world.longest_move = 1; }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(400000); left > 0; --left) {
      Cell cell;
      for (uint64_t& word : cell.genome) word = plot.random_bits();
      plot.add(cell, plot.random_position());
    }
  }
  void step(halo::Self<Cell> self) const { self.move_by(self.jitter(0.3)); }
};
HALO_MODEL(Genomes, Cell)
"""
BESIDES = 256 << 20  # halo's reserve, and as much again for etcd


def sh(line):
    subprocess.run(line, shell=True, check=True)


def case():
    Path("genomes.cpp").write_text(MODEL)
    planned = json.loads(halo("plan", "genomes.cpp", "--machines=3", "--json").output)[
        "disk_bytes_per_machine"
    ]
    room = planned * (3 if CONTROL else 1) + BESIDES
    add_tool("on-disk", 'mount --bind "$1" scratch && shift && exec "$@"')
    for machine in set_machines(3):
        sh(
            f"mkdir {machine} && truncate -s {room + (200 << 20)} {machine}.img && mkfs.ext4 -q -m0 "
            f"-N 4096 {machine}.img"
        )
        sh(f"mount -o loop {machine}.img {machine}")
        sh(f"fallocate -l {shutil.disk_usage(machine).free - room} {machine}/others")
        Path(f"prefix-{machine}").write_text(f"unshare --mount on-disk {machine}")
    words = ("genomes.cpp", "--seed=1", "--save-every=10", "--nodes=3")
    run_job(*words, "--steps=30")
    job = start_job(*words, "--steps=60")
    if job.ends(70) and job.code == 0 and latest() == 60:
        return "ok: both jobs have finished"
    need("room" in job.errors + job.output, "the job is only slow: " + job.last_words)
    return (
        f"BUG: with {room >> 20} MiB on each disk ({planned >> 20} planned), the first job made "
        f"steps 0 to 30, "
        f"and the second stays at {job.told()} of 60: {job.last_words}"
    )


main(case)
