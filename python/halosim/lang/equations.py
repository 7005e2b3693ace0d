"""Ordinary differential equations inside an agent. Under CPython the solver is halo's own too."""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from typing import Any, Callable

from halosim.lang import native

PROGRAM = """#include <halo/ode.hpp>
FOR_PYTHON(integrate) {
  using State = std::array<double, COUNT>;
  const auto state_in = [](Reader words) {
    State state;
    std::ranges::copy(take<std::vector<double>>(words), state.begin());
    return state;
  };
  const auto rates = [&](const State& at) {
    return state_in(ask(answer, "rates", std::vector(at.begin(), at.end())));
  };
  const double duration = take<double>(in);
  const halo::Tolerance tolerance{take<double>(in), take<double>(in)};
  std::array<halo::Bounds, COUNT> bounds;
  const bool is_bounded = take<bool>(in);
  for (size_t i = 0; is_bounded && i < COUNT; ++i) bounds[i] = {take<double>(in), take<double>(in)};
  State state = state_in(in);
  is_bounded ? halo::integrate(state, duration, rates, bounds, tolerance)
             : halo::integrate(state, duration, rates, tolerance);
  ask(answer, "result", std::vector(state.begin(), state.end()));
}
"""


def integrate(
    start: Sequence[float],
    duration: float,
    rates: Callable[[Any], Sequence[float]],
    *,
    bounds: Sequence[tuple[float | None, float | None]] | None = None,
    relative: float = 1e-5,
    absolute: float = 1e-9,
) -> Any:
    """Gives the numbers that `start` has become after `duration`, as a tuple. The equations may be stiff.

    rates: takes such numbers, gives how fast each changes, and does nothing else. Where it would divide by
        zero, or take the root of a negative number, the solver tries other numbers.
    bounds: (lowest, highest) for each variable, where None is no end. No variable passes its bounds.
    relative, absolute: one sub-step adds an error of at most `absolute` plus `relative` times the variable.
    """

    def answer(words: Iterator[float]) -> list[float]:
        try:
            found = list(rates(tuple(words)[1:]))
        except (ZeroDivisionError, ValueError):
            found = [math.nan] * count
        if len(found) != count:
            raise TypeError(f"there are {count} variables, and {len(found)} rates")
        return [count, *found]

    count = len(start)
    if bounds is not None and len(bounds) != count:
        raise TypeError(f"there are {count} variables, and {len(bounds)} pairs of bounds")
    ends = [
        no_end if end is None else end
        for pair in (() if bounds is None else bounds)
        for end, no_end in zip(pair, (-math.inf, math.inf))
    ]
    words = [duration, relative, absolute, bounds is not None, *ends, count, *start]
    return tuple(native.call(PROGRAM.replace("COUNT", str(count)), "integrate", words, {"rates": answer})[1:])
