"""Makes programs that were linked with this machine's glibc run with glibc 2.28.

A program names the version of each function that it takes from glibc, and does not start where that version
is missing. Most of the newer versions only mark a move from libpthread or libdl into libc. For those, the
version is dropped, and the loader finds the function by its name. glibc_shim.c defines the others.
"""

import collections
import functools
import re
from pathlib import Path

import elf

OLDEST = (2, 28)
#: What manylinux_2_28 allows. The package brings its own libstdc++, libgcc and zlib, but auditwheel judges
#: their versions as if they were the machine's. So their newer versions are dropped too.
NEWEST = {"GLIBC": OLDEST, "GLIBCXX": (3, 4, 24), "CXXABI": (1, 3, 11), "GCC": (7, 0, 0), "ZLIB": (1, 2, 9)}
FIRST_VERSIONS = {"GLIBC_2.2.5", "GLIBCXX_3.4", "GCC_3.0", "ZLIB_1.2.0"}
SHIM = "libhalo-glibc.so"
SYSTEM_LIBRARIES = Path("/usr/lib/x86_64-linux-gnu")
#: The machine that runs the package has these.
OWN_LIBRARIES = re.compile(r"(ld-linux-x86-64|libc|libm|libdl|libpthread|librt|libresolv)\.so\.\d+")
#: The old versions of these call the new ones, and differ only in how they report errors to SVID programs.
SAME_RESULTS = {"exp", "exp2", "log", "log2", "pow", "hypot"}


def number_of(version):
    return tuple(map(int, re.findall(r"\d+", version)))


def is_too_new(version):
    """A version with no number, such as GLIBC_PRIVATE, counts as too new."""
    family = version.partition("_")[0]
    return family in NEWEST and not () < number_of(version) <= NEWEST[family]


@functools.cache
def definitions_in(*libraries):
    """For each name, all of its versions. These libraries keep every version that they have ever had."""
    found = collections.defaultdict(list)
    for library in libraries:
        for symbol in elf.symbols_of(SYSTEM_LIBRARIES / library):
            if symbol.role != "import":
                found[symbol.name].append(symbol)
    return found


def is_found_by_name(wanted):
    """Whether the loader, asked for the name with no version, gives the function that is wanted."""
    if wanted.version.startswith("GLIBC_"):
        versions = definitions_in("libc.so.6", "libm.so.6")[wanted.name]
        offered = [each for each in versions if not is_too_new(each.version)]
    else:
        offered = versions = definitions_in("libstdc++.so.6", "libgcc_s.so.1", "libz.so.1")[wanted.name]
    if not offered:
        return False
    # It takes a library's very first version if that has the name, and otherwise the latest.
    given = max(offered, key=lambda each: (each.version in FIRST_VERSIONS, number_of(each.version)))
    same_code = any(each.version == wanted.version and each.address == given.address for each in versions)
    return same_code or wanted.name in SAME_RESULTS


def build_shim(folder):
    """It also loads the libraries from which functions have since moved into libc."""
    path = folder / SHIM
    moved_from = ["-l:libpthread.so.0", "-l:libdl.so.2", "-l:librt.so.1"]
    options = ["-O2", "-Wall", "-Wextra", "-Werror", "-fPIC", "-shared", f"-Wl,-soname,{SHIM},--no-as-needed"]
    elf.output_of("gcc", *options, Path(__file__).with_name("glibc_shim.c"), *moved_from, "-o", path)
    return path


def lower(path, shim_names):
    """Exits, naming the functions, if the file needs some that neither glibc 2.28 nor the shim has."""
    imports = [each for each in elf.symbols_of(path) if each.role == "import" and is_too_new(each.version)]
    missing = [each for each in imports if each.name not in shim_names and not is_found_by_name(each)]
    if missing:
        names = ", ".join(f"{each.name}@{each.version}" for each in missing)
        raise SystemExit(
            f"{path} needs {names}, which glibc 2.28 lacks: add to scripts/packager/glibc_shim.c"
        )
    if imports:
        elf.drop_versions(path, is_too_new)


def write_link_stub(library, path):
    """What a model is linked with in place of glibc, so that its plug-in asks for no version after 2.28.

    A function whose version is newer is left out. The plug-in then asks for it by name alone, as above.
    """
    current = (each for versions in definitions_in(library).values() for each in versions)
    old_enough = [each for each in current if each.role == "default" and not is_too_new(each.version)]
    elf.write_stub(path, library, old_enough)
