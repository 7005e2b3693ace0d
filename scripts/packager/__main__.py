"""Packages a finished build. scripts/package says what it makes."""

import argparse
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import compiler
import elf
import glibc
import wheel_file


class Folder:
    """The package, and the files of this machine that have been copied into it."""

    def __init__(self, path):
        self.path = path
        self.sources = []

    def copy(self, source, target):
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, target)
        self.sources.append(source)

    def linked_files(self):
        files = (file for file in self.path.rglob("*") if file.is_file() and file.suffix != ".stub")
        return sorted(filter(elf.is_linked, files))

    def add_libraries(self):
        """All that its files need, and all that those need, but for glibc."""
        unread = self.linked_files()
        while unread:
            file = unread.pop()
            for name in elf.needed_by(file):
                target = self.path / "lib" / name
                if glibc.OWN_LIBRARIES.fullmatch(name) or target.exists():
                    continue
                if name.startswith("libcurl"):
                    # HDF5 reads Amazon S3 with it, which halo never asks for. It would bring 23 libraries.
                    used = [each for each in elf.symbols_of(file) if each.version.startswith("CURL_")]
                    elf.write_stub(target, name, used)
                else:
                    self.copy(glibc.SYSTEM_LIBRARIES / name, target)
                    unread.append(target)

    def make_portable(self):
        files = self.linked_files()
        shim = glibc.build_shim(self.path / "lib")
        shim_names = {each.name for each in elf.symbols_of(shim) if each.role != "import"}

        def adapt(file):
            elf.edit_plain_build(file, lambda plain: glibc.lower(plain, shim_names))
            # The old kind of search path comes before LD_LIBRARY_PATH, which a cluster's modules often set.
            libraries = os.path.relpath(self.path / "lib", file.parent)
            elf.output_of("patchelf", "--force-rpath", "--set-rpath", f"$ORIGIN/{libraries}", file)
            if ".so" not in file.name:
                elf.output_of("patchelf", "--add-needed", glibc.SHIM, file)
            glibc.lower(file, shim_names)

        glibc.lower(shim, set())
        with ThreadPoolExecutor() as pool:
            list(pool.map(adapt, files))

    def add_licences(self):
        """Of every Debian package from which a file was copied, with the version of its source."""
        folder = self.path / "share/doc/halo/third-party"
        folder.mkdir()
        # dpkg knows some files under /usr/lib as under /lib.
        paths = {str(file.resolve()) for file in self.sources}
        paths |= {path.removeprefix("/usr") for path in paths if path.startswith("/usr/lib/")}
        owners = subprocess.run(["dpkg-query", "--search", *paths], capture_output=True, text=True).stdout
        packages = sorted(set(re.findall(r"^([a-z0-9.+-]+)(?::amd64)?: ", owners, re.MULTILINE)))
        for package in packages:
            shutil.copy(f"/usr/share/doc/{package}/copyright", folder / f"{package}.txt")
        shutil.copytree("/usr/share/common-licenses", folder / "common-licenses")
        line = "--showformat=${Package}: ${source:Package}=${source:Version}\n"
        (folder / "README.txt").write_text(
            "This package holds Debian's etcd (Apache-2.0), and files of the Debian packages below.\n"
            "After each name comes what `apt-get source` takes to fetch its source. Programs and libraries\n"
            "differ from Debian's in their search paths and in the glibc versions that they ask for;\n"
            "scripts/packager in halo's source makes those changes.\n\n"
            + elf.output_of("dpkg-query", "--show", line, *packages)
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("build", type=Path)
    parser.add_argument("out", type=Path)
    options = parser.parse_args()

    folder = Folder(options.out.absolute() / "halo")
    shutil.rmtree(folder.path, ignore_errors=True)
    for earlier in (*options.out.glob("halo.tar.gz"), *options.out.glob("halosim-*.whl")):
        earlier.unlink()
    elf.output_of("cmake", "--install", options.build, "--prefix", folder.path)
    for library in ("Random123", "hwy"):
        for header in Path("/usr/include", library).rglob("*.h*"):
            folder.copy(header, folder.path / header.relative_to("/usr"))
    if options.quick:
        folder.add_libraries()
        print(f"Made {folder.path}")
        return

    compiler.add_compiler(folder.path, folder.copy)
    folder.add_libraries()
    folder.make_portable()
    folder.add_licences()
    tarball = folder.path.with_suffix(".tar.gz")
    with ThreadPoolExecutor() as pool:
        tar = [
            "tar",
            "--create",
            "--gzip",
            "--owner=0",
            "--group=0",
            "--file",
            tarball,
            "-C",
            options.out,
            "halo",
        ]
        packing = pool.submit(elf.output_of, *tar)
        wheel = wheel_file.make_wheel(folder.path, options.out.absolute())
        packing.result()
    print(f"Made {folder.path}, {tarball} and {wheel}")


main()
