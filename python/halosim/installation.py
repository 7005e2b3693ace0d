"""Where the `halo` command and its cache are. This needs only Python itself, as translating a model must."""

from __future__ import annotations

import hashlib
import os
import shutil
import stat
import tempfile
from pathlib import Path

from halosim.errors import BadInput, HaloError


def is_own_build(program: Path) -> bool:
    """Whether no other user can have put CLONE/build/bin/halo there, as anyone could in /tmp."""
    try:
        statuses = [
            status for path in (program, *program.parents[:3]) for status in (path.lstat(), path.stat())
        ]
    except OSError:
        return False
    return all(
        status.st_uid in (0, os.geteuid())
        and (stat.S_ISLNK(status.st_mode) or not status.st_mode & stat.S_IWOTH)
        for status in statuses
    )


def find_halo() -> str:
    """The first of: what $HALO names, the wheel's own, the one on the PATH, that of the clone we are in."""
    if named := os.environ.get("HALO"):
        if found := shutil.which(named):
            return found
        raise HaloError(f"$HALO is {named!r}, which is no program; set it to the path of build/bin/halo")
    if (own := Path(__file__).parents[1] / "halosim_engine" / "bin" / "halo").exists():
        return str(own)
    builds = [folder / "build" / "bin" / "halo" for folder in (Path.cwd(), *Path.cwd().parents)]
    if found := next(
        filter(None, map(shutil.which, ["halo", *map(str, filter(is_own_build, builds))])), None
    ):
        return found
    raise HaloError("cannot find the halo command; run scripts/build, and put build/bin on the PATH")


def cache_folder() -> Path:
    """The one in which the command keeps compiled models."""
    usual = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "halo")
    return Path(os.environ.get("HALO_CACHE") or usual).absolute()


def cached_source(file_name: str, text: bytes) -> str:
    """The same text has the same path, so that it is compiled once, and its runs are known again."""
    cache = cache_folder()
    path = cache / "sources" / hashlib.sha256(text).hexdigest()[:16] / file_name
    try:
        if not path.exists() or path.read_bytes() != text:  # as after a power cut
            cache.mkdir(mode=0o700, parents=True, exist_ok=True)
            path.parent.mkdir(parents=True, exist_ok=True)
            with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
                file.write(text)
            os.replace(file.name, path)
    except OSError as error:
        raise BadInput(f"cannot write in {cache}: set HALO_CACHE to another folder") from error
    return str(path)
