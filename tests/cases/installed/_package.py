"""Packs the build as its users install it."""

import subprocess
from pathlib import Path

from _common import HALO


def package(folder="dist"):
    """Makes dist/halo, as `scripts/package --quick` does. The tarball and the wheel hold that folder."""
    build = Path(HALO).parents[1]
    words = ["/usr/bin/python3", "-B", build.parent / "scripts/packager", "--quick", build, folder]
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL, timeout=600)
    return Path(folder, "halo/bin/halo").absolute()


def compiler_of(program):
    """The one that it takes unless HALO_CXX names another."""
    own = Path(program).parents[1] / "lib/halo/compiler/c++"
    return str(own) if own.exists() else "g++"
