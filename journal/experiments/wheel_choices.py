"""The figures of wheel.md. After scripts/package: wheel_choices.py symbols|compilers|speed.

It needs `pip install ziglang`. Zig has a table of what each old glibc exported, and has clang inside it.
"""

import importlib.util
import json
import os
import re
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ZIG = [sys.executable, "-m", "ziglang"]
PACKAGE = Path("dist/halo").absolute()
scratch = Path(tempfile.mkdtemp())
os.environ |= {"ZIG_GLOBAL_CACHE_DIR": str(scratch / "zig"), "HALO_CACHE": str(scratch / "models")}


def symbols(file, which):
    lines = subprocess.run(["nm", "-D", which, file], capture_output=True, text=True).stdout
    return set(re.findall(r"^[\w ]{16} [^wvA] ([^@\s]+)@*(\S*)$", lines, re.MULTILINE))


def check_symbols():
    for version in ("2.28", "2.27"):  # the second must fail
        os.environ["ZIG_GLOBAL_CACHE_DIR"] = str(scratch / version)
        command = [*ZIG, "cc", f"--target=x86_64-linux-gnu.{version}", "-xc", "-", "-o", scratch / "empty"]
        subprocess.run(command, input=b"int main() {}", check=True)
        glibc = {
            each
            for stub in (scratch / version).rglob("lib*.so.*")
            for each in symbols(stub, "--defined-only")
        }
        own = {name for file in PACKAGE.glob("lib/*.so*") for name, _ in symbols(file, "--defined-only")}
        files = [file for file in PACKAGE.rglob("*") if file.is_file() and "include" not in file.parts]
        wanted = {each for file in files for each in symbols(file, "--undefined-only")}
        by_version = {each for each in wanted if each[1].startswith("GLIBC_")}
        by_name = {name for name, version in wanted if not version} - own
        missing = (by_version - glibc) | (by_name - {name for name, _ in glibc})
        print(f"glibc {version}: {len(by_version)} by version, {len(by_name)} by name, missing {missing}")


def timed(program, *arguments, **variables):
    """Wall and processor seconds, and the digest."""
    before, started = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    output = subprocess.check_output([program, *arguments, "--json"], env=os.environ | variables, text=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return time.monotonic() - started, cpu_s, json.loads(output.splitlines()[-1])["digest"]


def compare_compilers():
    """Zig is given the headers of libstdc++, since a plug-in shares strings and vectors with the engine."""
    root = PACKAGE / "lib/halo/compiler/usr/include"
    folders = ("c++/12", "x86_64-linux-gnu/c++/12")
    includes = " ".join(f"-isystem {root / folder}" for folder in folders)
    includes += f" -isystem {Path(importlib.util.find_spec('ziglang').origin).parent}/lib/include"
    clang = Path(scratch, "clang")
    clang.write_text(
        f'#!/bin/sh\ncase "$*" in *-shared*) link="-nostdlib -l:crtbeginS.o -lgcc -l:crtendS.o";; esac\n'
        f'exec {" ".join(ZIG)} clang --driver-mode=g++ -nostdinc++ {includes} "$@" $link\n'
    )
    clang.chmod(0o755)
    starter = Path("share/halo/starter.cpp")
    two_draws = scratch / "two_draws.cpp"
    two_draws.write_text(
        starter.read_text().replace("self.jitter(0.1)", "halo::at_most(self.jitter(1), self.uniform())")
    )
    for model in (starter, two_draws):
        for name, compiler in {"g++": "", "zig": str(clang)}.items():
            _, cpu_s, digest = timed(
                PACKAGE / "bin/halo", "reference", model, "--seed=1", "--steps=5", HALO_CXX=compiler
            )
            print(f"{model.name} {name}: {cpu_s:.1f} s of processor time, {digest}")


def compare_speeds():
    """Each pair shares one core at the same time, so that both meet the same noise."""
    core = str(max(os.sched_getaffinity(0)))
    for job in (
        "cortex --steps=1000 --set=scale=0.25",
        "models/spheres/spheres.cpp --steps=60 --set=side=60",
    ):
        ratios = []
        for pair in range(5):
            sides = []
            for name, program in {"wheel": PACKAGE / "bin/halo", "source": "build/bin/halo"}.items():
                subprocess.run([program, "describe", job.split()[0]], stdout=subprocess.DEVNULL, check=True)
                folder = tempfile.mktemp(dir=scratch)
                options = [
                    f"--seed={pair}",
                    "--nodes=1",
                    "--threads=1",
                    "--save-every=0",
                    "--json",
                    f"--dir={folder}",
                ]
                sides.append((name, ["taskset", "-c", core, program, "run", *job.split(), *options]))
            going = [
                subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
                for _, command in sides
            ]
            digests = [json.loads(each.stdout.readlines()[-1])["digest"] for each in going]
            usages = [os.wait4(each.pid, 0)[2] for each in going]
            wheel_s, source_s = (usage.ru_utime + usage.ru_stime for usage in usages)
            assert digests[0] == digests[1]
            ratios.append(wheel_s / source_s)
            print(f"{job}: wheel {wheel_s:.2f} s, source {source_s:.2f} s")
        print(f"median ratio {statistics.median(ratios):.3f}, from {min(ratios):.3f} to {max(ratios):.3f}")


{"symbols": check_symbols, "compilers": compare_compilers, "speed": compare_speeds}[sys.argv[1]]()
subprocess.run(["rm", "-r", scratch], check=True)
