"""A generator has `case 0: { co_yield 1; [[fallthrough]]; }`, and no longer compiles with clang++.

Class: broken promise
Promise: P9; a sound model gives the same bits with g++ and clang++
Cause: halo put a statement at the end of each block that suspends, and so after the attribute.
"""

import os

from _lib import CONTROL, colony, must_run

os.environ["HALO_CXX"] = "clang++"
source = colony(
    "const Doses all = doses(0); self->value = all.handle.promise().dose; all.handle.destroy();",
    before="""#include <coroutine>
struct Doses {
  struct promise_type {
    double dose = 0;
    Doses get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(double next) { dose = next; return {}; }
    void return_void() {}
    void unhandled_exception() { throw; }
  };
  std::coroutine_handle<promise_type> handle;
};
inline Doses doses(int stage) { switch (stage) { case 0: { co_yield 1; %s } default: co_yield 2; } }"""
    % ("" if CONTROL else "[[fallthrough]];"),
)
must_run(source, 1)
