"""Products and quotients of complex numbers do not depend on what an optimiser can compute by itself."""

from pathlib import Path

import pytest

from harness import Scenario, halo, run
from small_model import write_model


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_both_builds_give_the_formulas_in_real_numbers(compiler: str, tmp_path: Path, run_dir: Path) -> None:
    source = write_model(
        tmp_path,
        head="#include <complex>\n"
        "static_assert((std::complex(0.0, 1.0) * std::complex(0.0, 1.0)).real() == -1);",
        members="halo::Observable product, quotient;",
        setup='product = world.max("product"); quotient = world.max("quotient");',
        rule="""std::complex<double> way(0.3, 0.1), back = way;
            for (int k = 1; k <= 6; ++k) {
              way *= std::complex(0.5, 0.8660254037844386);
              back = 1.1 * back / std::complex(1.0, 0.3 * k);
            }
            self.observe(product, way.imag());
            self.observe(quotient, back.real());""",
    )
    (a, b), (x, y) = (0.3, 0.1), (0.3, 0.1)
    for k in range(1, 7):
        a, b = a * 0.5 - b * 0.8660254037844386, a * 0.8660254037844386 + b * 0.5
        x, y, d = 1.1 * x, 1.1 * y, 0.3 * k
        if d > 1:
            x, y = (x * (1 / d) + y) / (1 / d + d), (y * (1 / d) - x) / (1 / d + d)
        else:
            x, y = (y * d + x) / (d * d + 1), (y - x * d) / (d * d + 1)
    scenario, env = Scenario(source, 1), {"HALO_CXX": compiler}
    alone = halo("reference", *scenario.arguments(), "--json", env=env).events("state")[-1]
    for event in (alone, run(scenario, run_dir, env=env).events("saved")[-1]):
        assert event["observables"] == {"product": [b], "quotient": [x]}


def test_the_compilers_own_complex_numbers_are_refused(tmp_path: Path) -> None:
    rule = "_Complex double z{self.uniform(), 1}; z *= z; self.move_by({__real__ z, 0, 0});"
    assert "use std::complex" in halo("describe", write_model(tmp_path, rule=rule), code=2).errors
