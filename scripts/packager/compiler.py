"""Copies as much of this machine's g++ as it takes to build a model's plug-in."""

import shutil
from pathlib import Path

import elf
import glibc

FOLDER = "lib/halo/compiler"  # src/model/compile.cpp looks there
UNUSED_HEADERS = ("/c++/12/parallel/", "/c++/12/ext/pb_ds/", "/c++/12/experimental/", "/sanitizer/")


def standard_headers():
    """Those of the C and C++ libraries, and of the kernel's the few that they include."""
    listed = elf.output_of("dpkg-query", "--listfiles", "libc6-dev", "libstdc++-12-dev", "libgcc-12-dev")
    own = [line for line in listed.splitlines() if "/include/" in line and Path(line).is_file()]
    kernel = [
        *Path("/usr/include/asm-generic").glob("*.h"),
        *Path("/usr/include/x86_64-linux-gnu/asm").glob("*.h"),
    ]
    for name in (
        "close_range",
        "errno",
        "falloc",
        "limits",
        "param",
        "posix_types",
        "stat",
        "stddef",
        "types",
    ):
        kernel.append(Path(f"/usr/include/linux/{name}.h"))
    return [Path(line) for line in own if not any(part in line for part in UNUSED_HEADERS)] + kernel


def add_compiler(package, copy):
    """`copy(source, target)` copies a file of this machine into the package."""
    root = package / FOLDER
    own_files = Path(elf.output_of("g++-12", "-print-libgcc-file-name").strip()).parent
    parts = [own_files / name for name in ("cc1plus", "crtbeginS.o", "crtendS.o", "libgcc.a")]
    parts += [glibc.SYSTEM_LIBRARIES / name for name in ("crti.o", "crtn.o", "libc_nonshared.a")]
    for file in parts + standard_headers():
        copy(file, root / file.relative_to("/"))
    for name, program in {"g++": "g++-12", "as": "as", "ld": "ld.bfd"}.items():
        copy(Path("/usr/bin", program), root / "usr/bin" / name)
    shutil.copy(Path(__file__).with_name("c++"), root)

    # What -lstdc++ -lm -lgcc_s -lc find. A wheel cannot hold symbolic links, but the linker reads these.
    # halo gives it the package's lib/, which has libstdc++ and libgcc_s.
    libraries = root / glibc.SYSTEM_LIBRARIES.relative_to("/")
    for name, members in {
        "libstdc++.so": "libstdc++.so.6",
        "libgcc_s.so": "libgcc_s.so.1 -lgcc",
        "libm.so": "libm.stub",
        "libc.so": "libc.stub libc_nonshared.a",
    }.items():
        (libraries / name).write_text(f"GROUP({members})\n")
    # Under their real names, tools that inspect the wheel would take the stubs for a copy of glibc.
    for name in ("libc", "libm"):
        glibc.write_link_stub(f"{name}.so.6", libraries / f"{name}.stub")
