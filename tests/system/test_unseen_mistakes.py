"""The mistakes that docs/repeatable.md has listed under "What halo cannot see". Each should be refused."""

import platform
import signal
from pathlib import Path

import pytest

from harness import Scenario, halo, run
from known_bugs import expect, known_bug
from small_model import write_model
from test_impure_setup import EXEMPT
from test_linked_libraries import build_by_hand
from test_plain_build import build_with_cmake
from test_traces import on_lanes

only_x86 = pytest.mark.skipif(platform.machine() != "x86_64", reason="it has instructions of x86")

HEAD = """#include <sys/mman.h>
    #include <bit>
    #include <mutex>
    struct Changing { mutable double x = 0; };
    struct Rate { double x; double first() const { static const double y = x; return y; } };
    const Rate rates[2] = {{1}, {2}};
    std::once_flag once[2];
    int drawn = 0, got[2];
    double* pages(void* at, int access, int flags = 0) {
      return (double*)mmap(at, 4096, access, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
    }"""


def two_cells(folder: Path, rules: list[str], compiler: str = "g++", lanes: bool = False) -> Path:
    """Of two nodes, each has one. The parameter `which` chooses their rule."""
    source = write_model(
        folder,
        head=HEAD + "\n#include <halo/lanes.hpp>" * lanes,
        fields="int side = 0; double value = 0; HALO_PRIVATE(side, value)",
        members="""int which = 0; double* opened;
            void parameters(halo::Parameters& list) { list.add("which", which, {0, 99}, ""); }""",
        setup="""world.size = {200, 20, 20};
            opened = pages(nullptr, PROT_NONE);
            mprotect(opened, 4096, PROT_READ | PROT_WRITE);""",
        populate="""for (const int side : {0, 1}) {
              const halo::Vec3 at{5.0 + 190 * side, 5, 5};
              if (plot.contains(at)) plot.add(Cell{side}, at);
            }""",
        rule="".join(f"\nif (which == {number}) {{ {rule} }}" for number, rule in enumerate(rules)),
    )
    plugin = source.with_suffix(".so")
    halo("compile", on_lanes(source) if lanes else source, "--out", plugin, env={"HALO_CXX": compiler})
    return plugin


def digest_of_reference(scenario: Scenario) -> str | None:
    outcome = halo("reference", *scenario.arguments(), "--json", code=None)
    return outcome.done["digest"] if outcome.code == 0 else None


def expect_refusal_or_the_same_bits(scenario: Scenario, run_dir: Path) -> None:
    alone, spread = digest_of_reference(scenario), run(scenario, run_dir, "--nodes", 2, code=None)
    expect(
        spread.code != 0 or spread.done["digest"] == alone, "a run ends well, without the reference's bits"
    )


SEEN = {
    "const Changing c; c.x = self.uniform(); static double y = c.x; self->value = y;": "first caller",
    "self->value = ++*opened;": "agents share",
    "mprotect(opened, 4096, PROT_READ | PROT_WRITE); self->value = ++*opened;": "agents share",
}
UNSEEN = {
    "chosen_constant": "self->value = rates[self->side].first();",
    "two_call_once": """if (self->side == 0) std::call_once(once[0], [] { got[0] = ++drawn; });
        if (self->side == 1) std::call_once(once[1], [] { got[1] = ++drawn; });
        self->value = got[self->side];""",
    "address": "self->value = double(uintptr_t(&*self));",
    "out_of_bounds": """uint32_t table[2] = {}, *volatile first = table;  // the stack has addresses
        for (uint32_t i = 0; i < 256; ++i) self->value += first[i];""",
}
ON_LAYOUTS = [*SEEN, *UNSEEN.values()]


@pytest.fixture(scope="module")
def plugin(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return two_cells(tmp_path_factory.mktemp("unseen"), ON_LAYOUTS)


def test_what_is_seen_by_now_fails_the_run(plugin: Path, tmp_path: Path) -> None:
    for which, words in enumerate(SEEN.values()):
        scenario = Scenario(plugin, 3, f"which={which}")
        assert words in run(scenario, tmp_path / f"run{which}", "--nodes", 2, code=1).errors


def test_memory_at_a_fixed_address_is_refused(tmp_path: Path) -> None:
    setup = "fixed = pages((void*)0x200000000, PROT_READ | PROT_WRITE, MAP_FIXED);"
    source = write_model(tmp_path, head=HEAD, members="double* fixed;", setup=setup, rule="++*fixed;")
    assert "at a fixed address" in halo("describe", source, code=2).errors


@known_bug("impurities that halo cannot see")
@pytest.mark.parametrize("name", UNSEEN)
def test_no_mistake_makes_layouts_differ(name: str, plugin: Path, run_dir: Path) -> None:
    settings = f"which={ON_LAYOUTS.index(UNSEEN[name])}"
    expect_refusal_or_the_same_bits(Scenario(plugin, 3, settings), run_dir)


@known_bug("impurities that halo cannot see")
@pytest.mark.skipif(" avx2 " not in Path("/proc/cpuinfo").read_text(), reason="the processor has no lanes")
def test_lanes_cannot_be_told_by_a_type_in_a_step_that_is_not_sampled(run_dir: Path, tmp_path: Path) -> None:
    rule = """auto x = self.uniform();
        self->value += x * double(self.step() == 99 && std::alignment_of_v<decltype(x)> > 8);"""
    expect_refusal_or_the_same_bits(Scenario(two_cells(tmp_path, [rule], lanes=True), 101), run_dir)


def test_a_static_built_by_hand_is_seen_if_each_node_has_one_caller(run_dir: Path, tmp_path: Path) -> None:
    two_cells(tmp_path, ["static const double y = self.position().x; self->value = y;"])
    scenario = Scenario(build_by_hand(tmp_path / "cells.cpp"), 1)
    assert digest_of_reference(scenario) is None
    assert "has not read" in run(scenario, run_dir, "--nodes", 2, code=1).errors


BY_HAND = {
    "two_draws": "self->value = std::pair(self.uniform(), self.uniform()).first;",
    "unset_member": """struct Unset { Unset() {} volatile int n; }; volatile int room = 7;
        self->value = (new ((void*)&room) Unset)->n;""",
}


@known_bug("a plug-in that was built by hand")
@pytest.mark.parametrize("name", BY_HAND)
@only_x86
def test_a_plugin_built_by_hand_has_the_bits_of_halos_build(name: str, tmp_path: Path) -> None:
    settings = f"which={list(BY_HAND).index(name)}"
    right = digest_of_reference(Scenario(two_cells(tmp_path, list(BY_HAND.values())), 1, settings))
    assert right is not None
    digest = digest_of_reference(Scenario(build_by_hand(tmp_path / "cells.cpp"), 1, settings))
    expect(digest in (right, None), "it has other bits")


BY_COMPILER = {
    "unreachable_local": """for (int turn = 0; turn < 2; ++turn) {
          switch (self->side) { volatile int n; default: n = n + 1, self->value = n; }
        }""",
    "undefined": "double large = 1e30; self->value = int(large);",
    "bits_of_a_nan": """volatile double zero = 0; const double x = zero / zero;
        self->value = std::bit_cast<uint64_t>(-1 * x) >> 63;""",
    "padding": """struct Gap { char c; double x; }; Gap full, copy{};
        std::memset((void*)&full, 7, sizeof full), copy = full, full = {1, 2};
        self->value = ((volatile char*)&copy)[1] + 10 * ((volatile char*)&full)[1];""",
    "changed_operand": """int n = 1; const auto grow = [&] { return ++n; };
        const int sum = n + grow(); self->value = sum;""",
    "default_of_an_item": """struct Item { int n = 0, x = std::pair(next(), next()).first;
          int next() { return ++n; } };
        struct Row { Row() : items{} {} Item items[9]; };
        self->value = Row().items[3].x;""",
}


@pytest.fixture(scope="module")
def by_both(tmp_path_factory: pytest.TempPathFactory) -> list[Path]:
    rules = list(BY_COMPILER.values())
    return [two_cells(tmp_path_factory.mktemp("both"), rules, compiler) for compiler in ("g++", "clang++")]


@known_bug("mistakes that make compilers differ")
@pytest.mark.parametrize("name", BY_COMPILER)
def test_no_mistake_makes_compilers_differ(name: str, by_both: list[Path]) -> None:
    settings = f"which={list(BY_COMPILER).index(name)}"
    gcc, clang = (digest_of_reference(Scenario(plugin, 1, settings)) for plugin in by_both)
    expect(gcc == clang, "g++ and clang++ give other bits")


INSTRUCTIONS = {
    "rdtsc": "self.move_by({double(__builtin_ia32_rdtsc() % 2), 0, 0});",
    "cpuid": 'int n = 1; asm("nop; CPUID" : "+a"(n) :: "ebx", "ecx", "edx"); if (n % 2) self.die();',
    "syscall": 'long n = 39; asm("1: syscall" : "+a"(n) :: "rcx", "r11"); if (n % 2) self.die();',
    "rcpss": 'float x = 3; asm("nop\\n  rcpss %0, %0" : "+x"(x)); self.move_by({x, 0, 0});',
}


@only_x86
@pytest.mark.parametrize("name", INSTRUCTIONS)
def test_an_instruction_is_refused_wherever_it_stands(name: str, tmp_path: Path) -> None:
    source = write_model(tmp_path, rule=INSTRUCTIONS[name])
    assert f"the instruction {name}" in halo("describe", source, code=2).errors


@only_x86
def test_but_not_for_a_name_or_a_text_or_if_it_changes_no_result(tmp_path: Path) -> None:
    head = 'extern "C" { double rcp_rate = 1, cpuid = 2; const char* syscall_text = "nop; rdtsc"; }'
    halo("describe", write_model(tmp_path, head=head))
    halo("describe", write_model(tmp_path, head=EXEMPT, rule="(void)__builtin_ia32_rdtsc();"))


@only_x86
def test_so_is_one_that_is_given_as_bytes(tmp_path: Path) -> None:
    rule = 'float x = 3; asm(".byte 0xf3, 0x0f, 0x53, 0xc0" : "+Yz"(x)); self.move_by({x, 0, 0});'
    assert "the directive .byte" in halo("describe", write_model(tmp_path, rule=rule), code=2).errors


def test_a_rule_that_reads_errno_is_refused(tmp_path: Path) -> None:
    rule = "errno = 0; volatile double x = __builtin_sqrt(-self.uniform()); if (errno + x > 0) self.die();"
    assert "it uses errno" in halo("describe", write_model(tmp_path, rule=rule), code=2).errors


LOOP = "while (phase != 0) phase = (phase + 2) % 4;"  # An odd phase never gets there.
ENDLESS_LOOP = f"int phase = self->phase; {LOOP} self->phase = phase;"


def check_that_both_builds_loop(plugin: Path, run_dir: Path) -> None:
    """The reference has no limit of its own. One that has left the loop out needs far less processor time."""
    assert "a loop that never ends" in run(Scenario(plugin, 1), run_dir, "--rule-timeout=1", code=1).errors
    limit = ["prlimit", "--cpu=5:5", "--core=0"]
    assert (
        halo("reference", *Scenario(plugin, 1).arguments(), prefix=limit, code=None).code == -signal.SIGKILL
    )


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_a_loop_that_never_ends_is_not_left_out(compiler: str, run_dir: Path, tmp_path: Path) -> None:
    source = write_model(tmp_path, fields="int phase = 1; HALO_PRIVATE(phase)", rule=ENDLESS_LOOP)
    halo("compile", source, "--out", plugin := tmp_path / "cells.so", env={"HALO_CXX": compiler})
    check_that_both_builds_loop(plugin, run_dir)


def test_nor_is_it_in_a_library_of_a_cmake_project(run_dir: Path, tmp_path: Path) -> None:
    head, rule = "int settled(int phase);", "self->phase = settled(self->phase);"
    source = write_model(tmp_path, head=head, fields="int phase = 1; HALO_PRIVATE(phase)", rule=rule)
    source.rename(tmp_path / "dots.cpp")
    (tmp_path / "settle.cpp").write_text(f"int settled(int phase) {{ {LOOP} return phase; }}")
    more = """add_library(settle STATIC settle.cpp)
        set_target_properties(settle PROPERTIES POSITION_INDEPENDENT_CODE ON)
        target_compile_options(settle PRIVATE -ffinite-loops)
        target_link_libraries(model_dots PRIVATE settle)"""
    check_that_both_builds_loop(build_with_cmake(tmp_path, more), run_dir)
