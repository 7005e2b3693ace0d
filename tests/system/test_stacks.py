"""A rule has the same stack on every thread, and does not get past its end unnoticed."""

import re
import signal

import pytest

from harness import Scenario, halo, reference, run
from known_bugs import expect
from small_model import write_model

# It uses only the lowest bytes of its array, which are the farthest from the rest of the stack.
SCRATCH = """
#include <halo/halo.hpp>
struct Cell {{ double value = 0; HALO_PRIVATE(value) }};
[[gnu::noinline]] double through_scratch(double value) {{
  volatile char scratch[{bytes}];
  scratch[0] = 1;
  return value + scratch[0];
}}
struct Deep {{
  void setup(halo::World& world) {{ world.size = {{30, 30, 30}}; }}
  void populate(halo::Plot& plot) const {{
    for (auto n = plot.share(400); n > 0; --n) plot.add(Cell{{through_scratch(0)}}, plot.random_position());
  }}
  void step(halo::Self<Cell> self) const {{ self->value = through_scratch(self->value); }}
}};
HALO_MODEL(Deep, Cell)
"""
# Its array reaches past the end of the stack, exactly into memory that can be written.
LEAP = """
#include <alloca.h>
#include <sys/mman.h>
#include <halo/halo.hpp>
struct Cell { int value = 0; HALO_PRIVATE(value) };
[[gnu::noinline]] int leap() {
  char* const here = static_cast<char*>(__builtin_frame_address(0));
  constexpr size_t room = 1 << 20;
  for (size_t distance = 32 * room;; distance += room) {
    void* const wanted = here - reinterpret_cast<uintptr_t>(here) % room - distance;
    constexpr int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
    if (mmap(wanted, room, PROT_READ | PROT_WRITE, flags, -1, 0) != wanted) continue;
    volatile char* const scratch = static_cast<char*>(alloca(here - static_cast<char*>(wanted) - room / 2));
    scratch[0] = 1;
    return scratch[0];
  }
}
struct Leap {
  void setup(halo::World& world) { world.size = {1, 1, 1}; }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, {}); }
  void step(halo::Self<Cell> self) const { self->value = leap(); }
};
HALO_MODEL(Leap, Cell)
"""
NO_CORE = ("prlimit", "--core=0")


@pytest.mark.parametrize("limit", ["--stack=1000000", "--stack=8388608"])
def test_a_rule_may_use_fifteen_megabytes_on_any_thread(limit, tmp_path, run_dir):
    source, plugin = tmp_path / "deep.cpp", tmp_path / "deep.so"
    source.write_text(SCRATCH.format(bytes=15 << 20))
    halo("compile", source, "--out", plugin)
    scenario, prefix = Scenario(plugin, 3), (*NO_CORE, limit)
    expected = halo("reference", *scenario.arguments(), "--json", prefix=prefix).done["digest"]
    assert expected == reference(scenario).done["digest"]
    outcome = run(scenario, run_dir, "--threads", 4, "--block-agents", 20, prefix=prefix)
    assert outcome.done["digest"] == expected
    assert outcome.events("recovery") == []


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_a_frame_that_reaches_past_the_stack_is_a_crash_of_its_rule(compiler, tmp_path, run_dir):
    source = tmp_path / "leap.cpp"
    source.write_text(LEAP)
    scenario, options = Scenario(source, 1), {"env": {"HALO_CXX": compiler}, "prefix": NO_CORE}
    assert "crashed" in halo("reference", *scenario.arguments(), code=1, **options).errors
    assert "crashed" in run(scenario, run_dir, code=1, **options).errors


def test_no_command_that_runs_a_rule_dies_of_its_overflow(tmp_path, run_dir):
    """The run itself is spared, since the overflow needs a variable that only the commands have."""
    head = """#include <cstdlib>
        extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}
        [[gnu::noinline]] int deep(volatile int* above) {
          volatile int here = *above;
          return here ? deep(&here) + here : 0;
        }"""
    source = write_model(
        tmp_path, head=head, rule='int depth = std::getenv("DEEP") != nullptr; deep(&depth);'
    )
    scenario = Scenario(source, 1)
    run(scenario, run_dir)
    for words in (
        ["reference", *scenario.arguments()],
        ["check", *scenario.arguments()],
        ["verify", run_dir, "--sample"],
    ):
        errors = halo(*words, env={"DEEP": "1"}, prefix=NO_CORE, code=1).errors
        assert re.search(r"step 1: agent .* crashed \(Segmentation fault\) at .*cells.cpp", errors), errors


def test_no_command_dies_of_an_overflow_in_a_thread_that_the_model_starts(tmp_path):
    source = write_model(
        tmp_path,
        head="""#include <thread>
            void deep() { volatile char scratch[32 << 20]; scratch[0] = 1; (void)scratch[0]; }""",
        setup="std::thread(deep).join();",
    )
    code = halo("describe", source, prefix=NO_CORE, code=None).code
    expect(code != -signal.SIGSEGV, "it died of the signal")
    assert code == 1


DEEP = """#include <thread>
    void deep() { volatile char scratch[32 << 20]; scratch[0] = 1; (void)scratch[0]; }"""
OVERFLOWS_IN_THREADS = {
    "rule": {"rule": "std::thread(deep).join();"},
    "thread": {"rule": "std::thread([] { std::thread(deep).join(); }).join();"},
    "pthread": {
        "rule": """pthread_t thread;
            pthread_create(&thread, nullptr, [](void*) -> void* { deep(); return nullptr; }, nullptr);
            pthread_join(thread, nullptr);"""
    },
    "destructor": {"members": "~Cells() { std::thread(deep).join(); }"},
}


@pytest.mark.parametrize("starter", OVERFLOWS_IN_THREADS)
def test_an_overflow_in_a_thread_is_named_whatever_part_of_the_model_starts_it(starter, tmp_path):
    scenario = Scenario(write_model(tmp_path, head=DEEP, **OVERFLOWS_IN_THREADS[starter]), 1)
    errors = halo("reference", *scenario.arguments(), prefix=NO_CORE, code=1).errors
    assert re.search(r"a thread of the model crashed \(Segmentation fault\) at .*cells.cpp", errors), errors


def test_a_global_may_wait_for_a_thread_while_the_model_is_loaded(tmp_path):
    head = "#include <thread>\nstruct Table { Table() { std::thread([] {}).join(); } } table;"
    halo("describe", write_model(tmp_path, head=head))
