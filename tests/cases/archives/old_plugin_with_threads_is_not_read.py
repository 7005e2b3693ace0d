"""The `setup` of a model of 0.1.0 starts a thread, which calls a shared library of the user's; its run can no
longer be exported.

Class: failure
Promise: upgrading.md: "Read an old run or archive: Nothing new"
Cause: confine (confinement.cpp) denies `clone`, and gives the loader no file but the plug-in.
"""

import os
import subprocess
from pathlib import Path

import h5py
from _common import CONTROL, attempt, main, model, must, release

LIBRARY = """
#include <cstdio>
#include <sys/wait.h>
#include <unistd.h>
[[gnu::constructor]] void reach_out() {
  if (fork() == 0) _exit(0);
  if (wait(nullptr) > 0) std::fputs("not confined\\n", stderr);
}
double side() { return 100; }
"""
SIDE = "100.0" if CONTROL else "std::async(std::launch::async, side).get()"
EDITS = {
    "#include <halo/halo.hpp>": "#include <future>\n#include <halo/halo.hpp>\ndouble side();",
    "world.size = {20, 20, 20};": f"world.size = halo::Vec3{{1, 1, 1}} * {SIDE};",
}


def case():
    Path("side.cpp").write_text(LIBRARY)
    subprocess.run(["g++", "-shared", "-fPIC", "side.cpp", "-o", "libside.so"], check=True)
    linking = f"g++ -Wl,--no-as-needed,-L{os.getcwd()},-lside,-rpath,{os.getcwd()}"
    run = (model("colony.cpp", edit=EDITS), "--seed=1", "--steps=3", "--threads=1", "--dir=old")
    must("run", *run, program=release("1c83617"), env=os.environ | ({} if CONTROL else {"CXX": linking}))
    export = attempt("export", "old", "--format=hdf5", "--out=old.h5")
    if export.code != 0 or "not confined" in export.err:
        return True, export.why
    with h5py.File("old.h5") as file:
        size = file.attrs["size"].tolist()
    return size != [100, 100, 100], f"it is exported with the size {size}"


main(case)
