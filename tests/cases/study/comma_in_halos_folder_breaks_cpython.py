"""If halo lies in a folder with a comma in its path, no model that uses exp() or `integrate` can run under
CPython.

Promise: docs/install.md: "The folder may be moved anywhere"
"""

import shutil
from pathlib import Path

from _common import CONTROL, HALO, interpret_with, main


def case():
    moved = Path("Tumours and vessels" if CONTROL else "Tumours, vessels", "halo").absolute()
    (moved / "bin").mkdir(parents=True)
    shutil.copy(HALO, moved / "bin")
    for part in ("include", "lib", "share"):
        (moved / part).symlink_to(Path(HALO).parents[1] / part)
    return interpret_with(moved / "bin/halo")


main(case)
