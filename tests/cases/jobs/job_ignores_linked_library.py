"""A second job names a plug-in that links another version of the user's library; it is accepted, and goes on
with the first version, with no word.

Class: wrong answer
Promise: P78 (a folder goes on only with its own model); commands.md: `halo job` compares the build too
Cause: require_named_model (continuation.cpp) compares only the sources.
"""

import os
import subprocess
from pathlib import Path

from _jobs import CONTROL, HERE, halo, held_by, main, need, reference, run_job


def plugin(version, rate):
    Path(f"{version}.cpp").write_text(f"double rate() {{ return {rate}; }}\n")
    subprocess.run(["g++", "-fPIC", "-c", f"{version}.cpp"], check=True)
    halo("compile", "colony.cpp", f"--out={version}.so", HALO_CXX=f"g++ -Wl,{os.getcwd()}/{version}.o")
    return f"{version}.so"


def case():
    text = (HERE.parent / "archives/colony.cpp").read_text()
    Path("colony.cpp").write_text("double rate();\n" + text.replace("+= growth", "+= rate()"))
    first = plugin("first", 1)
    second = first if CONTROL else plugin("second", 2)
    run_job(first, "--seed=1", "--steps=5")
    job = run_job(second, "--seed=1", "--steps=10", code=None)
    if job.code == 2 and not CONTROL:
        return f"ok: refused: {job.last_words}"
    need(job.code == 0, job.last_words)
    got, right = held_by("results/latest"), reference(second, "--seed=1", "--steps=10")
    return "ok: the reference's bits" if got == right else f"BUG: exit 0 with {got}, and not {right}"


main(case)
