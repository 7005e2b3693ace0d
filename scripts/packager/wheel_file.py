"""Makes the wheel: the one that setuptools builds of python/, with the package's folder added."""

import shutil
import sys
import tempfile
from pathlib import Path

import elf
import glibc

PYTHON_SOURCE = Path(__file__).resolve().parents[2] / "python"
TAG = "py3-none-manylinux_{}_{}_x86_64".format(*glibc.OLDEST)


def make_wheel(package, out):
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        unwanted = shutil.ignore_patterns("build", "*.egg-info", "__pycache__")
        source = shutil.copytree(PYTHON_SOURCE, scratch / "source", ignore=unwanted)
        build = "import setuptools.build_meta as backend; backend.build_wheel('..')"
        elf.output_of(
            "env", "-uPYTHONDONTWRITEBYTECODE", "-C", source, sys.executable, "-Wignore", "-c", build
        )
        elf.output_of(sys.executable, "-m", "wheel", "unpack", "--dest", scratch, *scratch.glob("*.whl"))

        (info,) = scratch.glob("*/*.dist-info")
        shutil.copytree(package, info.parent / "halosim_engine")
        shutil.copy(Path(__file__).with_name("halosim_engine.py"), info.parent / "halosim_engine/__init__.py")
        # pip puts these beside the folder of its `halo` command, where users find them.
        scripts = "share/halo/cluster"
        shutil.copytree(package / scripts, info.with_suffix(".data") / "data" / scripts)
        (info / "entry_points.txt").write_text("[console_scripts]\nhalo = halosim_engine:main\n")
        (info / "WHEEL").write_text(
            f"Wheel-Version: 1.0\nGenerator: halo\nRoot-Is-Purelib: false\nTag: {TAG}\n"
        )
        elf.output_of(sys.executable, "-m", "wheel", "pack", "--dest-dir", out, info.parent)
        return out / f"{info.parent.name}-{TAG}.whl"
