"""`integrate` on random equations, in each form of its rates, against SciPy and closed forms."""

import sys

import numpy as np
import pytest
from scipy.integrate import solve_ivp

import halosim
from checks import check_equals_reference
from harness import HALO, Scenario, plugin_for_tests, run
from textbook_answers import FAMILIES, worst_errors


def scipys_answer(first, gain, loss, half, hill, duration):
    """It follows the room that is left, which keeps its digits at a narrow stop."""

    def rates(_, state):
        a, b, room = state
        return [
            gain[0] / (1 + (max(b, 0) / half[0]) ** hill) - loss[0] * a * np.exp(room - 1),
            gain[1] * a / (half[1] + a) - loss[1] * b,
            loss[2] * (1 - room) - gain[2] * min(a, 2) * room / (half[2] + abs(room)),
        ]

    solution = solve_ivp(rates, (0, duration), [*first[:2], 1 - first[2]], "LSODA", rtol=1e-10, atol=1e-14)
    assert solution.success
    a, b, room = solution.y[:, -1]
    return a, b, 1 - room


@pytest.mark.parametrize(("is_bounded", "simd", "seed"), [("false", "avx2", 1), ("true", "avx512", 2)])
def test_lanes_have_the_bits_of_a_plain_rule_and_agree_with_scipy(
    is_bounded, simd, seed, run_dir, monkeypatch
):
    monkeypatch.setenv("HALO", str(HALO))
    model, bounds = plugin_for_tests("gene_networks"), f"is_bounded={is_bounded}"
    outcome = run(Scenario(model, 2, bounds, seed), run_dir, "--simd", simd)
    check_equals_reference(Scenario(model, 2, f"{bounds} is_plain=true", seed), outcome)
    cells = halosim.open_run(run_dir).agents("Cell")
    constants = [cells[name] for name in ("first", "gain", "loss", "half", "hill")]
    expected = [scipys_answer(*cell) for cell in zip(*constants, 2 * cells["duration"], strict=True)]
    assert len(expected) == 150
    np.testing.assert_allclose(cells["levels"], expected, rtol=1e-4, atol=1e-7)


@pytest.mark.parametrize("form", ["formula", "any", "smooth", "python"])
def test_textbook_equations_agree_with_closed_forms_and_radau(form, run_dir, monkeypatch):
    monkeypatch.setenv("HALO_PYTHON", sys.executable)
    monkeypatch.setenv("HALO", str(HALO))
    worst = worst_errors(form, "closed", 20_000, 1, run_dir)
    worst |= worst_errors(form, "radau", 60, 1, run_dir.with_name("radau"))
    assert len(worst) == len(FAMILIES)
    for name, (tolerances, constants) in worst.items():
        # The errors of a spring's many turns add up, and a dose has three kinks.
        assert tolerances < (20 if name in ("spring", "dose") else 5), (name, constants)
