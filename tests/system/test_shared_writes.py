"""No result depends on memory that a model's calls share, or leave uninitialised."""

from pathlib import Path

import pytest

from harness import Scenario, halo, run
from small_model import MAY_WRITE, scattered, write_model

COMPILERS = ["g++", "clang++"]
CHANGED = "changed what all agents share"

# One model, so that it is compiled once. Each mistake is on a line of its own.
MISTAKES = {
    "static": "static int next = 0; self->value = ++next;",
    "global": "self->value = ++counter;",
    "global's heap": "self->value = ++counts[3];",
    "string's heap": "self->value = ++letters[50];",
    "lazy static's heap": "static std::vector<int> lazy(9); self->value = ++lazy[3];",
    "cache": "static std::map<int, int> seen; self->value = seen[int(self.pick(9))]++;",
    "mutable member": "self->value = ++calls;",
    "member's heap": "self->value = ++*owned;",
    "large heap": "self->value = ++large.get()[2'000'000];",
    "malloc": "self->value = ++raw[1];",
    "aligned_alloc": "self->value = ++aligned[1];",
    "mmap": "self->value = ++mapped[5000];",
    "asprintf": "self->value = ++printed[1];",
    "thread's heap": "self->value = ++from_thread[1];",
    "pthread's heap": "self->value = ++*static_cast<int*>(from_pthread);",
    "kept neighbour": "if (kept) self->value = int(kept->distance()); kept = self.neighbours().nearest();",
    "kept neighbours": "for (auto other : self.neighbours()) all_kept.push_back(other);",
    "undone at once": "volatile int& scratch = counter; scratch = 1; scratch = 0;",
}
ELSEWHERE = {
    "populate": "populate",
    "term": "(Cell)",
    "lambda's capture": "a function of grid 'food'",
}
NAMES = [*MISTAKES, *ELSEWHERE]


@pytest.fixture(scope="module")
def mistaken(tmp_path_factory):
    def when(name):
        return f"if (mistake == {NAMES.index(name)})"

    capture = when("lambda's capture")
    return write_model(
        tmp_path_factory.mktemp("mistaken"),
        head="""#include <map>
            #include <memory>
            #include <thread>
            #include <sys/mman.h>
            int* map() {
              return (int*)mmap(0, 1 << 16, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
            }
            int counter = 0;
            std::vector<int> counts(9);
            std::string letters;""",
        fields="int value = 0; HALO_PRIVATE(value)",
        members="""int mistake = -1;
            mutable int calls = 0;
            std::shared_ptr<int> owned = std::make_shared<int>();
            std::unique_ptr<int[]> large{new int[3'000'000]};
            int* raw = static_cast<int*>(std::realloc(std::malloc(4), 64));
            int* aligned = static_cast<int*>(std::aligned_alloc(256, 256));
            int* mapped = map();
            char* printed = nullptr;
            mutable std::vector<int> from_thread;
            void* from_pthread = nullptr;
            mutable halo::Found<Cell> kept;
            mutable std::vector<halo::Neighbour<Cell>> all_kept;
            halo::PairSum sum;
            void parameters(halo::Parameters& list) { list.add("mistake", mistake, {-1, 99}, ""); }""",
        setup=f"""letters.append(99, 'a');
            if (munmap(map(), 1 << 16) != 0 || asprintf(&printed, "%d", 123) != 3) throw 1;
            std::thread([&] {{ std::thread([&] {{ from_thread.resize(9); }}).join(); }}).join();
            pthread_t thread;
            pthread_create(&thread, nullptr, [](void*) -> void* {{ return new int; }}, nullptr);
            pthread_join(thread, &from_pthread);
            world.grid({{.name = "food", .initial = [this, owned = owned, n = 0](halo::Vec3) mutable {{
              {capture} ++n;
              return n;
            }}}});
            sum = world.pair_sum({{}});
            world.add_term(sum,
              [this](const halo::Pair<Cell>&) {{ {when("term")} ++counter; return 1; }});""",
        populate=f"{when('populate')} ++counter; {scattered(2000)}",
        rule="self.sum(sum);" + "".join(f"\n{when(name)} {{ {code} }}" for name, code in MISTAKES.items()),
    )


@pytest.mark.parametrize("compiler", COMPILERS)
def test_the_reference_names_a_change_of_what_agents_share(compiler, mistaken, tmp_path):
    plugin = tmp_path / "mistaken.so"
    halo("compile", mistaken, "--out", plugin, env={"HALO_CXX": compiler})
    halo("reference", *Scenario(plugin, 2).arguments())
    lines = mistaken.read_text().splitlines()
    for number, name in enumerate(NAMES):
        errors = halo("reference", *Scenario(plugin, 2, f"mistake={number}").arguments(), code=1).errors
        assert CHANGED in errors, name
        if name in ELSEWHERE:
            assert ELSEWHERE[name] in errors
        else:
            line = next(n for n, text in enumerate(lines, 1) if MISTAKES[name] in text)
            assert "step 1: agent" in errors and f"cells.cpp:{line}" in errors, name


def test_a_run_fails_by_name_before_it_saves_what_came_of_a_change(run_dir, tmp_path):
    rule = "static int next = 0; if (self.step() == 2) self->serial = ++next;"
    source = write_model(tmp_path, fields="int serial = 0; HALO_PRIVATE(serial)", rule=rule)
    failed = run(Scenario(source, 5), run_dir, "--nodes", 2, "--save-every", 1, code=1)
    assert "step 3: agent" in failed.errors and CHANGED in failed.errors and "cells.cpp:" in failed.errors
    assert all(saved["step"] < 3 for saved in failed.events("saved"))


def test_thread_local_variables_are_refused_by_name(tmp_path):
    source = write_model(tmp_path, rule="thread_local std::vector<int> visits; visits.push_back(1);")
    refused = halo("reference", *Scenario(source, 1).arguments(), code=2)
    assert "thread_local variables" in refused.errors and "::visits" in refused.errors


@pytest.mark.parametrize("compiler", COMPILERS)
def test_tables_may_be_built_lazily_and_locals_start_as_zero(compiler, run_dir, tmp_path):
    """Many threads reach the tables at once. One initialiser throws, and another needs a second."""
    source = write_model(
        tmp_path,
        head="""#include <map>
            #include <mutex>
            int refuse() { throw 1; }
            const std::vector<double>& squares() {
              static const std::vector<double> table = [] {
                std::vector<double> all;
                for (int i = 0; i < 300'000; ++i) all.push_back(1.0 * i * i);
                return all;
              }();
              return table;
            }
            [[gnu::noinline]] uint64_t partly_set(uint64_t count, uint64_t read) {
              volatile uint64_t local[16];
              volatile uint64_t* const heap = new uint64_t[16];
              for (uint64_t i = 0; i < count; ++i) local[i] = 7, heap[i] = 7;
              const uint64_t both = local[read] + heap[read];
              delete[] heap;
              return both;
            }""",
        members="mutable std::once_flag filled; mutable std::string word; halo::Observable wrong;",
        setup='wrong = world.count("wrong"); world.size = {200, 200, 200};',
        populate=scattered(50_000),
        rule="""static const std::map<std::string, double> named{{std::string(99, 'a'), squares()[3]}};
            std::call_once(filled, [&] { word.assign(99, 'a'); });
            if (self.chance(0.001)) try { [[maybe_unused]] static const int never = refuse(); } catch (int) {}
            const uint64_t count = self.pick(16), read = self.pick(16);
            if (named.at(word) != 9 || partly_set(count, read) != (read < count ? 14 : 0))
              self.observe(wrong);""",
    )
    scenario, env = Scenario(source, 2), {"HALO_CXX": compiler}
    alone = halo("reference", *scenario.arguments(), "--json", env=env)
    ran = run(scenario, run_dir, "--nodes", 2, "--threads", 4, env=env)
    assert not ran.events("recovery")
    assert ran.done["digest"] == alone.done["digest"]
    for event in (alone.events("state")[-1], ran.events("saved")[-1]):
        assert set(event["observables"]["wrong"]) == {0}


@pytest.mark.parametrize("compiler", COMPILERS)
def test_locals_with_a_constructor_and_returned_ones_start_as_zero(compiler, tmp_path):
    source = write_model(
        tmp_path,
        head="""struct Plain { uint64_t at[16]; };
            struct Constructed { Constructed() : count(0) {} uint64_t count, at[16]; };
            [[gnu::noinline]] void fill(uint64_t* at, uint64_t count) { std::fill_n(at, count, 7); }
            [[gnu::noinline]] Plain returned(uint64_t count) {
              Plain local;
              fill(local.at, count);
              return local;
            }
            [[gnu::noinline]] uint64_t constructed(uint64_t count, uint64_t read) {
              Constructed local;
              fill(local.at, count);
              return local.at[read];
            }""",
        members="halo::Observable in_returned, in_constructed;",
        setup='in_returned = world.count("returned"); in_constructed = world.count("constructed");',
        populate=scattered(500),
        rule="""const uint64_t count = self.pick(16), read = self.pick(16), right = read < count ? 7 : 0;
            if (returned(count).at[read] != right) self.observe(in_returned);
            if (constructed(count, read) != right) self.observe(in_constructed);""",
    )
    ran = halo("reference", *Scenario(source, 1).arguments(), "--json", env={"HALO_CXX": compiler})
    assert ran.events("state")[-1]["observables"] == {"returned": [0], "constructed": [0]}


def test_a_model_may_declare_that_its_shared_writes_change_no_result(tmp_path):
    rule = "thread_local std::vector<int> scratch; scratch.assign(9, 0); static int calls; ++calls;"
    halo("reference", *Scenario(write_model(tmp_path, head=MAY_WRITE, rule=rule), 2).arguments())


def test_memory_from_new_is_zero_even_if_shared_writes_are_declared(tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        head=MAY_WRITE,
        members="halo::Observable seen;",
        setup='seen = world.max("seen");',
        rule="volatile int* const x = new int[16]; self.observe(seen, x[9] != 0); x[9] = 7; delete[] x;",
    )
    ran = halo("reference", *Scenario(source, 1).arguments(), "--json")
    assert ran.events("state")[-1]["observables"] == {"seen": [0]}


def test_rules_on_several_threads_may_each_use_strtok(run_dir: Path, tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        head="#include <cstring>\n#include <thread>",
        members="halo::Observable right;",
        setup='right = world.min("right");',
        populate=scattered(5),
        rule="""char own[] = "a,b", other[] = "c,d";
            std::strtok(own, ",");
            std::thread([&] { std::strtok(other, ","); }).join();
            self.observe(right, std::strtok(nullptr, ",") == own + 2);""",
    )
    assert run(Scenario(source, 1), run_dir).events("saved")[-1]["observables"] == {"right": [1]}


def test_a_value_that_is_kept_for_each_thread_is_refused(tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        head="#include <pthread.h>",
        members="pthread_key_t key;",
        setup="pthread_key_create(&key, nullptr);",
        rule="pthread_setspecific(key, static_cast<char*>(pthread_getspecific(key)) + 1);",
    )
    assert "pthread_setspecific" in halo("describe", source, code=2).errors
