"""A cell has exactly no virus, whose rate is in proportion to itself; rounding in `integrate`'s implicit
sub-steps gives it some, which multiplies to a full infection with exit 0, or is negative and fails the step.

Class: wrong answer
Promise: P187: "halo::integrate solves stiff equations"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("at_zero.cpp")
wrong = []
for renewal in [0.1, 0.2, 0.5, 1] if CONTROL else [20, 50, 100, 200]:
    try:
        virus = observe(model, 50, system="virus", second=0.5, a=renewal, b=100)["y0"][-1]
        if not abs(virus) < 1e-6:
            wrong.append(f"{virus:.3g} of virus")
    except Failed:
        wrong.append("the run fails")
verdict(bool(wrong), f"{len(wrong)} of 4 uninfected cells go wrong: {wrong}")
