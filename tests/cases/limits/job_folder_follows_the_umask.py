"""Under a loose umask, `halo job` leaves cluster.toml and keys/ writable by others, who can so swap the key.

Class: security
Promise: P50 and SECURITY.md ("Whatever the umask"); P49, since nodes that are restarted read keys/ again
"""

from pathlib import Path

from _limits import CONTROL, JUMPERS, halo, main, need, open_to_others
from _slurm import stand_in_for_slurm


def case():
    stand_in_for_slurm()
    halo("job", "results", *JUMPERS, "--steps=4", umask=0o077 if CONTROL else 0)
    need(list(Path("results").glob("step-4")), "no archive")
    found = [line for line in open_to_others("results", 0o022) if "keys" in line or "cluster.toml" in line]
    return (
        f"BUG: others can write {found}" if found else "ok: nobody else can change the cluster's file or keys"
    )


main(case)
