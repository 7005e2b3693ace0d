"""Operands and arguments are evaluated from left to right, so two draws give every compiler the same bits."""

import shutil
from pathlib import Path

import pytest

from harness import ROOT, Scenario, halo, run
from small_model import write_model
from test_initialisation import observed_by_both

# `n()` gives 1, 2, 3 and so on. Each expression comes with its value from left to right.
OPEN = {
    "digits(n(), n(), n())": 123,
    "digits(n(), digits(0, n(), n()), n())": 334,
    "(&digits)(0, n(), n())": 12,
    "std::function(digits)(0, n(), n())": 12,
    "[](auto... x) { return digits(x...); }(n(), n(), n())": 123,
    "Pair(n(), n()).value": 12,
    "std::make_unique<Pair>(n(), n())->value": 12,
    "Heir(n).value": 12,
    "Holder{n}.value": 12,
    "Pair(n(), n()).with(n(), n())": 1234,
    'std::get<0>(std::make_tuple(std::to_string(n()), std::to_string(n()))) == "1"': 1,
    "(n() * halo::Vec3{1, 0, 0} + n() * halo::Vec3{0, 1, 0}).x": 1,
    "-n() + 10 * n()": 19,
    "-double(n()) + 10.0 * n()": 19,
    "-(n() - 10 * n())": 19,
    "n() - (10 * n() - 100 * n()) + 5": 286,
    "~n() & n()": 2,
    "-n() < -n()": 0,
    "(n() <=> n()) < 0": 1,
    "n.count + 10 * n()": 10,
    "digits(n.count, n(), n.count)": 11,
    "(__builtin_sub_overflow(n(), n(), table), *std::launder(table + n() - 3))": -1,
    "__builtin_convertvector((Two{n(), 0} - Two{n(), 0}), Two)[0]": -1,
    "10 - n() + 10 * n()": 29,
    "-std::sqrt(n()) - -10.0 * n()": 19,
    "-Number{n()} + 10 * n() - Number{n()}": 16,
    "-number(n) + 10 * n() - number(n)": 16,
    '*(n() + &"abcdefg"[2 * n()])': ord("f"),
    "(in_coroutine(n, table[0]), table[0])": 123,
    "std::fmod(n(), n())": 1,
    "halo::pow(n(), n())": 1,
    "(table[n()] = n(), table[2])": 1,  # C++ begins an assignment on the right
    "(points[n()] = {1.0 * n(), 0, 0}, points[2].x)": 1,
    "(points[n()] = point(n), points[2].x)": 1,
    "(points[n()] = n() > 0 ? point(n) : halo::Vec3{}, points[3].x)": 2,
    "(points[n()] = points[n()] = point(n), points[2].x + 10 * points[3].x)": 11,
    "n() + 0 * n()": 1,
    "n() + (n() > 0 && false)": 1,
    "1.0 * n() + (n() > 0 ? 2.0 : 2.0)": 3,
    "n() + (void(n()), 10 * n())": 31,
    "bool((1 << n()) & n())": 1,
    "n() + 10 * (n() << n())": 161,
    "(table[2] = 0, 1 + (table[n()] += 10 * n()))": 11,
    "-n() + std::unique_ptr<Pair>(new Pair(n(), n()))->value": 22,
    "[&](auto... x) { return ((x * n() - n()) + ...); }(1, 10)": 25,
    "[&](auto... x) { const int sum = ((x * n() - n()) + ...); return sum; }(1, 10)": 25,
    "Waiting<int>{n}.value": 19,
    "Made(n).value": 19,
    "(table[1] = 5, table[n()] -= n.count - 2, table[1])": 7,
    "(table[1] = 5, table[n()] -= n.count + 2, table[1])": 3,
    "(table[1] = 5, table[n()] += ~n.count)": 4,
    "(table[1] = 5, table[n()] ^= n.count ^ 1)": 4,
    "(table[0] = table[1] = 5, table[++n.count] += n.count - table[0] + 1)": 1,
    "(points[n()].x += n.count + 2, points[1].x)": 2,
    "((n() > 0 ? table[0] : table[1]) = n.count + 5, table[0])": 5,
    "(table[0] = 1, (++n.count > 0 ? table[0] : table[1]) += n.count, table[0])": 1,
    "(table[0] = 8, ((n(), n.count > 0 ? table[0] : table[1])) >>= n.count, table[0])": 8,
    "((n() > 0 ? table : table + 1)[1] = 3 * n.count + 1, table[1])": 1,
    "((n() < 0 ? table[0] : n() > 0 ? table[1] : table[2]) = n.count, table[1])": 0,
    "((n() > 0 ? points[0] : points[1]) = {1.0 * n.count, 0, 0}, points[0].x)": 0,
    "[&] { int a = 0, b = 0; if (a == 0) (n() > 0 ? a : b) -= n.count + 1; return a; }()": -1,
    "[&] { std::vector<bool> v(2); (n() > 0 ? v[0] : v[1]) = n.count == 0; return bool(v[0]); }()": 1,
    "(std::get<0>(n() > 0 ? std::tie(table[0]) : std::tie(table[1])) = n.count, table[0])": 0,
    "[&] { Coin coin; int a = 0, b = 0; (coin ? a : b) = coin.tosses + 5; return a; }()": 5,
    "(((n() > 0 ? table : table + 1)[1]) = n.count + 1, table[1])": 1,
    "[&] { Number a{}, b{}; (n.count < 1 ? a : b).*(&Number::value) = 5; return a.value; }()": 5,
    "[&] { Flags f[2]{}; (f[n() < 0 ? 0 : 1].seen) = 1; return f[1].seen; }()": 1,
    "-n() + 10 * Pair(0, n()).value": 19,
    "-Heir(n).value + 100 * n()": 288,
    "[&] { const Waiting<double> waiting{n}; return waiting.value; }()": 19,
    "Waiting<long>{n, ONE_PLACE}.value": 8,
    " + ".join(["-n()"] * 100): -5050,
}
# Statements of a coroutine, each with the last value that it yields.
SUSPENDING = {
    "const int x = digits(n(), number(n), n()); co_yield x;": 123,
    "const int x = int((n() * point(n) + point(n)).x) + 10 * n(); co_yield x;": 45,
    "const int x = -n() + 10 * number(n); co_yield x;": 19,
    "const int x = n() < 0 ? number(n).value : n() + 10 * number(n); co_yield x;": 32,
    "int x = n() < 0 && number(n) > 0; co_yield x; x = n(); co_yield x;": 2,
    "const int x = std::array{n(), number(n).value}[0]; co_yield x;": 1,
    "const int x = n() < 0 ? std::string(n(), 'a').size() : 10 * n(); co_yield x;": 20,
    "const int a = n(); Later y{n()}; int b = co_await y; b = digits(a, b, number(n)); co_yield b;": 123,
    "Later y{n()}; co_await y; if (n() == 2) co_yield 7; else co_yield 8;": 7,
    "std::string text(40, 'a'); for (int i : {1, 2}) { int x = i * n() + 10 * number(n); co_yield x; }": 46,
    "const auto with = &Pair::with; const int x = (Pair(0, 1).*with)(n(), n()); co_yield x;": 112,
}
# tests/unit/model/suspensions_test.cpp has more.
COMPOUND = [
    "Later y{0}; int x = 1 + (n.count > 0 ? (co_await y, 1) : 10 * n()); co_yield x;",
    "co_await Later(n.count > 0 ? std::string(n(), 'a').size() : 0);",
    "Later y{0}; halo::Vec3 v[4]; v[n()] = halo::Vec3{1.0 * n(), 1.0 * co_await y, 0};",
    "co_yield digits(n(), number(n), n());",
]
HEAD = """#include <coroutine>
    #include <functional>
    #include <memory>
    struct Counter { int count = 0; int operator()() { return ++count; } };
    int digits(int a, int b, int c) { return 100 * a + 10 * b + c; }
    struct Pair {
      Pair(int a, int b) : value(10 * a + b) {}
      int with(int a, int b) const { return digits(value, a, b); }
      int value;
    };
    struct Coin { int tosses = 0; explicit operator bool() { return ++tosses % 2 != 0; } };
    struct Flags { unsigned seen : 1, dead : 1; };
    struct Heir : Pair { Heir(Counter& n) : Pair(n(), n()) {} };
    struct Holder { Counter& n; int value = digits(0, n(), n()); };
    template <class T> struct Waiting { Counter& n; T value = -n() + 10 * n(); };
    struct Made { Made(Counter& given) : n(given) {} Counter& n; int value = -n() + 10 * n(); };
    #define ONE_PLACE 10 * n() - n()
    using Two [[gnu::vector_size(8)]] = int;
    struct Number { int value; operator int() const { return value; } };
    Number number(Counter& n) { return {n()}; }
    halo::Vec3 point(Counter& n) { return {1.0 * n(), 0, 0}; }
    struct Task {
      struct promise_type {
        Task get_return_object() { return {}; }
        std::suspend_never initial_suspend() { return {}; }
        std::suspend_never final_suspend() noexcept { return {}; }
        void return_void() {}
        void unhandled_exception() {}
      };
    };
    Task in_coroutine(Counter& n, int& result) { result = digits(n(), n(), n()); co_return; }
    struct Later : std::suspend_always {
      Later(int x) : value(x) {}
      int await_resume() const { return value; }
      int value;
    };
    struct Yields {
      struct promise_type : Task::promise_type {
        Yields get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
        std::suspend_always final_suspend() noexcept { return {}; }
        std::suspend_always yield_value(int x) { return value = x, std::suspend_always{}; }
        int value = 0;
      };
      int last() const {
        while (!handle.done()) handle.resume();
        const int value = handle.promise().value;
        return handle.destroy(), value;
      }
      std::coroutine_handle<promise_type> handle;
    };
    Counter early;
    const int global = digits(0, early(), early());"""
TWO_DRAWS = "self.move_by(0.1 * self.normal() * self.random_direction());"


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_every_form_goes_from_left_to_right(compiler: str, run_dir: Path, tmp_path: Path) -> None:
    declared = {
        f"[&]({kind}& n) {{ const auto x = {form}; return x; }}(n)": value
        for form, value in OPEN.items()
        for kind in ("Counter", "auto")
        if form != "n.count + 10 * n()"  # a variable has no place by which to order it
    }
    yielded = {
        f"[]({kind}& n) -> Yields {{ {statements} }}(n).last()": value
        for statements, value in SUSPENDING.items()
        for kind in ("Counter", "auto")
    }
    forms = OPEN | declared | yielded | {"global": 12}
    if compiler == "g++":  # clang++ 14 cannot choose between bit-fields at all
        forms["[&] { Flags f{}; (n.count > 0 ? f.seen : f.dead) = 1; return f.dead; }()"] = 1
    source = write_model(
        tmp_path,
        head=HEAD,
        members="halo::Observable wrong;",
        setup='wrong = world.max("wrong");',
        rule="Counter n; int table[3]; std::array<halo::Vec3, 4> points;"
        + "".join(
            f"\nn = {{}}, points = {{}}; self.observe(wrong, ({form}) == {value} ? -1 : {number});"
            for number, (form, value) in enumerate(forms.items())
        ),
    )
    [wrong] = observed_by_both(source, run_dir, compiler)["wrong"]
    assert wrong == -1, list(forms)[int(wrong)]


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
@pytest.mark.parametrize("statements", COMPOUND)
def test_a_suspension_in_a_larger_expression_is_refused(
    statements: str, compiler: str, tmp_path: Path
) -> None:
    source = write_model(tmp_path, head=f"{HEAD}\nYields hops(Counter& n) {{ {statements} }}")
    line = source.read_text().split("Yields hops")[0].count("\n") + 1
    errors = halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors
    assert f"cells.cpp:{line}, co_" in errors and "auto operand = ...;" in errors


@pytest.mark.parametrize("last", ["", "-DHALO_LIBRARY"])
def test_so_it_is_in_a_cmake_project(last: str, tmp_path: Path) -> None:
    source = write_model(tmp_path, head=f"{HEAD}\nYields hops(Counter& n) {{ {COMPOUND[1]} }}")
    words = ["compile-plainly", f"--last={last} -O1", "--", "g++", "-std=c++20", f"-I{ROOT}/include"]
    assert "two lines" in halo(*words, "-o", tmp_path / "cells.o", "-c", source, code=2).errors


def test_two_draws_give_the_bits_of_two_statements(run_dir: Path, tmp_path: Path) -> None:
    apart = "const double distance = 0.1 * self.normal(); self.move_by(distance * self.random_direction());"
    right = halo("reference", *Scenario(write_model(tmp_path, rule=apart), 2).arguments(), "--json")
    ran = run(Scenario(write_model(tmp_path, rule=TWO_DRAWS), 2), run_dir)
    assert ran.done["digest"] == right.done["digest"]
    assert "warning" not in ran.errors


def test_a_run_goes_on_with_the_other_compiler_only_if_told_to(run_dir: Path, tmp_path: Path) -> None:
    source = write_model(tmp_path, rule=TWO_DRAWS)
    run(Scenario(source, 2), run_dir, "--keep=1", env={"HALO_CXX": "clang++"})
    (tools := tmp_path / "tools").mkdir()
    for name in ("g++", "as", "ld"):
        (tools / name).symlink_to(shutil.which(name, path="/usr/bin") or name)
    words = ["verify", run_dir, "--sample", "--model", source]
    assert "no compiler 'clang++'" in halo(*words, env={"PATH": str(tools), "HALO_CXX": ""}, code=2).errors
    halo(*words, env={"PATH": str(tools), "HALO_CXX": "g++"})
