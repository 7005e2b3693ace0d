"""Reads and edits the symbol versions of x86-64 ELF files, and makes stub libraries."""

import collections
import re
import struct
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from elftools.elf.elffile import ELFFile

PLAIN_BUILD = ".halo_plain"  # the section that cmake/HaloModel.cmake adds
NO_VERSION = 1  # as an entry of .gnu.version
VERNEED = struct.Struct("<HHIII")  # format, count, file's name, offset of the first version, of the next file
VERNAUX = struct.Struct("<IHHII")  # hash, flags, index, version's name, offset of the next version


@dataclass(frozen=True)
class Symbol:
    index: int
    name: str
    version: str  #: empty if it has none
    #: "import": another file defines it. "default" and "old": this file does, and "old" only for old programs
    role: str
    is_function: bool
    address: int
    size: int


def output_of(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def is_linked(path):
    """Whether it is a program or a shared library."""
    with open(path, "rb") as file:
        header = file.read(18)
    return header[:4] == b"\x7fELF" and header[16] in (2, 3)


def symbols_of(path):
    """The dynamic symbols. readelf lists them fifty times as fast as pyelftools."""
    line = r"^ *(\d+): (\w+) +(\w+) (\w+) +\w+ +\w+ +(\w+) ([^@\s]+)(@*)(\S*)( \(\d+\))?$"
    symbols = []
    for found in re.finditer(line, output_of("readelf", "--dyn-syms", "--wide", path), re.MULTILINE):
        index, address, size, kind, section, name, ats, version, needed = found.groups()
        role = "import" if section == "UND" or needed else "old" if ats == "@" else "default"
        if section != "ABS":
            symbols.append(
                Symbol(int(index), name, version, role, "FUNC" in kind, int(address, 16), int(size, 0))
            )
    return symbols


def needed_by(path):
    return output_of("patchelf", "--print-needed", path).split()


def edit_plain_build(path, edit):
    """If the file is a plug-in that holds a plain build, has `edit` change that as a file of its own."""
    with open(path, "rb") as file:
        if ELFFile(file).get_section_by_name(PLAIN_BUILD) is None:
            return
    with tempfile.TemporaryDirectory() as scratch:
        plain = Path(scratch, f"plain build of {path.name}")
        output_of("objcopy", f"--dump-section={PLAIN_BUILD}={plain}", path)
        edit(plain)
        output_of("objcopy", f"--update-section={PLAIN_BUILD}={plain}", path)


def drop_versions(path, is_dropped):
    """The file no longer asks for the versions whose names pass the test, but for their symbols by name."""
    image = bytearray(Path(path).read_bytes())
    with open(path, "rb") as file:
        elf = ELFFile(file)
        needs, dynamic = elf.get_section_by_name(".gnu.version_r"), elf.get_section_by_name(".dynamic")
        if needs is None:
            return
        files = [(need.entry, list(versions)) for need, versions in needs.iter_versions()]
        indices = elf.get_section_by_name(".gnu.version").header
        needs_header = elf["e_shoff"] + elf["e_shentsize"] * elf.get_section_index(".gnu.version_r")
        count_tag = [tag["d_tag"] for tag in dynamic.iter_tags()].index("DT_VERNEEDNUM")

    dropped = {each["vna_other"] for _, versions in files for each in versions if is_dropped(each.name)}
    for at in range(indices.sh_offset, indices.sh_offset + indices.sh_size, 2):
        if struct.unpack_from("<H", image, at)[0] in dropped:
            struct.pack_into("<H", image, at, NO_VERSION)

    files = [(need, [each for each in versions if not is_dropped(each.name)]) for need, versions in files]
    files = [(need, versions) for need, versions in files if versions]
    assert files, f"{path} would ask for no version at all, and an empty list cannot be written"
    table = b""
    for need, versions in files:
        size = VERNEED.size + VERNAUX.size * len(versions)
        table += VERNEED.pack(
            1, len(versions), need.vn_file, VERNEED.size, 0 if need is files[-1][0] else size
        )
        for each in versions:
            fields = (each[name] for name in ("vna_hash", "vna_flags", "vna_other", "vna_name"))
            table += VERNAUX.pack(*fields, 0 if each is versions[-1] else VERNAUX.size)
    image[needs["sh_offset"] : needs["sh_offset"] + needs["sh_size"]] = table.ljust(needs["sh_size"], b"\0")
    struct.pack_into("<I", image, needs_header + 44, len(files))  # sh_info
    struct.pack_into("<Q", image, dynamic["sh_offset"] + 16 * count_tag + 8, len(files))
    Path(path).write_bytes(image)


def write_stub(path, soname, symbols):
    """A library that has these symbols, with their versions, and whose functions all trap."""
    code, names_in = ['.section .note.GNU-stack,"",@progbits'], collections.defaultdict(list)
    for symbol in symbols:
        name = symbol.name
        if symbol.is_function:
            code.append(f".text; .globl {name}; .type {name},@function; {name}: ud2")
        else:
            size = max(symbol.size, 1)
            code.append(
                f".bss; .globl {name}; .type {name},@object; .size {name},{size}; {name}: .zero {size}"
            )
        names_in[symbol.version].append(f"{name};")
    with tempfile.TemporaryDirectory() as scratch:
        source, versions = Path(scratch, "stub.s"), Path(scratch, "versions")
        source.write_text("\n".join(code) + "\n")
        versions.write_text("".join(f"{each} {{ {' '.join(names)} }};\n" for each, names in names_in.items()))
        options = f"-Wl,-s,-soname,{soname},--version-script,{versions}"
        output_of("gcc", "-shared", "-nostdlib", options, source, "-o", path)
