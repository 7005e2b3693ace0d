"""The answers to tests/models/textbook_equations.cpp, from closed forms and SciPy's Radau.

To judge many more calls than the tests do:

    export HALO=$PWD/build/bin/halo PYTHONPATH=python
    build/venv/bin/python tests/system/textbook_answers.py formula|any|smooth|python closed|radau CELLS SEED
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
from scipy.integrate import solve_ivp
from scipy.special import exprel, wrightomega

import halosim
from harness import ROOT, Scenario, plugin_for_tests, run


def settled(z, fast, t):
    return 0.5 + (z - 0.5) * np.exp(-fast * t)


def logistic(x, y, z, a, b, c, fast, t, **_):
    return b * x / (x + (b - x) * np.exp(-a * t)), y / (y + (1 - y) * np.exp(-c * t)), settled(z, fast, t)


def binding(x, y, z, a, fast, t, **_):
    less, surplus = np.minimum(x, y), abs(x - y)
    waiting = a * fast * t * exprel(-a * fast * t * surplus)
    left = less * np.exp(-a * fast * t * surplus) / (1 + less * waiting)
    return x - less + left, y - less + left, z + less - left


def michaelis(x, y, z, a, b, fast, t, **_):
    half = b / 20 / fast
    left = half * wrightomega(np.log(np.maximum(x, 1e-300) / half) + (x - a * t) / half).real
    return left, y + x - left, z


def hill_term(x, y, z, a, b, fast, hill, t, **_):
    left = x * np.exp(-a * fast * t)
    return left, y + (np.log1p((20 * x / b) ** hill) - np.log1p((20 * left / b) ** hill)) / hill, z


def spring(x, y, z, a, b, fast, t, **_):
    turned = (x + 1j * y) * np.exp(-(b / 20 + 1j * a) * t)
    return turned.real, turned.imag, settled(z, fast, t)


def dose(x, y, z, a, b, c, fast, hill, t, **_):
    """The infusion is a tent, and so the sum of three ramps."""

    def after_ramp(start):
        since = np.maximum(t - np.maximum(start, 0), 0)
        return since * ((1 - exprel(-a * since)) / a + np.maximum(-start, 0) * exprel(-a * since))

    peak, half = (0.2 + b / 40) * t, t / (2 + hill)
    ramps = after_ramp(peak - half) - 2 * after_ramp(peak) + after_ramp(peak + half)
    return x * np.exp(-a * t) + c / half * ramps, y, settled(z, fast, t)


def store(x, y, z, a, b, c, d, fast, t, **_):
    """The bound adds what the free level ever lacks. That is lowest at its first or its last trough."""
    gain = (b - 1) / (b + 1)

    def free(time):
        return x + c * ((np.cos(d) - np.cos(a * time + d)) / a + gain * time)

    first = (-np.arcsin(gain) - d) % (2 * np.pi) / a
    last = t - (a * t + d + np.arcsin(gain)) % (2 * np.pi) / a
    lowest = np.min([free(np.clip(time, 0, t)) for time in (first, last, t)], axis=0)
    return free(t) - np.minimum(lowest, 0), y, settled(z, fast, t)


def repressilator(x, y, z, a, b, c, d, fast, hill):
    def made(repressor):
        return a / (1 + (20 * max(repressor, 0) / b) ** hill)

    return made(z) - c * x, made(x) - d * fast * y, made(y) - z


def enzyme(x, y, z, a, b, c, fast, **_):
    bound = a * fast * x * y
    return b * z - bound, (b + c) * z - bound, bound - (b + c) * z


def brusselator(x, y, z, a, c, fast, **_):
    return 1 + x * x * y - (a / 4 + 1) * x, a / 4 * x - x * x * y, c * fast * (x - z)


def cascade(x, y, z, a, b, c, d, fast, **_):
    def saturated(level):
        return level / (b / 20 / fast + abs(level))

    return a * z * saturated(1 - x) - c * saturated(x), d * x * (1 - y) - y, 1 - y - z


def by_radau(rates):
    def solve_one(x, y, z, t, **constants):
        found = solve_ivp(
            lambda _, at: rates(*at, **constants), (0, t), [x, y, z], "Radau", rtol=1e-8, atol=1e-12
        )
        assert found.success
        return found.y[:, -1]

    def solve(**columns):
        return np.transpose(
            [solve_one(**dict(zip(columns, row, strict=True))) for row in zip(*columns.values(), strict=True)]
        )

    solve.__name__ = rates.__name__
    return solve


CLOSED = [logistic, binding, michaelis, hill_term, spring, dose, store]
FAMILIES = CLOSED + [by_radau(rates) for rates in (repressilator, enzyme, brusselator, cascade)]


def worst_errors(form, judge, count, seed, folder):
    """For each family, in tolerances. A variable's size is the larger of its first and its last."""
    model, settings = plugin_for_tests("textbook_equations"), f"form={form}"
    if form == "python":
        model, settings = ROOT / "tests/system/python_models/textbook_equations.py", ""
    settings += f" most_family={len(CLOSED) - 1}" if judge == "closed" else f" least_family={len(CLOSED)}"
    run(Scenario(model, 1, f"cells={count} {settings}", seed), folder)
    cells = halosim.open_run(folder).agents("Cell")
    assert len(cells["family"]) == count
    worst = {}
    for family in np.unique(cells["family"]):
        own = {
            name: np.asarray(cells[name])[np.asarray(cells["family"]) == family]
            for name in ("first", "levels", "k", "fast", "hill", "duration")
        }
        first, found = own["first"].T[:3], own["levels"].T[:3]
        columns = dict(
            zip("xyzabcd", [*first, *own["k"].T], strict=True),
            fast=own["fast"],
            hill=own["hill"],
            t=own["duration"],
        )
        solve = FAMILIES[family]
        expected = np.array(solve(**columns))
        size = np.maximum(first, abs(expected))
        if solve is spring:
            size[:2] = np.hypot(*first[:2])
        if solve is store:
            size[0] += columns["c"] * np.minimum(1 / columns["a"], columns["t"])
        assert solve is spring or found[:2].min() >= 0
        errors = (abs(found - expected) / (1e-9 + 1e-5 * size)).max(axis=0)
        at = errors.argmax()
        worst[solve.__name__] = errors[at], {name: float(column[at]) for name, column in columns.items()}
    return worst


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        found = worst_errors(*sys.argv[1:3], *map(int, sys.argv[3:]), Path(scratch) / "run")
    for name, (error, constants) in found.items():
        print(*sys.argv[1:], f"{name} {error:.1f}", constants)
