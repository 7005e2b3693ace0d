"""tidy.py FILE...   runs clang-tidy on files with the same flags, unless they have passed as they are now.

Nearly all of its time goes to the libraries' headers, so the files are joined and checked as one. They are
pasted, not included, since some checks look only at the main file.
"""

import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

TIDY_FOLDER = Path("build-tidy")
TIDY = ("clang-tidy", "--quiet")


def commands_of(folder: Path) -> dict[str, list[str]]:
    """The compiler and its flags, by source. All their paths are absolute."""
    commands = {}
    for entry in json.loads((folder / "compile_commands.json").read_text()):
        words = shlex.split(entry["command"])
        commands[os.path.relpath(entry["file"])] = words[: words.index("-o")]
    return commands


def units_of(sources: Iterable[str], folder: Path = TIDY_FOLDER) -> dict[str, list[str]]:
    """The sources of each folder that have the same flags. One that defines macros stays apart."""
    commands = commands_of(folder)
    units = defaultdict(list)
    for source in sources:
        is_apart = source not in commands or re.search(r"^#define", Path(source).read_text(), re.M)
        units[(source,) if is_apart else (os.path.dirname(source), *commands[source])].append(source)
    return {own[0] + (" and its folder" if own[1:] else ""): own for own in units.values()}


def key_of(command: Sequence[str], joined: Path) -> str | None:
    """Covers the program, its settings, the flags, and the text of every file that is read, comments too."""
    parts = [shlex.join(command).encode(), Path(__file__).read_bytes()]
    for words in (
        [*TIDY, "--version"],
        [*TIDY, "--dump-config", str(joined), "--"],
        [*command, "-w", "-E", "-frewrite-includes", str(joined)],
    ):
        done = subprocess.run(words, capture_output=True)
        if done.returncode != 0:
            return None
        parts.append(done.stdout)
    text = b"\0".join(parts).replace(bytes(joined.absolute()), b"").replace(bytes(Path.cwd()), b"")
    return hashlib.sha256(text).hexdigest()


def check(sources: Sequence[str], folder: Path, passed: Path) -> bool:
    """`passed` has an empty file for each key that has passed."""

    def check_each() -> bool:
        return not sum(subprocess.run([*TIDY, "-p", folder, source]).returncode != 0 for source in sources)

    command = commands_of(folder).get(sources[0])
    if command is None:
        return check_each()
    command += ["-iquote", os.path.abspath(os.path.dirname(sources[0]))]
    # In the tree, so that .clang-tidy applies.
    with tempfile.NamedTemporaryFile(suffix=".cpp", dir=folder.absolute()) as joined:
        joined.write(b"".join(Path(source).read_bytes() for source in sources))
        joined.flush()
        unit = Path(joined.name if sources[1:] else sources[0]).absolute()
        key = key_of(command, unit)
        if key and (passed / key).exists():
            return True
        together = subprocess.run([*TIDY, unit, "--", *command[1:]], capture_output=True)
    # Each file's own verdict counts, and names the right lines.
    if together.returncode != 0 and not check_each():
        return False
    if key:
        passed.mkdir(parents=True, exist_ok=True)
        (passed / key).touch()
    return True


if __name__ == "__main__":
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    sys.exit(not check(sys.argv[1:], TIDY_FOLDER, cache / "halo-tests/tidy"))
