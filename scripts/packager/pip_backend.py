"""The whole project's build backend (PEP 517): `pip install git+URL` gets scripts/package's wheel."""

import os
import shutil
import subprocess
from pathlib import Path


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    # pip's PYTHONPATH would hide Debian's Python packages, which the packager needs.
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    subprocess.run(["scripts/package"], env=environment, check=True)
    (wheel,) = Path("dist").glob("halosim-*.whl")
    shutil.copy(wheel, wheel_directory)
    return wheel.name
