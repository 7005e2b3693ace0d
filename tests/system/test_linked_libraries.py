"""Code that reaches a model without halo having read it: static libraries, and plug-ins built by hand."""

import subprocess
from pathlib import Path

import pytest

import small_model
from harness import ROOT, Scenario, halo, run
from known_bugs import expect, known_bug
from test_loose_arithmetic import ROUNDED, RULE, reference_digest
from test_plain_build import build_with_cmake
from test_user_models import write_model


def build_with_library(folder: Path, code: str, flags: str = "") -> Path:
    (folder / "library.cpp").write_text(code + "\n")
    return build_with_cmake(
        folder,
        f"""
        add_library(library STATIC library.cpp)
        target_compile_options(library PRIVATE -fPIC {flags})
        target_link_libraries(model_dots PRIVATE library)
        """,
    )


def build_by_hand(source: Path, *more: str) -> Path:
    flags = ["-std=c++20", "-O1", "-fPIC", "-shared", "-ffp-contract=off", f"-I{ROOT}/include", *more]
    subprocess.run(["g++", *flags, source, "-lsleef", "-o", source.with_suffix(".so")], check=True)
    return source.with_suffix(".so")


def test_its_static_keeps_no_first_callers_value(run_dir: Path, tmp_path: Path) -> None:
    rule = "self.move_by({kept(self.uniform()), 0, 0});"
    small_model.write_model(tmp_path, head="double kept(double x);", rule=rule).rename(tmp_path / "dots.cpp")
    plugin = build_with_library(tmp_path, "double kept(double x) { static double y = x; return y; }")
    alone = halo("reference", *Scenario(plugin, 1).arguments(), code=1)
    spread = run(Scenario(plugin, 1), run_dir, "--nodes", 2, code=1)
    for errors in (alone.errors, spread.errors):
        assert "first caller" in errors and "library.cpp:1 is initialised from an argument" in errors


# The bodies of functions of `x`, which differs between callers.
KEEP_X = [
    "static const double y = x; return y;",
    "static const std::vector<std::vector<double>> y{{0, x}}; return y[0][1];",
    "static std::once_flag once; static double y; std::call_once(once, [&] { y = x; }); return y;",
    "std::call_once(own->once, [&] { own->y = x; }); return own->y;",
]
SOUND = [
    "const double z = halo::exp(x - x); static const double y = z / 2; return y * x;",
    "static const std::vector<std::pair<char, double>> gaps{{1, 0.5}, {2, 0.2}}; return gaps[1].second * x;",
    "static double sums[9]; static const bool done = (sums[3] += 0.5); return done * sums[3] * x;",
    "static double y; std::call_once(own->once, [] { y += 0.25, own->y += 0.25; }); return (y + own->y) * x;",
]


KEPT = """#include <memory>
    #include <mutex>
    #include <vector>
    struct Own { std::once_flag once; double y = 0; };
    const auto own = std::make_unique<Own>();
    double kept(int which, double x) { CASES return x; }
""".replace("CASES", "".join(f"if (which == {n}) {{ {body} }}\n" for n, body in enumerate(KEEP_X + SOUND)))


def model_that_calls_kept(folder: Path, head: str) -> Path:
    """Its rule calls it with `which`, `populate` with `placing`, and `setup` with `early`."""
    return small_model.write_model(
        folder,
        head=head,
        members="""int which = 0, placing = 99, early = 99;
            void parameters(halo::Parameters& list) {
              list.add("which", which, {0, 99}, ""), list.add("placing", placing, {0, 99}, "");
              list.add("early", early, {0, 99}, "");
            }""",
        setup="world.plot_side = 10; kept(early, 0.5);",
        populate="""for (int n = 0; n < 50; ++n) {
              const halo::Vec3 a = plot.random_position(), b = plot.random_position();
              plot.add(Cell{}, a + kept(placing, plot.uniform()) * (b - a));
            }""",
        rule="self.move_by({kept(which, self.uniform()), 0, 0});",
    )


def check_that_only_sound_statics_pass(plugin: Path, tmp_path: Path) -> None:
    for n, body in enumerate(KEEP_X + SOUND):
        scenario, code = Scenario(plugin, 3, f"which={n}"), int(body in KEEP_X)
        alone = halo("reference", *scenario.arguments(), "--json", code=code)
        spread = run(scenario, tmp_path / f"run{n}", "--threads", 2, code=code)
        if body in KEEP_X:
            assert "first caller" in alone.errors and "first caller" in spread.errors, body
        else:
            assert alone.done["digest"] == spread.done["digest"], body
    placed = halo("reference", *Scenario(plugin, 1, "which=99 placing=0").arguments(), code=1)
    assert "first caller" in placed.errors


@pytest.mark.parametrize("flag", ["-g", "-s"])
def test_nor_does_that_of_a_header_of_the_system(flag: str, tmp_path: Path) -> None:
    """halo adds no checks to such a header, so only its trials can tell."""
    (folder := tmp_path / "usr/include").mkdir(parents=True)
    (folder / "kept.hpp").write_text(KEPT)
    source, plugin = model_that_calls_kept(tmp_path, "#include <kept.hpp>"), tmp_path / "cells.so"
    halo("compile", source, "--out", plugin, env={"HALO_CXX": f"g++ {flag} -isystem {folder}"})
    check_that_only_sound_statics_pass(plugin, tmp_path)


@pytest.mark.parametrize("flags", ["-std=c++14 -pedantic-errors -Wall -Werror", "-std=c++17 -flto"])
def test_nor_does_any_form_in_a_library_of_the_project(flags: str, tmp_path: Path) -> None:
    """It is also linked into a program, in which nothing of halo's is at hand."""
    model_that_calls_kept(tmp_path, "double kept(int, double);").rename(tmp_path / "dots.cpp")
    # As in a model's own file, a static may not use an argument, even to no effect.
    plugin = build_with_library(tmp_path, KEPT.replace("halo::exp(x - x)", "1 + own->y"), flags)
    check_that_only_sound_statics_pass(plugin, tmp_path)
    (tmp_path / "main.cpp").write_text("""double kept(int, double);
        int main() { kept(0, 1), kept(2, 2); return kept(0, 7) + 10 * kept(2, 7); }""")
    subprocess.run(["g++", "main.cpp", "out/liblibrary.a", "-o", "main"], cwd=tmp_path, check=True)
    assert subprocess.run([tmp_path / "main"], check=False).returncode == 21


def check_that_statics_must_be_reached_in_setup(plugin: Path, tmp_path: Path, count: int) -> None:
    for n in range(count):
        late, early = (Scenario(plugin, 3, f"which={n} early={early}") for early in (99, n))
        assert "has not read" in halo("reference", *late.arguments(), code=1).errors
        assert "has not read" in run(late, tmp_path / f"late{n}", "--threads", 2, code=1).errors
        alone = halo("reference", *early.arguments(), "--json")
        assert alone.done["digest"] == run(early, tmp_path / f"early{n}", "--threads", 2).done["digest"]
    placed = halo("reference", *Scenario(plugin, 1, "which=99 placing=0").arguments(), code=1)
    assert "has not read" in placed.errors


@pytest.mark.parametrize("flag", ["-g", "-s"])
def test_a_plugin_built_by_hand_must_reach_its_statics_in_setup(flag: str, tmp_path: Path) -> None:
    plugin = build_by_hand(model_that_calls_kept(tmp_path, KEPT), flag)
    check_that_statics_must_be_reached_in_setup(plugin, tmp_path, len(KEEP_X + SOUND))


def test_unless_it_declares_that_they_change_no_result(tmp_path: Path) -> None:
    plugin = build_by_hand(model_that_calls_kept(tmp_path, small_model.MAY_WRITE + KEPT))
    halo("reference", *Scenario(plugin, 3, f"which={len(KEEP_X)}").arguments())


def test_or_they_are_the_cpp_librarys(tmp_path: Path) -> None:
    rule = 'if (!std::regex_match("ab", std::regex("a.", std::regex::extended))) self.die();'
    plugin = build_by_hand(small_model.write_model(tmp_path, head="#include <regex>", rule=rule), "-O0")
    assert halo("reference", *Scenario(plugin, 1).arguments(), "--json").done["agents"] == 200


# The model has a table of its own, which it first reaches in a rule.
BESIDE_A_TABLE = """double foreign(double x);
    double kept(int which, double x) {
      if (which == 0) return foreign(x);
      if (which == 1) { static const std::vector<double> table(3, 0.5); return table[1] * x; }
      return x;
    }"""
FOREIGN = "double foreign(double x) { static double y = x; return y; }"


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_so_must_a_library_that_was_compiled_beforehand(compiler: str, tmp_path: Path) -> None:
    (tmp_path / "foreign.cpp").write_text(FOREIGN)
    subprocess.run([compiler, "-O2", "-fPIC", "-c", "foreign.cpp"], cwd=tmp_path, check=True)
    source, plugin = model_that_calls_kept(tmp_path, BESIDE_A_TABLE), tmp_path / "cells.so"
    (wrapper := tmp_path / "link").write_text(
        f'case "$*" in *-shared*) set -- "$@" {tmp_path}/foreign.o;; esac; exec {compiler} "$@"'
    )
    halo("compile", source, "--out", plugin, env={"HALO_CXX": f"sh {wrapper}"})
    check_that_statics_must_be_reached_in_setup(plugin, tmp_path, 1)
    assert "foreign(double)::y" in halo("reference", *Scenario(plugin, 1).arguments(), code=1).errors
    run(Scenario(plugin, 3, "which=1"), tmp_path / "own table")


def test_and_one_that_is_too_old_for_the_check(tmp_path: Path) -> None:
    model_that_calls_kept(tmp_path, BESIDE_A_TABLE).rename(tmp_path / "dots.cpp")
    plugin = build_with_library(tmp_path, FOREIGN, "-std=c++98")
    check_that_statics_must_be_reached_in_setup(plugin, tmp_path, 1)
    run(Scenario(plugin, 3, "which=1"), tmp_path / "own table")


def test_its_flags_do_not_loosen_the_reference(tmp_path: Path) -> None:
    strict = reference_digest(write_model(tmp_path, RULE, ROUNDED))
    write_model(tmp_path, RULE, "double rounded(double x);")
    assert reference_digest(build_with_library(tmp_path, ROUNDED, "-ffast-math")) == strict


def test_nor_do_constants_of_single_precision(tmp_path: Path) -> None:
    tenth = "double rounded(double x) { return x + 0.1; }"
    strict = reference_digest(write_model(tmp_path, RULE, tenth))
    write_model(tmp_path, RULE, "double rounded(double x);")
    assert reference_digest(build_with_library(tmp_path, tenth, "-fsingle-precision-constant")) == strict


def compile_for_library(compiler: str, source: Path, code: int) -> str:
    """As halo_add_model has it done. Returns the errors."""
    source.write_text("double half(double x) { return x / 2; }\n")
    words = ["compile-plainly", "--last=-fno-fast-math -ffp-contract=off -DHALO_LIBRARY", "--"]
    return halo(*words, *compiler.split(), "-o", f"{source}.o", "-c", source, code=code).errors


@pytest.mark.parametrize("name", ["library.c", "library.cpp"])
def test_a_flag_that_halo_cannot_override_is_refused_there_too(name: str, tmp_path: Path) -> None:
    gcc, clang, old = ("gcc", "clang", "c89") if name.endswith(".c") else ("g++", "clang++", "c++98")
    for compiler in (
        f"{gcc} -mlong-double-64",
        f"{clang} -cl-single-precision-constant",
        f"{clang} -cl-fast-relaxed-math",
        f"{clang} -Xclang -mreassociate",
    ):
        assert "results of arithmetic" in compile_for_library(compiler, tmp_path / name, 2), compiler
    for compiler in (gcc, clang):
        strict = f"-std={old} -Wall -Wextra -pedantic-errors -Werror -frounding-math -O3 -flto"
        compile_for_library(f"{compiler} {strict}", tmp_path / name, 0)


@pytest.mark.parametrize("standard", ["c++98", "c++20"])
@pytest.mark.parametrize("assignment", ["v[next()] = one(next())", "(next() > 0 ? v[2].x : v[0].x) = n + 1"])
def test_its_assignments_begin_on_the_right(assignment: str, standard: str, tmp_path: Path) -> None:
    assignment = assignment.replace("one(next())", "V{next(), 0}") if standard == "c++20" else assignment
    (tmp_path / "main.cpp").write_text(f"""struct V {{ int x, y; }} v[3]; int n; int next() {{ return ++n; }}
        V one(int x) {{ V made = {{x, 0}}; return made; }}
        int main() {{ {assignment}; return v[2].x; }}""")
    words = ["compile-plainly", "--last=-DHALO_LIBRARY", "--", "g++", f"-std={standard}", "-O2"]
    halo(*words, "-o", tmp_path / "main.o", "-c", tmp_path / "main.cpp")
    subprocess.run(["g++", "main.o", "-o", "main"], cwd=tmp_path, check=True)
    assert subprocess.run([tmp_path / "main"], check=False).returncode == 1


def test_nor_does_a_pragma_in_a_library_that_it_links_in_turn(tmp_path: Path) -> None:
    """That is in old C++, and has a file with an impure call, which the model does not need."""
    strict = reference_digest(write_model(tmp_path, RULE, ROUNDED))
    write_model(tmp_path, RULE, "double rounded(double x);")
    (tmp_path / "inner").mkdir()
    (tmp_path / "inner/inner.cpp").write_text(f'#pragma GCC optimize("fast-math")\n{ROUNDED}\n')
    (tmp_path / "inner/unused.cpp").write_text("#include <cstdlib>\nint unused() { return std::rand(); }\n")
    (tmp_path / "inner/CMakeLists.txt").write_text("""
        add_library(inner STATIC inner.cpp unused.cpp)
        set_target_properties(inner PROPERTIES CXX_STANDARD 98 POSITION_INDEPENDENT_CODE ON)
        target_precompile_headers(inner PRIVATE <vector>)
        add_library(own::inner ALIAS inner)
    """)
    plugin = build_with_cmake(
        tmp_path,
        """
        add_library(outer INTERFACE)
        target_link_libraries(outer INTERFACE $<BUILD_INTERFACE:own::inner>)
        target_link_libraries(model_dots PRIVATE outer)
        add_subdirectory(inner)
        """,
    )
    assert reference_digest(plugin) == strict


@known_bug("a library that was compiled beforehand, with loose arithmetic")
def test_nor_do_the_flags_of_one_that_was_compiled_beforehand(tmp_path: Path) -> None:
    strict = reference_digest(write_model(tmp_path, RULE, ROUNDED))
    write_model(tmp_path, RULE, "double rounded(double x);")
    (tmp_path / "library.cpp").write_text(ROUNDED + "\n")
    subprocess.run(["g++", "-O2", "-ffast-math", "-fPIC", "-c", "library.cpp"], cwd=tmp_path, check=True)
    plugin = build_with_cmake(tmp_path, f"target_link_libraries(model_dots PRIVATE {tmp_path}/library.o)")
    expect(reference_digest(plugin) in (strict, None), "the reference confirms fast-math")
