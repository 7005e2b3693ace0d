"""Two draws whose order C++ leaves open give each compiler other bits."""

import re
import shutil
from pathlib import Path

from harness import Scenario, halo, run
from small_model import write_model

OPEN = [
    "self.move_by(0.1 * self.normal() * self.random_direction());",
    "x = std::min(self.uniform(), 2 * self.exponential());",
    "if (self.uniform() < (1 + self.normal())) x = 1;",
    "x = table[self.pick(2)] - self.uniform();",
]
ORDERED = [
    "x = self.uniform(); x += self.normal();",
    "self.move_by(0.1 * halo::Vec3{self.uniform(), -self.uniform(), 0});",
    "if (self.chance(0.5)) self.move_by(0.1 * self.jitter(1));",
    "if (self.chance(0.5)) ++table[self.pick(2)];",
    "if (self.uniform() < 0.5 && 1 < self.normal()) x = 2;",
    "x = self.chance(0.5) ? -self.uniform() : -self.normal();",
    "x = self.normal(1, 1 + self.uniform());",
    "table[self.pick(2)] += 2 * self.uniform();",
    "const double a = self.uniform(), b{self.normal()}; x = a + b;",
    "const double c(self.uniform()), d(self.normal()); x = c + d;",
]


def test_each_such_line_is_named_and_no_other(tmp_path: Path) -> None:
    rule = "\n".join(["volatile double x = 0; double table[2];", *OPEN, *ORDERED])
    source = write_model(tmp_path, rule=rule)
    numbers = re.findall(r"cells.cpp:(\d+): warning: C\+\+ leaves open", halo("describe", source).errors)
    assert [source.read_text().splitlines()[int(number) - 1] for number in numbers] == OPEN


def test_a_run_goes_on_with_the_other_compiler_only_if_told_to(run_dir: Path, tmp_path: Path) -> None:
    source = write_model(tmp_path, rule=OPEN[0])
    run(Scenario(source, 2), run_dir, "--keep=1", env={"HALO_CXX": "clang++"})
    (tools := tmp_path / "tools").mkdir()
    for name in ("g++", "as", "ld"):
        (tools / name).symlink_to(shutil.which(name, path="/usr/bin") or name)
    words = ["verify", run_dir, "--sample", "--model", source]
    assert "no compiler 'clang++'" in halo(*words, env={"PATH": str(tools), "HALO_CXX": ""}, code=2).errors
    halo(*words, env={"PATH": str(tools), "HALO_CXX": "g++"})
