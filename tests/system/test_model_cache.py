"""What the cache spares a build changes no byte of the plug-in, no message and no check."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BUILD, HALO, Outcome, Process, Scenario, halo, run
from small_model import write_model
from test_traces import on_lanes


class Builder:
    """A cache of its own, and a compiler that notes its arguments."""

    def __init__(self, folder: Path, compiler: str = "g++") -> None:
        self.folder, self.cache, self.log = folder, folder / "cache", folder / "passes"
        (script := folder / "c++").write_text(f'echo "$@" >> {self.log}; exec {compiler} "$@"')
        self.env = {"HALO_CXX": f"sh {script}", "HALO_CACHE": str(self.cache)}

    def compile(self, source: Path, code: int = 0, **options: object) -> Outcome:
        self.log.write_text("")
        return halo("compile", source, "--out", source.with_suffix(".so"), env=self.env, code=code, **options)

    def passes(self, word: str) -> int:
        """Of the last build."""
        return sum(word in line for line in self.log.read_text().splitlines())

    def check_against_an_empty_cache(self, source: Path, code: int = 0) -> str:
        """Returns the messages."""
        built, plain = source.with_suffix(".so"), source.with_name("plain.so")
        empty = self.env | {"HALO_CACHE": str(source.with_name("empty"))}
        wanted = halo("compile", source, "--out", plain, env=empty, code=code).errors
        assert self.compile(source, code).errors == wanted
        assert code != 0 or built.read_bytes() == plain.read_bytes()
        return wanted


def observing(folder: Path, value: str, head: str = "") -> Path:
    return write_model(
        folder,
        head=head,
        members="halo::Observable seen;",
        setup='seen = world.max("seen");',
        rule=f"self.observe(seen, {value});",
    )


def seen_by(source: Path) -> float:
    ran = halo("reference", *Scenario(source.with_suffix(".so"), 1).arguments(), "--json")
    return ran.events("state")[-1]["observables"]["seen"][-1]


@pytest.fixture(scope="module")
def warm(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Builder]:
    """It has precompiled halo.hpp, for which three processes have raced."""
    builder = Builder(tmp_path_factory.mktemp("warm"))
    builder.compile(observing(builder.folder / "first", "1"))
    assert not list(builder.cache.rglob("*.gch"))
    sources = [observing(builder.folder / str(n), str(n)) for n in (2, 3, 4)]
    for racer in [Process("compile", s, "--out", s.with_suffix(".so"), env=builder.env) for s in sources]:
        racer.finish()
    assert [seen_by(source) for source in sources] == [2, 3, 4]
    assert builder.passes("c++-header") == len(list(builder.cache.rglob("*.gch"))) == 4
    yield builder
    shutil.rmtree(builder.cache)


def test_precompiled_headers_change_nothing(warm: Builder, tmp_path: Path) -> None:
    """One test, so that one process precompiles them."""
    check_bytes_and_messages(warm, tmp_path)
    check_checks(warm, tmp_path)
    check_other_headers(warm, tmp_path)
    check_damage(warm, tmp_path)


def check_bytes_and_messages(warm: Builder, folder: Path) -> None:
    head = "#include <map>\n// The headers end above."
    source = observing(folder / "sound", "self.normal() - std::map<int, int>{{1, 2}}.at(1)", head)
    assert warm.check_against_an_empty_cache(source) == ""
    assert (warm.passes(".rest.ii"), warm.passes("c++-header"), warm.passes("/model.ii -S")) == (4, 0, 0)
    warned = observing(folder / "warned", "1", "void idle() { int unused; }")
    assert "unused" in warm.check_against_an_empty_cache(warned)
    wrong = write_model(folder / "wrong", fields="std::string name; HALO_VISIBLE(name)")
    assert "In file included" in warm.check_against_an_empty_cache(wrong, code=2)


def check_checks(warm: Builder, folder: Path) -> None:
    for value, words in {
        "std::exp(1.0f)": "halo::exp",
        "__builtin_ia32_rdtsc()": "rdtsc",
    }.items():
        if value.startswith("std") or os.uname().machine == "x86_64":
            assert words in warm.compile(observing(folder / "impure", value), code=2).errors
            assert warm.passes(".rest.ii") == 4
    head = "constexpr double none() { return 0; }"
    warm.compile(source := observing(folder / "zero", "1 / (none() - int(self.step())) > 0", head))
    assert warm.passes(".rest.ii") >= 4 and seen_by(source) == 1


def check_other_headers(warm: Builder, folder: Path) -> None:
    """Other text before the end of halo's headers has other files."""
    source = observing(folder / "macro", "halo::detail::first_of_all", "")
    (library := folder / "macro/library.hpp").write_text(
        "#pragma GCC system_header\nnamespace halo::detail { constexpr int first_of_all = 5; }\n"
    )
    source.write_text(f'#include "{library}"\n{source.read_text()}')
    warm.compile(source)
    assert warm.passes(".rest.ii") == 0 and seen_by(source) == 5


def flip_a_bit(file: Path) -> None:
    damaged = bytearray(file.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    file.write_bytes(damaged)


def check_damage(warm: Builder, folder: Path) -> None:
    cut, emptied, open_to_all, flipped = sorted(warm.cache.rglob("*.gch"))[:4]
    os.truncate(cut, 1 << 20)
    os.truncate(emptied, 0)
    open_to_all.chmod(0o666)
    flip_a_bit(flipped)
    warm.compile(source := observing(folder / "damaged", "6"))
    assert seen_by(source) == 6 and warm.passes("c++-header") == 4
    assert min(cut.stat().st_size, emptied.stat().st_size) > 1 << 20
    assert open_to_all.stat().st_mode & 0o022 == 0


def test_headers_of_lanes_get_the_room_of_those_that_are_not_in_use(tmp_path: Path) -> None:
    """They also turn warnings off, which g++ forgets as it precompiles them."""
    builder = Builder(tmp_path)
    rule = "self.move_by(self.random_direction() * halo::lanes::sqrt(self.uniform()));"
    source = on_lanes(write_model(tmp_path / "lanes", head="#include <halo/lanes.hpp>", rule=rule))

    def compile_afresh() -> bytes:
        for entry in builder.cache.glob("*.*"):
            entry.unlink()
        assert builder.compile(source).errors == ""
        return source.with_suffix(".so").read_bytes()

    plain = compile_afresh()
    (other := builder.cache / "headers/other.gch").touch()
    os.truncate(other, 2 << 30)
    assert compile_afresh() == plain and builder.passes("c++-header") == 0 and other.exists()
    os.utime(other, (0, 0))
    assert compile_afresh() == plain and not other.exists()
    assert (builder.passes(".rest.ii"), builder.passes("/model.ii -S")) == (4, 0)
    builder.compile(Path(shutil.copy(source, tmp_path)))
    assert builder.passes(" -S ") == 0
    shutil.rmtree(builder.cache)


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_a_copy_elsewhere_is_not_compiled_again(compiler: str, run_dir: Path, tmp_path: Path) -> None:
    builder, sources = Builder(tmp_path, compiler), []
    for folder in (tmp_path / "first/model", tmp_path / "the second's/model"):
        sources.append(
            write_model(folder, head='#include "../crash.hpp"', rule="int unused; crash(nullptr);")
        )
        (folder.parent / "crash.hpp").write_text(
            "inline void crash(volatile int* volatile at) { *at = 1; }\n"
        )
    builder.compile(sources[0])
    warnings = builder.check_against_an_empty_cache(sources[1])
    assert builder.passes(" -S ") == builder.passes("probe.o") == 0
    errors = run(Scenario(sources[1].with_suffix(".so"), 1), run_dir, code=1).errors
    for said in (warnings, errors):
        assert f"{sources[1]}:" in said and "first/model" not in said
    assert f"{sources[1].parent}/../crash.hpp:1" in errors

    (sources[1].parents[1] / "crash.hpp").write_text("inline void crash(int*) {}\n")
    builder.compile(sources[1])
    halo("reference", *Scenario(sources[1].with_suffix(".so"), 1).arguments())


@pytest.mark.parametrize("path", ["__FILE__", "std::source_location::current().file_name()"])
def test_unless_it_computes_with_its_path(path: str, tmp_path: Path) -> None:
    head = f"#include <source_location>\nconstexpr int letters = std::string_view({path}).size();"
    head = head if "source_location" in path else head.split("\n")[1]
    for name in ("a", "longer"):
        source = observing(tmp_path / name, "letters", head)
        halo("compile", source, "--out", source.with_suffix(".so"))
        assert seen_by(source) == len(str(source))


def test_nor_is_damaged_assembly_or_that_of_another_plugin_for_gcc_taken(tmp_path: Path) -> None:
    (root := tmp_path / "installed").joinpath("bin").mkdir(parents=True)
    (root / "lib/halo").mkdir(parents=True)
    (root / "include").symlink_to(BUILD / "include")
    plugin = Path(shutil.copy(BUILD / "lib/halo/zeroing_plugin.so", root / "lib/halo"))
    builder, program = Builder(tmp_path), shutil.copy(HALO, root / "bin")
    builder.compile(observing(tmp_path / "a", "7"), program=program)
    shutil.rmtree(builder.cache / "headers")

    [assembly] = builder.cache.glob("*.assembly")
    flip_a_bit(assembly)
    builder.compile(source := observing(tmp_path / "b", "7"), program=program)
    assert builder.passes(" -S ") == 2 and seen_by(source) == 7
    shutil.rmtree(builder.cache / "headers")

    plugin.write_bytes(plugin.read_bytes() + b"\0")
    builder.compile(source, program=program)
    assert builder.passes(" -S ") == 2


def test_nor_is_a_damaged_plugin_or_that_of_a_wrapper_before_its_edit(tmp_path: Path) -> None:
    builder, source = Builder(tmp_path, "clang++"), observing(tmp_path / "model", "char(200)")
    builder.compile(source)
    sound = source.with_suffix(".so").read_bytes()
    [plugin] = builder.cache.glob("*.so")
    flip_a_bit(plugin)
    builder.compile(source)
    assert source.with_suffix(".so").read_bytes() == sound

    (tmp_path / "c++").write_text(
        'case "$*" in *-emit-llvm*) set -- -funsigned-char "$@";; esac; exec clang++ "$@"'
    )
    builder.compile(source)
    assert seen_by(source) == 200


def test_an_unqualified_abs_keeps_its_fraction(tmp_path: Path) -> None:
    """That depends on the headers that halo.hpp brings with it."""
    source = observing(tmp_path, "abs(-0.5)")
    halo("compile", source, "--out", source.with_suffix(".so"))
    assert seen_by(source) == 0.5
