#!/usr/bin/env python3
"""Renames the project's private nouns to the field's words, by the rules in rename.rules.

    rename.py --tree              every file of the commit BASE, written over the working tree
    rename.py FILE...             these files, in place; each moves to its new name
    rename.py --patch PATCH...    patches against BASE, in place, so that they apply to the renamed tree

Run it from the root of the repository, and only on text in the old words. See journal/the-fields-words.md.
"""

import argparse
import difflib
import functools
import multiprocessing
import os
import re
import subprocess
import tempfile
import textwrap
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

BASE = "7a7df4e3"
COLUMNS = 110
CODE, COMMENT, STRING = range(3)
GAP = r"(?:_| |\n[ \t]*(?://+ |# |\* )?|)"  # between two words of a name or of a sentence
C_PROSE = re.compile(r"""(//.*|/\*[\s\S]*?\*/)|R"\([\s\S]*?\)"|"(?:\\.|[^"\\\n])*"|(?<!\w)'(?:\\.|[^'\\])'""")
PYTHON_PROSE = re.compile(r'''(#.*)|"""[\s\S]*?"""|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])*\'''')
FILE_NAME = re.compile(
    r"[\w./-]*\w\.(?:[ch]pp|py|proto|pb\.h|md|patch|txt|pml)\b(#[\w-]+)?|(?<=\]\()(#[\w-]+)"
)
Edit = tuple[int, int, str]


@dataclass
class Rule:
    files: str
    kind: str
    old: str
    new: str


def run(*command: str, text: str | None = None, folder: str | None = None) -> str:
    return subprocess.run(
        command, input=text, cwd=folder, text=True, check=True, stdout=subprocess.PIPE
    ).stdout


@functools.cache
def old_paths() -> list[str]:
    return run("git", "ls-tree", "-r", "--name-only", BASE).splitlines()


@functools.cache
def rules() -> list[Rule]:
    found, only, never = [], "", "$^"
    for line in Path(__file__).with_suffix(".rules").read_text().replace("\n    ", "").splitlines():
        kind, _, rest = line.partition(" ")
        if kind == "in":
            only, never = rest, "$^"
        elif kind == "except":
            never = rest
        elif kind not in ("", "#"):
            old, _, new = rest.partition(" -> ")
            found.append(Rule(f"(?!.*(?:{never})).*(?:{only})", kind, old, new))
    return found


def zones_of(path: str, text: str) -> bytearray:
    """For each character, whether it is code, comment or string."""
    is_python = path.endswith(".py")
    if not is_python and not re.search(r"\.([ch]pp|c|proto|pml|js)$", path):
        return bytearray([COMMENT]) * len(text)
    zones = bytearray(len(text))
    for match in (PYTHON_PROSE if is_python else C_PROSE).finditer(text):
        zones[match.start() : match.end()] = [COMMENT if match[1] else STRING] * len(match[0])
        if is_python and text[: match.start()].endswith("f"):
            for field in re.compile(r"\{[^{}]*\}").finditer(text, *match.span()):
                zones[field.start() : field.end()] = bytes(len(field[0]))
    return zones


@functools.cache
def pattern_of(words: str) -> re.Pattern[str]:
    """Matches the words in any case, also inside a name. Group 1 is the article before them."""

    def cases(word: str) -> str:
        lower = f"(?:(?<![A-Za-z]){word}|{word.capitalize()})(?![a-z])"
        return f"(?:{lower}|(?<![A-Za-z]){word.upper()}(?![A-Za-z]))"

    return re.compile(f"(?:({cases('an')}|{cases('a')})({GAP}))?({GAP.join(map(cases, words.split()))})")


def is_name(text: str, start: int, end: int, zone: int) -> bool:
    """Whether the words there are part of a name, and not of a sentence."""
    before, old, after = text[max(start - 200, 0) : start], text[start:end], text[end : end + 9]
    if re.search(r"\s", old):
        return False
    begins_sentence = re.search(r'(^|[.?!:|#*<"-]|//|\n)\s*$', before) and not re.match("  ", after)
    return bool(
        zone == CODE
        or re.search(r"_|[a-z][A-Z]", old)
        or re.search(r"(\w|::|\w\.)\Z", before)
        or re.match(r"\w|::|\(|=\*/", after)
        or before.rpartition("\n")[2].count("`") % 2 == 1
        and "`" in (before[-1], after[0])
        or (before.endswith('"') and after.startswith('"'))
        or (old[0].isupper() and not begins_sentence)
    )


def spell(new: str, text: str, start: int, end: int, as_name: bool) -> str:
    old = text[start:end]
    if not as_name:
        return new[0].upper() + new[1:] if old[0].isupper() else new
    words = re.split("[ -]", new)
    if old.isupper():
        return "_".join(words).upper()
    return "".join(word.capitalize() for word in words) if old[0].isupper() else "_".join(words)


def word_edits(rule: Rule, text: str, zones: bytearray) -> Iterator[Edit]:
    for match in pattern_of(rule.old).finditer(text):
        start, end = match.span(3)
        as_name = is_name(text, start, end, zones[start])
        if zones[start] == CODE and re.search(r"\s", match[3]):
            continue
        if not {"name": as_name, "prose": not as_name, "string": zones[start] == STRING}.get(rule.kind, True):
            continue
        if not rule.new:
            yield start, end, match[3]
            continue
        new = spell(rule.new, text, start, end, as_name)
        if match[1] and not (zones[start] == CODE and match[2].isspace()):
            article = match[1][0] + ("n" if rule.new[0] in "aeiou" else "")
            yield match.start(), end, article + match[2] + new
        yield start, end, new


def article_edits(rule: Rule, text: str, zones: bytearray) -> Iterator[Edit]:
    """Drops "a" before a noun that becomes a mass noun: "a stale record" is to be "stale metadata"."""
    adjectives = "|".join(rule.new.split())
    pattern = f"((?<![A-Za-z])an?|An?)(?![a-z]){GAP}(?=(?i:(?:(?:{adjectives}),?{GAP})*{rule.old})(?![a-z]))"
    for match in re.finditer(pattern, text):
        if rule.kind == "mass" or zones[match.start()] == STRING:
            yield match.start(), match.end(), "\0" if match[1][0] == "A" else ""


def file_edits(path: str, text: str) -> Iterator[Edit]:
    """Mends the names of files, of Python's modules and of the documents' headings."""
    for match in FILE_NAME.finditer(text):
        name, _, heading = match[0].partition("#")
        tail = "/" + name.lstrip("./").replace(".pb.h", ".proto")
        targets = [old for old in old_paths() if f"/{old}".endswith(tail)] if name else [path]
        if not targets:
            continue
        target = max(targets, key=lambda old: len(os.path.commonprefix([old, path])))
        folder, slash, base = name.rpartition("/")
        name = folder + slash + base.replace(Path(target).stem, Path(new_path(target)).stem, 1)
        if heading:
            name += "#" + convert(target, heading.replace("-", " ")).replace(" ", "-")
        if not path.startswith("journal/") or text[: match.start()].endswith("]("):
            yield *match.span(), name
    if not path.startswith("journal/"):
        modules = {Path(old).stem: old for old in old_paths() if re.match(r"tests/.*_\w+\.py", old)}
        for match in re.finditer(r"\w+", text):
            if match[0] in modules:
                yield *match.span(), Path(new_path(modules[match[0]])).stem


def edits_of(path: str, text: str, zones: bytearray) -> Iterator[Edit]:
    lower = text.lower()
    for rule in rules():
        if path.startswith("journal/") or not re.match(rule.files, path):
            continue
        if rule.kind == "regex":
            for match in re.finditer(rule.old, text):
                group = match.lastindex or 0
                yield *match.span(group), rule.new or match[group]
        elif rule.old.split()[-1] in lower:
            yield from (article_edits if rule.kind.startswith("mass") else word_edits)(rule, text, zones)


def edited(text: str, edits: list[Edit]) -> str:
    """Of edits that overlap, the first wins. So no rule sees what another has written."""
    taken, chosen = bytearray(len(text)), []
    for start, end, new in edits:
        if not any(taken[start:end]):
            taken[start:end] = [1] * (end - start)
            chosen.append((start, end, new))
    for start, end, new in sorted(chosen, reverse=True):
        text = text[:start] + new + text[end:]
    return re.sub("\0(.)", lambda match: match[1].upper(), text)


def convert(path: str, text: str) -> str:
    return edited(text, [*file_edits(path, text), *edits_of(path, text, zones_of(path, text))])


@functools.cache
def new_path(path: str) -> str:
    stem = Path(path).stem
    name = stem.replace("-", "_")
    name = edited(name, list(edits_of(path, name, bytearray(len(name)))))
    return (
        str(Path(path).with_stem(name.replace("_", "-") if "-" in stem else name))
        if (name != stem.replace("-", "_"))
        else path
    )


def wrapped(text: str) -> str:
    """Refills the comments that have become too wide, in the languages whose formatters do not."""

    def refill(match: re.Match[str]) -> str:
        if max(map(len, match[0].splitlines())) <= COLUMNS:
            return match[0]
        words = " ".join(line.removeprefix(match[1]) for line in match[0].splitlines())
        return textwrap.fill(words, COLUMNS, initial_indent=match[1], subsequent_indent=match[1]) + "\n"

    return re.sub(r"(?m)^( *(?:#|///?) )\S.*\n(?:\1\S.*\n)*", refill, text)


def renamed(path: str, text: str) -> str:
    new = convert(path, text)
    if new == text:
        return text
    if path.endswith((".cpp", ".hpp")):
        return run("clang-format", f"--assume-filename={new_path(path)}", text=wrapped(new))
    if path.endswith(".py"):
        ruff, name = "build/venv/bin/ruff", f"--stdin-filename={new_path(path)}"
        new = run(ruff, "check", "--quiet", "--select=I", "--fix", name, text=wrapped(new))
        return run(ruff, "format", name, text=new)
    return wrapped(new) if path.endswith(".proto") else new


def renamed_patch(patch: str, context: int) -> str:
    paths = list(dict.fromkeys(re.findall(r"(?m)^(?:--- a|\+\+\+ b)/(\S+)", patch)))
    before = {path: run("git", "show", f"{BASE}:{path}") for path in paths if path in old_paths()}
    result = convert(paths[0], re.split(r"(?m)^(?:diff --git|--- )", patch)[0])
    with tempfile.TemporaryDirectory() as folder:
        for path, text in before.items():
            Path(folder, path).parent.mkdir(parents=True, exist_ok=True)
            Path(folder, path).write_text(text)
        run("patch", "--silent", "-p1", text=patch, folder=folder)
        for path in paths:
            after = Path(folder, path)
            result += "".join(
                difflib.unified_diff(
                    renamed(path, before.get(path, "")).splitlines(keepends=True),
                    renamed(path, after.read_text() if after.exists() else "").splitlines(keepends=True),
                    f"a/{new_path(path)}" if path in before else "/dev/null",
                    f"b/{new_path(path)}" if after.exists() else "/dev/null",
                    n=context,
                )
            )
    return result


def rename_file(path: str, text: str) -> None:
    target = Path(new_path(path))
    if Path(path).exists():
        Path(path).rename(target)
    is_planted = path.startswith("tests/planted/") and path.endswith(".patch")
    text = renamed_patch(text, context=1) if is_planted else renamed(path, text)
    if not target.exists() or target.read_text() != text:
        target.write_text(text)


def rename_from_base(path: str) -> None:
    if not re.search(r"\.(png|xz|csv)$|^tests/(system/releases|fuzz/found)/|keeper_state_before", path):
        rename_file(path, run("git", "show", f"{BASE}:{path}"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tree", action="store_true")
    parser.add_argument("--patch", action="store_true")
    parser.add_argument("files", nargs="*", type=Path)
    arguments = parser.parse_args()
    if arguments.tree:
        paths = [path for path in old_paths() if not path.startswith("journal/") or path.endswith(".md")]
        with multiprocessing.Pool() as pool:
            pool.map(rename_from_base, paths, chunksize=4)
    for file in arguments.files:
        if arguments.patch:
            file.write_text(renamed_patch(file.read_text(), context=3))
        else:
            rename_file(os.path.relpath(file), file.read_text())


if __name__ == "__main__":
    main()
