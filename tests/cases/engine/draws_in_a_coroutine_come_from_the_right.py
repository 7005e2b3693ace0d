"""A generator has `co_yield self.normal() * self.random_direction();`, and g++ draws the direction first,
with no warning.

Class: wrong answer
Promise: P9; repeatable.md: "Operands and arguments are evaluated from left to right, with every compiler"
Cause: g++ moves the temporaries of a statement that suspends to its front, before a plug-in sees the body.
"""

from _lib import CONTROL, colony, compilers_must_agree, halo, ok

HOP = (
    "const halo::Vec3 hop = self.normal() * self.random_direction(); co_yield hop;"
    if CONTROL
    else "co_yield self.normal() * self.random_direction();"
)
source = colony(
    "const Hops path = hops(self); self->value = path.handle.promise().hop.x; path.handle.destroy();",
    before="""#include <coroutine>
struct Hops {
  struct promise_type {
    halo::Vec3 hop;
    Hops get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(halo::Vec3 next) { hop = next; return {}; }
    void return_void() {}
    void unhandled_exception() { throw; }
  };
  std::coroutine_handle<promise_type> handle;
};
inline Hops hops(halo::Self<Cell> self) { for (;;) { %s } }"""
    % HOP,
)
if not CONTROL and (result := halo("describe", source)).code == 2 and "co_yield is part" in result.error:
    ok(f"it is refused: {result}")
compilers_must_agree(source, 2)
